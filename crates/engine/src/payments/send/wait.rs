//! What a pending payment waits for. Only [`Payments::set_wait`] changes that, so its timer and its places always agree with it.

use std::time::Duration;

use tallow_journal::EntryKey;
use tallow_wire::{NodeId, Time};

use super::sending::Sending;
use crate::admission::{Bottleneck, LASTING};
use crate::containers::timers::Timer;
use crate::payments::Payments;
use crate::routes::Path;
use crate::types::phases::PaymentPhase;

/// How often a payment whose time has run out looks up from its line.
const LOOK_FROM_LINE: Duration = Duration::from_millis(7_500);

/// A time is when to look at the payment again, if nothing wakes it before.
#[derive(Debug, Default)]
pub(in crate::payments) enum Wait {
    /// It has only just been taken on.
    #[default]
    Nothing,
    /// Its next step, which nothing holds up.
    Timer(Time),
    /// The end of this pause after a try that failed.
    Pause(Duration),
    /// Its call from this line, in which its seat has a place.
    Line(Bottleneck),
    /// This maker's snapshot, for this route.
    Price(NodeId, Path),
    /// The probe with this key, which tests its route and has a timer of its own.
    Probe(EntryKey),
    /// The answers to its bundles.
    Flights(Option<Time>),
    /// The next hop's word on a bundle that has expired.
    Overdue(Option<Time>),
    /// A hub that is down.
    Hub(Time),
    /// The backup or a hub, which must know of it before it sends anything.
    Backup(Time),
    /// Books or history that the node has yet to get.
    Journal(Time),
    /// The operator's word on it, or the end of a restore.
    Operator(Option<Time>),
    /// The node's next start, since this run is shutting down.
    Restart(Option<Time>),
}

impl Wait {
    fn phase(&self) -> PaymentPhase {
        match self {
            Self::Timer(_) | Self::Pause(_) => PaymentPhase::Pause,
            Self::Line(bottleneck) => bottleneck.phase(),
            Self::Price(..) => PaymentPhase::Price,
            Self::Probe(_) => PaymentPhase::Probe,
            Self::Flights(_) | Self::Overdue(_) => PaymentPhase::EarlierTries,
            Self::Nothing
            | Self::Hub(_)
            | Self::Backup(_)
            | Self::Journal(_)
            | Self::Operator(_)
            | Self::Restart(_) => PaymentPhase::Held,
        }
    }
}

#[derive(Debug, Default)]
pub(in crate::payments) struct Waiting {
    wait: Wait,
    timer: Option<Timer>,
}

impl Waiting {
    pub fn on(&self) -> &Wait {
        &self.wait
    }

    pub fn looks_at(&self) -> Option<Time> {
        self.timer.map(Timer::at)
    }
}

impl Sending {
    fn look_at(&self, now: Time, wait: &Wait) -> Option<Time> {
        match *wait {
            Wait::Nothing | Wait::Price(..) | Wait::Probe(_) => None,
            Wait::Timer(at) | Wait::Hub(at) | Wait::Backup(at) | Wait::Journal(at) => Some(at),
            Wait::Flights(at) | Wait::Overdue(at) | Wait::Operator(at) | Wait::Restart(at) => at,
            Wait::Pause(pause) => Some(now + pause),
            Wait::Line(_) if now < self.give_up_at => Some(self.give_up_at),
            Wait::Line(_) => Some(now + self.spread(LOOK_FROM_LINE, &self.key)),
        }
    }

    /// Whether its trouble may be its own, and so must not keep others out for as long as it lasts.
    fn gives_up_places(&self, wait: &Wait) -> bool {
        match *wait {
            Wait::Pause(pause) => pause >= LASTING && !self.seat.has_met_busy(),
            Wait::Overdue(_) | Wait::Hub(_) | Wait::Operator(_) => true,
            _ => false,
        }
    }
}

impl Payments {
    /// Puts a payment that has been taken out back among the pending ones.
    pub(in crate::payments) fn set_wait(&mut self, now: Time, mut sending: Box<Sending>, wait: Wait) {
        if sending.gives_up_places(&wait) {
            self.admission.give_up_places(now, &sending.applicant(now), &mut sending.seat);
        }
        match wait {
            Wait::Line(bottleneck) => sending.note_wait(bottleneck),
            _ => self.admission.leave_line(&mut sending.seat),
        }
        if let Wait::Price(maker, _) = wait {
            self.unpriced.entry(maker).or_default().push(sending.key);
        }
        let look_at = sending.look_at(now, &wait);
        self.retries.reset(&mut sending.waiting.timer, look_at, sending.key);
        sending.stopwatch.begin(now, wait.phase());
        sending.waiting.wait = wait;
        self.sending.insert(sending.key, sending);
    }

    /// For a payment that has ended, or has been refused.
    pub(super) fn stop_waiting(&mut self, now: Time, sending: &mut Sending) {
        self.retries.reset(&mut sending.waiting.timer, None, sending.key);
        self.admission.on_ended(now, &sending.applicant(now), &mut sending.seat);
    }

    /// One that waits for an answer, a price or a probe will have its turn when that comes.
    pub(in crate::payments) fn wake(&mut self, now: Time, key: EntryKey) {
        let sending = &self.sending[&key];
        if !sending.is_flying() && !matches!(sending.waiting.wait, Wait::Price(..) | Wait::Probe(_)) {
            let sending = self.sending.remove(&key).expect("just found");
            self.set_wait(now, sending, Wait::Timer(now));
        }
    }
}
