//! A congestion window for each corridor, which at its floor is a circuit breaker.
//!
//! The window counts payments that have begun, until they end or have to back off for long. It is AIMD (Chiu and
//! Jain, 1989), with slow start. It engages only when refusals last: always on, it would lengthen the tail.
//!
//! When the receiver seems silent, the window is shut and only worthless probes go. A payment of which nothing was
//! sent can fail at its timeout, where any other must wait for the receiver to come back.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_money::{Method, Total};
use tallow_wire::{NodeId, Time};

use super::distance::Distance;
use super::line::MAX_DELAY;
use super::queueing::Queueing;
use crate::books::LaneId;
use crate::routes::Path;

/// The least window, and that of a corridor on which the receiver has not answered lately.
const MIN_WINDOW: f32 = 4.0;
/// Trouble that goes on for this long is no hiccup. The window halves no more often.
pub(crate) const LASTING: Duration = Duration::from_millis(300);
/// What a corridor has shown counts for this long.
pub(crate) const MEMORY: Duration = Duration::from_secs(3);
/// Probes are this part of the silence apart, so that the end of a short one is noticed soon.
const PROBES_PER_SILENCE: u32 = 8;
pub(crate) const MIN_PAUSE: Duration = Duration::from_millis(10);
pub(crate) const MAX_PAUSE: Duration = Duration::from_secs(1);

/// The method that payments are made in, and the node and method in which they arrive.
pub(crate) type CorridorId = (Method, NodeId, Method);

#[derive(Debug, Default)]
pub(super) struct Corridor {
    under_way: u32,
    window: Option<Window>,
    answered_at: Option<Time>,
    silence: Option<Silence>,
    /// When the last silence ended.
    reopened_at: Time,
    backlog: Backlog,
    queueing: Queueing,
    pub(super) distance: Distance,
    /// The node's own lane that a search last found to be the best and full, and when.
    pub full_lane: Option<(LaneId, Time)>,
}

/// What has become of the payments that waited when the receiver last answered.
#[derive(Debug, Default, PartialEq, Eq)]
enum Backlog {
    #[default]
    None,
    Draining,
    /// The receiver fell silent again before they had all begun.
    Stranded,
    /// It then answered, and no hop had been down.
    Crawling,
    /// A hop has said that the way is down.
    CutOff,
}

#[derive(Debug)]
struct Window {
    size: f32,
    cut_at: Time,
    /// The bundle that last found no room. A much smaller payment may still fit.
    refused: Total,
    /// A busy hop has caused it.
    is_busy: bool,
}

#[derive(Debug)]
struct Silence {
    since: Time,
    /// If a probe is answered soon after this, the bundles were only slow.
    noticed_at: Time,
    probe_at: Time,
    /// What last stopped a try was a busy hop.
    is_busy: bool,
}

impl Corridor {
    /// Whether a payment of `amount` may begin.
    pub fn has_room(&self, now: Time, amount: Total) -> bool {
        match &self.window {
            Some(window) => self.under_way < window.size as u32 || amount + amount <= window.refused,
            None => self.under_way < MIN_WINDOW as u32 || self.has_answered_since(now - MEMORY),
        }
    }

    pub fn under_way(&self) -> u32 {
        self.under_way
    }

    pub fn enter(&mut self) {
        self.under_way += 1;
    }

    pub fn leave(&mut self) {
        self.under_way -= 1;
    }

    /// A busy hop refuses only once a long queue stands before it, and a window that opened until then would bring the
    /// overload back. So answers that come through a queue narrow it instead, by half in each round trip.
    pub fn timed(&mut self, now: Time, path: &Path, took: Duration) {
        // The bundles that were taken for a silence have only been slow, so there is no need to start again slowly.
        if self
            .silence
            .take_if(|it| !it.is_busy && took < MEMORY && now - took < it.since + MAX_DELAY)
            .is_some()
        {
            self.reopened_at = now;
        }
        if self.queueing.watch(now, path, took, self.window.is_some() || self.silence.is_some())
            && let Some(window) = self.window.as_mut().filter(|window| window.is_busy)
        {
            window.size = MIN_WINDOW.max(window.size - window.size.recip() - 0.5);
            // It counts as a cut, but does not put off the next.
            window.cut_at = window.cut_at.max(now - LASTING);
        }
    }

