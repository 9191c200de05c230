//! The payments as their clients timed them.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_engine::PaymentState;

use super::{Sampling, Tag};
use crate::plan::{Plan, WARM_UP};
use crate::report::{Histogram, cause_of};
use crate::traffic::Payment;

const LONGEST_CAUSE: usize = 100;

/// Without a sampling it keeps nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Waits {
    pub sampling: Option<Sampling>,
    /// Of every payment, followed or not.
    pub(super) all_us: Histogram,
    pub(super) followed: Vec<Wait>,
    /// By sender and number. Whether a payment is followed shows only once it has an id.
    quoting: BTreeMap<(usize, u64), Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Wait {
    pub tag: Tag,
    pub payment: Payment,
    /// From when it was due until its client had the last answer, or gave up.
    pub took: Duration,
    /// The request that brought its check and its quote.
    pub quoting: Duration,
    pub ending: Ending,
    pub bundles: u32,
    /// The commonest reason why it or its bundles were refused.
    pub setback: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Ending {
    Complete,
    Failed,
    /// The node never took it on, or never answered.
    Untold,
}

impl Waits {
    /// Its client has a checked quote now, which it asked for at its latest try.
    pub fn quoted(&mut self, payment: &Payment, at: Duration) {
        if self.sampling.is_some() {
            let took = at.saturating_sub(payment.due + payment.put_off);
            *self.quoting.entry((payment.sender, payment.number)).or_default() += took;
        }
    }

    /// Its node has said how it ended.
    pub fn told(&mut self, plan: &Plan, payment: Payment, at: Duration, told: &tallow_engine::Payment) {
        let tag = self.sampling.and_then(|it| it.of_sent(payment.sender, told.id, || told.order.entry_key()));
        if let Some(wait) = self.end(plan, payment, at, tag) {
            let is_complete = told.state == PaymentState::Complete;
            wait.ending = if is_complete { Ending::Complete } else { Ending::Failed };
            wait.bundles = told.attempts;
            wait.setback = (!is_complete || told.met_refusal()).then(|| shortened(cause_of(told)));
        }
    }

    /// It was refused for good, or its client has given up.
    pub fn untold(&mut self, plan: &Plan, payment: Payment, at: Duration, cause: &str) {
        let key = || payment.order(plan).entry_key();
        let tag = self.sampling.and_then(|it| it.of_sent(payment.sender, None, key));
        if let Some(wait) = self.end(plan, payment, at, tag) {
            wait.setback = Some(shortened(cause));
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.sampling = self.sampling.or(other.sampling);
        self.all_us.merge(&other.all_us);
        self.followed.extend(other.followed);
    }

    /// It leaves out what the count of bad payments leaves out.
    fn end(&mut self, plan: &Plan, payment: Payment, at: Duration, tag: Option<Tag>) -> Option<&mut Wait> {
        self.sampling?;
        let quoting = self.quoting.remove(&(payment.sender, payment.number)).unwrap_or_default();
        if payment.due < WARM_UP || !(payment.counts(plan) || payment.is_insured(plan)) {
            return None;
        }
        let took = at.saturating_sub(payment.due);
        self.all_us.add(took.as_micros() as i64, 1);
        let (ending, bundles, setback) = (Ending::Untold, 0, None);
        self.followed.push(Wait { tag: tag?, payment, took, quoting, ending, bundles, setback });
        self.followed.last_mut()
    }
}

fn shortened(cause: &str) -> String {
    cause[..cause.floor_char_boundary(LONGEST_CAUSE)].into()
}
