//! Where a payment's time goes at its sender. None of it is stored, and no decision reads it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_journal::EntryKey;
use tallow_wire::{Time, Timings};
use utoipa::ToSchema;

use crate::business::Id;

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
}

impl PhaseLog {
    pub fn add(&mut self, at: Time, key: EntryKey, id: Option<Id>, stopwatch: Stopwatch) {
        let ended = EndedPayment { key, id, at, phases: stopwatch.read(at) };
        ended.phases.all().for_each(|(phase, time)| self.timings[phase as usize].add(time));
        self.this_round.push(ended);
    }
}