    /// The receiver has answered. While payments are `waiting`, the window grows rather than being lifted.
    pub fn answered(&mut self, now: Time, waiting: bool) {
        self.answered_at = Some(now);
        if self.silence.is_some() {
            self.reopened_at = now;
        }
        if let Some(silence) =
            self.silence.take_if(|silence| silence.is_busy || now >= silence.noticed_at + LASTING)
        {
            let cut_at = if silence.is_busy { now } else { now - MAX_PAUSE };
            if !silence.is_busy {
                // A standby may be answering now, from further away.
                self.queueing.measure_anew();
            }
            self.window =
                Some(Window { size: MIN_WINDOW, cut_at, refused: Total::ZERO, is_busy: silence.is_busy });
        }
        self.silence = None;
        self.window.take_if(|window| !waiting && now >= window.cut_at + MEMORY);
        if let Some(window) = &mut self.window {
            window.size += if now < window.cut_at + MAX_PAUSE { window.size.recip() } else { 1.0 };
        }
    }

    /// Goes with each answer.
    pub fn note_backlog(&mut self, is_waited_for: bool) {
        self.backlog = match self.backlog {
            _ if !is_waited_for => Backlog::None,
            Backlog::None | Backlog::Draining | Backlog::CutOff => Backlog::Draining,
            Backlog::Stranded | Backlog::Crawling => Backlog::Crawling,
        };
    }

    /// A hop has refused a try that began `since` then.
    pub fn note_refusal(&mut self, now: Time, since: Time, code: Code) {
        match code {
            Code::T01_PEER_UNREACHABLE if !self.has_answered_since(since) => {
                (self.backlog, self.queueing.has_slow_disk) = (Backlog::CutOff, false);
            }
            Code::T00_INTERNAL_ERROR | Code::T03_CONNECTOR_BUSY => self.queueing.refused(now.since(since)),
            _ => {}
        }
    }

    /// Whether it has been shut `since` then, by a hop that refuses everything for the length of a commit.
    pub fn has_awaited_disk(&self, since: Time) -> bool {
        self.queueing.has_slow_disk && (self.silence.is_some() || self.reopened_at > since)
    }

    pub fn is_cut_off(&self) -> bool {
        self.backlog == Backlog::CutOff
    }

    /// The receiver answers now and then, but too seldom for its backlog to drain. That is no outage.
    pub fn is_crawling(&self, now: Time) -> bool {
        self.backlog == Backlog::Crawling && self.has_answered_since(now - MEMORY)
    }

    /// Refusals have lasted. `refused` is the bundle's value if it found no room, and zero if a hop was busy.
    pub fn congested(&mut self, now: Time, refused: Total) {
        if self.window.as_ref().is_none_or(|window| now >= window.cut_at + LASTING) {
            let in_use =
                self.window.as_ref().map_or(f32::MAX, |window| window.size).min(self.under_way as f32);
            self.window = Some(Window {
                size: MIN_WINDOW.max(in_use / 2.0),
                cut_at: now,
                refused,
                is_busy: refused == Total::ZERO,
            });
        }
    }

    /// The receiver has answered lately, and no refusals have lasted.
    pub fn is_clear(&self, now: Time) -> bool {
        self.window.is_none() && self.silence.is_none() && self.has_answered_since(now - MEMORY)
    }

    /// Whether a busy hop has narrowed it.
    pub fn is_busy(&self) -> bool {
        self.window.as_ref().is_some_and(|window| window.is_busy)
    }

    /// Then a busy hop is no hiccup, and its refusals need not last.
    pub fn has_queue(&self, now: Time) -> bool {
        self.queueing.stands(now)
    }

    pub fn is_congested(&self, now: Time) -> bool {
        self.window.as_ref().is_some_and(|window| now < window.cut_at + MAX_PAUSE)
    }

    /// Tries have not reached the receiver `since` then.
    pub fn unanswered(&mut self, now: Time, since: Time, is_busy: bool) {
        if !self.has_answered_since(since) {
            self.silence.get_or_insert(Silence { since, noticed_at: now, probe_at: now, is_busy }).is_busy =
                is_busy;
            if self.backlog == Backlog::Draining {
                self.backlog = Backlog::Stranded;
            }
        }
    }

