use tallow_journal::Io;
use tallow_wire::Conn;

use super::*;

const NOW: Time = Time(1_000_000);
const LATER: Time = Time(2_000_000);
const ANSWER: NetEvent<'_> = NetEvent::Frame(Conn(1), &[]);

#[derive(Default)]
struct Stub {
    awaits_copies: bool,
    dozes_until: Option<Time>,
    deadline: Option<Time>,
    is_starting: bool,
}

impl Service for Stub {
    fn start(&mut self, _: &mut Io<'_>) {}

    fn on_net(&mut self, _: &mut Io<'_>, _: NetEvent<'_>) {}

    fn end_round(&mut self, _: &mut Io<'_>) {}

    fn awaits_copies(&self) -> bool {
        self.awaits_copies
    }

    fn dozes_until(&self) -> Option<Time> {
        self.dozes_until
    }

    fn deadline(&self) -> Option<Time> {
        self.deadline
    }

    fn is_ready(&self) -> bool {
        !self.is_starting
    }

    fn halted(&self) -> Option<&str> {
        None
    }
}

fn resting_until(until: Time) -> Scheduler {
    let mut scheduler = Scheduler::new(Pace::new(Duration::ZERO));
    scheduler.rest_until(until);
    scheduler
}

fn wait(scheduler: &mut Scheduler, now: Time, service: &Stub) -> Wait {
    scheduler.wait(now, service, None, || None)
}

#[test]
fn a_commit_ends_during_a_rest_and_takes_in_no_requests() {
    let (mut scheduler, mut service) =
        (resting_until(LATER), Stub { deadline: Some(NOW), ..Stub::default() });
    assert_eq!(wait(&mut scheduler, NOW, &service), Wait::Rest(LATER));
    assert_eq!(scheduler.woken(NOW, Cause::Copies), Step::Read(Round::Commit));
    scheduler.hear(ANSWER);
    assert!(!scheduler.commits_early(NOW));
    assert_eq!(scheduler.end_reading(NOW, &mut service, false), Step::End);

    assert_eq!(wait(&mut scheduler, NOW, &service), Wait::Rest(LATER));
    assert_eq!(scheduler.woken(LATER, Cause::Time), Step::Wait);
    assert_eq!(wait(&mut scheduler, LATER, &service), Wait::Listen(Some(NOW)));
    assert_eq!(scheduler.woken(LATER, Cause::Time), Step::Read(Round::Full));
    assert_eq!(scheduler.end_reading(LATER, &mut service, false), Step::TakeRequests);
}

#[test]
fn an_answer_that_ends_no_commit_waits_for_the_next_but_not_for_long() {
    let (mut scheduler, mut service) = (resting_until(NOW), Stub { awaits_copies: true, ..Stub::default() });
    let patience_ends = NOW + OTHER_ANSWERS;
    for (now, expected) in [(NOW, None), (NOW + OTHER_ANSWERS / 2, Some(patience_ends))] {
        assert_eq!(wait(&mut scheduler, now, &service), Wait::Listen(expected));
        assert_eq!(scheduler.woken(now, Cause::Copies), Step::Read(Round::Commit));
        scheduler.hear(ANSWER);
        assert_eq!(scheduler.end_reading(now, &mut service, false), Step::Wait);
    }
    assert_eq!(wait(&mut scheduler, patience_ends, &service), Wait::Listen(Some(patience_ends)));
    assert_eq!(scheduler.woken(patience_ends, Cause::Copies), Step::Read(Round::Full));
    assert_eq!(wait(&mut scheduler, patience_ends, &service), Wait::Listen(None));
}

#[test]
fn a_backlog_of_requests_or_of_history_gets_no_rest() {
    let mut scheduler = resting_until(LATER);
    scheduler.end_intake(NOW, 1, true);
    assert_eq!(wait(&mut scheduler, NOW, &Stub::default()), Wait::Listen(Some(NOW)));

    let reading = Stub { is_starting: true, deadline: Some(Time(0)), ..Stub::default() };
    assert_eq!(wait(&mut resting_until(LATER), NOW, &reading), Wait::Listen(Some(Time(0))));
}

#[test]
fn a_doze_ends_without_a_round() {
    let (mut scheduler, service) = (resting_until(NOW), Stub { dozes_until: Some(LATER), ..Stub::default() });
    assert_eq!(wait(&mut scheduler, NOW, &service), Wait::Doze(LATER));
    assert_eq!(scheduler.woken(LATER, Cause::Time), Step::Wait);
    assert_eq!(wait(&mut scheduler, LATER, &service), Wait::Listen(None));
}
