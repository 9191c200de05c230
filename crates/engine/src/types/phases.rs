//! Where a payment's time goes at its sender. None of it is stored, and no decision reads it.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_journal::EntryKey;
use tallow_wire::{Time, Timings};
use utoipa::ToSchema;

use crate::business::Id;

/// A payment is slow once it has taken this long.
pub const SLOW_PAYMENT: Duration = Duration::from_secs(1);
/// So many of the latest slow payments keep their phases after they have ended.
const MAX_SLOW: usize = 4_096;

/// What a payment waits for. It is in one phase at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentPhase {
    /// A maker's price.
    Price,
    /// Room on one of this node's lanes.
    Lane,
    /// Its turn among other payments.
    Line,
    /// The answer to a probe of its route or its receiver.
    Probe,
    /// The end of the pause after a try that failed.
    Pause,
    /// A hub, the backup, a restore or the operator.
    #[default]
    Held,
    /// The answers to its bundles before the last.
    EarlierTries,
    /// The answer to its last bundle.
    LastTry,
}

impl PaymentPhase {
    pub const ALL: [Self; 8] = [
        Self::Price,
        Self::Lane,
        Self::Line,
        Self::Probe,
        Self::Pause,
        Self::Held,
        Self::EarlierTries,
        Self::LastTry,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Price => "price",
            Self::Lane => "lane",
            Self::Line => "line",
            Self::Probe => "probe",
            Self::Pause => "pause",
            Self::Held => "held",
            Self::EarlierTries => "earlier_tries",
            Self::LastTry => "last_try",
        }
    }
}

/// The microseconds of each phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Phases([u64; PaymentPhase::ALL.len()]);

impl Phases {
    pub fn of(&self, phase: PaymentPhase) -> Duration {
        Duration::from_micros(self.0[phase as usize])
    }

    /// Only those that it spent time in.
    pub fn all(self) -> impl Iterator<Item = (PaymentPhase, Duration)> {
        PaymentPhase::ALL.into_iter().map(move |it| (it, self.of(it))).filter(|(_, time)| !time.is_zero())
    }

    fn is_slow(&self) -> bool {
        self.all().map(|(_, time)| time).sum::<Duration>() >= SLOW_PAYMENT
    }
}

/// Times one payment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Stopwatch {
    /// All tries count as earlier ones until it is read.
    spent: Phases,
    running: Option<(PaymentPhase, Time)>,
    last_try: Duration,
}

impl Stopwatch {
    /// The phase before it ends.
    pub fn begin(&mut self, now: Time, phase: PaymentPhase) {
        if let Some((ended, since)) = self.running.replace((phase, now)) {
            self.spent.0[ended as usize] += now.since(since).as_micros() as u64;
        }
    }

    pub fn note_answer(&mut self, took: Duration) {
        self.last_try = took;
    }

    fn read(mut self, now: Time) -> Phases {
        self.begin(now, PaymentPhase::Held);
        let tries = &mut self.spent.0[PaymentPhase::EarlierTries as usize];
        let last = (self.last_try.as_micros() as u64).min(*tries);
        *tries -= last;
        self.spent.0[PaymentPhase::LastTry as usize] = last;
        self.spent
    }
}

#[derive(Clone, Copy, Debug)]
pub struct EndedPayment {
    pub key: EntryKey,
    pub id: Option<Id>,
    pub at: Time,
    pub phases: Phases,
}

/// What is known of the payments that have ended since the process started.
#[derive(Debug, Default)]
pub(crate) struct PhaseLog {
    /// Of the payments that spent any time in each phase.
    pub timings: [Timings; PaymentPhase::ALL.len()],
    /// Until the round's outputs are taken.
    pub this_round: Vec<EndedPayment>,
    slow: VecDeque<(EntryKey, Phases)>,
}

impl PhaseLog {
    pub fn add(&mut self, at: Time, key: EntryKey, id: Option<Id>, stopwatch: Stopwatch) {
        let ended = EndedPayment { key, id, at, phases: stopwatch.read(at) };
        ended.phases.all().for_each(|(phase, time)| self.timings[phase as usize].add(time));
        self.this_round.push(ended);
        if ended.phases.is_slow() {
            self.slow.drain(..(self.slow.len() + 1).saturating_sub(MAX_SLOW));
            self.slow.push_back((key, ended.phases));
        }
    }

    /// Empty unless the payment is slow. `pending` is its stopwatch, if it has not ended.
    pub fn of_slow(&self, now: Time, key: EntryKey, pending: Option<Stopwatch>) -> Phases {
        let ended = || self.slow.iter().rfind(|(slow, _)| *slow == key).map(|(_, phases)| *phases);
        // While it is pending, no try is known to be its last.
        let so_far = pending.map(|stopwatch| Stopwatch { last_try: Duration::ZERO, ..stopwatch }.read(now));
        so_far.or_else(ended).filter(Phases::is_slow).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time(0) + Duration::from_millis(ms)
    }

    #[test]
    fn only_the_latest_slow_payments_keep_their_phases() {
        let (mut log, mut stopwatch) = (PhaseLog::default(), Stopwatch::default());
        stopwatch.begin(at(0), PaymentPhase::Lane);
        let key = |number: usize| (number as u128).to_le_bytes();
        (0..=MAX_SLOW).for_each(|number| log.add(at(1_000), key(number), None, stopwatch));
        log.add(at(999), key(MAX_SLOW + 1), None, stopwatch);
        let is_kept = |number| log.of_slow(at(0), key(number), None).of(PaymentPhase::Lane) == SLOW_PAYMENT;
        assert_eq!([0, 1, MAX_SLOW, MAX_SLOW + 1].map(is_kept), [false, true, true, false]);
        assert_eq!(log.timings[PaymentPhase::Lane as usize].count(), MAX_SLOW as u64 + 2);
    }
}