    pub fn has_long_been_silent(&self, now: Time) -> bool {
        self.silence.as_ref().is_some_and(|silence| silence.is_busy || now >= silence.noticed_at + LASTING)
    }

    /// Payments wait for a receiver that is down, but more of them would only keep a busy one so.
    pub fn is_shut_by_load(&self, now: Time) -> bool {
        self.silence.as_ref().is_some_and(|silence| silence.is_busy && now >= silence.since + MAX_DELAY)
    }

    /// When the next probe is due, if the receiver seems silent.
    pub fn probe_at(&self) -> Option<Time> {
        self.silence.as_ref().map(|silence| silence.probe_at)
    }

    pub fn probed(&mut self, now: Time, delay: Duration) {
        if let Some(silence) = &mut self.silence {
            silence.probe_at = now + probe_gap(now.since(silence.since)) + delay;
        }
    }

    /// Whether nothing has happened on the corridor `since` then.
    pub fn is_idle(&self, since: Time) -> bool {
        self.under_way == 0 && self.probe_at().is_none_or(|at| at < since) && !self.has_answered_since(since)
    }

    fn has_answered_since(&self, time: Time) -> bool {
        self.answered_at.is_some_and(|at| at > time)
    }
}

/// How long to wait before testing whether trouble that has lasted for `age` is over.
pub(super) fn probe_gap(age: Duration) -> Duration {
    (age / PROBES_PER_SILENCE).clamp(MIN_PAUSE, MAX_PAUSE)
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(10_000_000);

    /// Lets in as many payments as it may, up to 100, and ends them all. Returns how many.
    fn room(corridor: &mut Corridor, now: Time, amount: u128) -> usize {
        let entered = (0..100)
            .take_while(|_| corridor.has_room(now, Total(amount)).then(|| corridor.enter()).is_some());
        let entered = entered.count();
        (0..entered).for_each(|_| corridor.leave());
        entered
    }

    #[test]
    fn a_corridor_has_no_bound_between_its_first_answer_and_refusals_that_last() {
        let mut corridor = Corridor::default();
        assert_eq!(room(&mut corridor, START, 10), 4);
        corridor.answered(START, false);
        assert_eq!(room(&mut corridor, START, 10), 100);

        corridor.under_way = 40;
        (0..5).for_each(|_| corridor.congested(START, Total(10)));
        corridor.under_way = 0;
        assert_eq!([10, 5].map(|amount| room(&mut corridor, START, amount)), [20, 100]);

        (0..21).for_each(|_| corridor.answered(START, true));
        assert_eq!(room(&mut corridor, START, 10), 21);
        (0..21).for_each(|_| corridor.answered(START + MAX_PAUSE, true));
        assert_eq!(room(&mut corridor, START + MAX_PAUSE, 10), 42);
        corridor.answered(START + MEMORY, false);
        assert_eq!(room(&mut corridor, START + MEMORY, 10), 100);
    }

    #[test]
    fn only_a_silence_after_a_prompt_refusal_is_a_wait_for_a_disk() {
        for (took, is_disk) in [(MIN_PAUSE, true), (LASTING, false)] {
            let mut corridor = Corridor::default();
            corridor.note_refusal(START + took, START, Code::T03_CONNECTOR_BUSY);
            assert!(!corridor.has_awaited_disk(START));
            corridor.unanswered(START + MAX_PAUSE, START, true);
            corridor.answered(START + MEMORY, true);
            assert_eq!([START, START + MEMORY].map(|at| corridor.has_awaited_disk(at)), [is_disk, false]);
        }
    }

    #[test]
    fn a_receiver_is_silent_only_if_nothing_has_come_from_it_meanwhile() {
        let mut corridor = Corridor::default();
        corridor.answered(START, false);
        corridor.unanswered(START + LASTING, START - LASTING, false);
        assert_eq!(corridor.probe_at(), None);

        corridor.unanswered(START + LASTING, START, false);
        corridor.probed(START + LASTING * 8, Duration::ZERO);
        assert_eq!(corridor.probe_at(), Some(START + LASTING * 9));
        corridor.answered(START + LASTING * 10, true);
        assert_eq!(corridor.probe_at(), None);
    }
}
