//! When a process runs a round, and in what order. It reads no clock and never sleeps, so the server and the simulator
//! both run it.
//!
//! A driver does what the [`Scheduler`] says, and reports back for the next [`Step`]:
//!
//! | Step | The driver | Then it calls |
//! |---|---|---|
//! | [`Step::Wait`] | Waits as [`Scheduler::wait`] says | [`Scheduler::woken`] |
//! | [`Step::Read`] | Gives the service what has arrived, in batches. After each it asks [`Scheduler::commits_early`] | [`Scheduler::end_reading`] |
//! | [`Step::TakeRequests`] | Gives a node requests, for as long as [`Scheduler::allowance`] says | [`Scheduler::end_intake`], and goes on to the end |
//! | [`Step::End`] | Calls [`Service::end_round`], and writes once to each connection | [`Scheduler::wait`] |

mod intake;
mod pace;
#[cfg(test)]
mod tests;

use std::time::Duration;

use intake::Intake;
pub use pace::{LONGEST_ROUND_MS, Pace, Shortage, Ticks};
use tallow_journal::Service;
use tallow_wire::{NetEvent, Time, earliest};

/// One mirror's answer gets no round of its own for this long, while the commit waits for another's.
const OTHER_ANSWERS: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Round {
    Full,
    /// It lets out what has become durable. It takes in no new work, which would start a commit and so cause another.
    Commit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Wait,
    /// A full round reads every connection, and a commit's round only the mirrors'.
    Read(Round),
    TakeRequests,
    End,
}

/// What may end a wait before its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// Nothing.
    Doze(Time),
    /// Only the copies of the journal. All other input gathers for the next full round.
    Rest(Time),
    /// Anything. If the time has passed, the driver still looks for what has arrived.
    Listen(Option<Time>),
}

/// What ended a wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Time,
    /// A mirror has answered, or the own disk has ended a write, and nothing else has come.
    Copies,
    Input,
}

pub struct Scheduler {
    pace: Pace,
    intake: Intake,
    /// The one that is under way, or else the last.
    wait: Wait,
    round: Round,
    /// When the next full round may begin. It is not known until the last has ended.
    rest_until: Option<Time>,
    /// Set while an answer has been read that no round has seen.
    other_answers_by: Option<Time>,
    /// Those read since the last wait.
    events: usize,
}

impl Scheduler {
    pub fn new(pace: Pace) -> Self {
        Self {
            pace,
            intake: Intake::default(),
            wait: Wait::Listen(None),
            round: Round::Full,
            rest_until: None,
            other_answers_by: None,
            events: 0,
        }
    }

    /// A driver with work of its own gives the `latest` time for a full round. `cpus` is called now and then.
    pub fn wait(
        &mut self,
        now: Time,
        service: &(impl Service + ?Sized),
        latest: Option<Time>,
        cpus: impl FnOnce() -> Option<Ticks>,
    ) -> Wait {
        if let Some(until) = service.dozes_until().filter(|until| now < *until) {
            self.wait = Wait::Doze(until);
            return self.wait;
        }
        // A start that is reading its history has a backlog too.
        let has_backlog = self.has_backlog() || !service.is_ready() && service.deadline() == Some(Time(0));
        let latest = if has_backlog { Some(now) } else { latest };
        if self.rest(now, latest, cpus).is_none() {
            self.wait = Wait::Listen(earliest([service.deadline(), latest, self.other_answers_by]));
        }
        self.wait
    }

    /// The part of [`Scheduler::wait`] that spaces full rounds. Returns the rest's end, unless it is over.
    pub fn rest(
        &mut self,
        now: Time,
        latest: Option<Time>,
        cpus: impl FnOnce() -> Option<Ticks>,
    ) -> Option<Time> {
        let until = *self.rest_until.get_or_insert_with(|| now + self.pace.rest(now, latest, cpus));
        let until = earliest([Some(until), latest]).filter(|until| now < *until)?;
        self.wait = Wait::Rest(until);
        Some(until)
    }

    /// Whether the last round left requests for the next.
    pub fn has_backlog(&self) -> bool {
        self.intake.has_backlog()
    }

    pub fn woken(&mut self, now: Time, cause: Cause) -> Step {
        self.round = match (self.wait, cause) {
            (Wait::Doze(_), Cause::Time) => return Step::Wait,
            (Wait::Rest(until), Cause::Time) => {
                self.pace.woke_late(now.since(until));
                return Step::Wait;
            }
            (Wait::Listen(Some(deadline)), Cause::Copies) if now >= deadline => Round::Full,
            (_, Cause::Copies) => Round::Commit,
            (_, Cause::Time | Cause::Input) => Round::Full,
        };
        if self.round == Round::Full {
            (self.rest_until, self.other_answers_by) = (None, None);
            self.pace.begin_round(now);
        }
        Step::Read(self.round)
    }

    /// Call it for each event that the service is given.
    pub fn hear(&mut self, event: NetEvent<'_>) {
        self.events += 1;
        if let NetEvent::Frame(conn, _) = event {
            self.pace.hear(conn);
        }
    }

    /// Whether to call [`Service::commit_early`] after this batch of events.
    pub fn commits_early(&mut self, now: Time) -> bool {
        self.round == Round::Full && self.pace.commits_early(now)
    }

    /// `has_written` says whether the own disk has ended a write that no round has seen.
    pub fn end_reading(
        &mut self,
        now: Time,
        service: &mut (impl Service + ?Sized),
        has_written: bool,
    ) -> Step {
        self.pace.hear_all(service.take_carried());
        let events = std::mem::take(&mut self.events);
        let has_read = events > 0;
        if self.round == Round::Full {
            self.pace.count_inputs(events);
            Step::TakeRequests
        } else if has_written || has_read && !service.awaits_copies() {
            self.other_answers_by = None;
            Step::End
        } else {
            self.other_answers_by = self.other_answers_by.or(has_read.then(|| now + OTHER_ANSWERS));
            Step::Wait
        }
    }

    /// A node is told this before it is given requests.
    pub fn shortage(&self) -> Shortage {
        self.pace.shortage()
    }

    /// For how long to take requests in, from `now`. `will_wait` says that new payments would wait or be refused.
    pub fn allowance(&self, now: Time, will_wait: bool) -> Duration {
        self.intake.allowance(now, will_wait)
    }

    pub fn end_intake(&mut self, now: Time, taken: usize, has_left_any: bool) {
        self.pace.count_inputs(taken);
        self.intake.end(now, has_left_any);
    }

    /// Holds the next full round back, whatever the pace.
    pub fn rest_until(&mut self, until: Time) {
        self.rest_until = Some(until);
    }
}
