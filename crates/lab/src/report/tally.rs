//! What the senders saw, added up. Each machine keeps one tally, and they merge exactly.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Histogram, Latency, Payments, Report, Second, ratio};
use crate::plan::WARM_UP;
use crate::traffic::Payment;

/// A sender counts as served from this share of its packets.
const SERVED: f64 = 0.99;

/// A payment's final answer.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answer<'a> {
    /// On the run's clock.
    pub at: Duration,
    /// How many of the payment's packets arrived. The others count as rejected, under `code`.
    pub fulfilled: u32,
    pub code: &'a str,
    pub hops: u32,
    /// From [`crate::market::Market::cost_ppm`].
    pub cost_ppm: Option<i64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// By the second in which the packets were due.
    seconds: BTreeMap<u32, Packets>,
    senders: BTreeMap<usize, Served>,
    unanswered: u64,
    excluded: u64,
    hops: u64,
    payments: u64,
    complete: u64,
    partial: u64,
    cost_ppm: Histogram,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Packets {
    offered: u64,
    fulfilled: u64,
    rejected: BTreeMap<String, u64>,
    latency_us: Histogram,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Served {
    offered: u64,
    fulfilled: u64,
}

impl Packets {
    fn merge(&mut self, other: &Self) {
        self.offered += other.offered;
        self.fulfilled += other.fulfilled;
        for (code, count) in &other.rejected {
            *self.rejected.entry(code.clone()).or_default() += count;
        }
        self.latency_us.merge(&other.latency_us);
    }

    fn latency_ms(&self, share: f64) -> Option<f64> {
        self.latency_us.quantile(share).map(|us| us as f64 / 1e3)
    }
}

impl Tally {
    /// Counts a payment once, with its final answer or with none. One due in the warm-up counts nowhere.
    pub fn count(&mut self, payment: &Payment, answer: Option<&Answer<'_>>) {
        let Some(since_start) = payment.due.checked_sub(WARM_UP) else { return };
        let second = self.seconds.entry(since_start.as_secs() as u32).or_default();
        let sender = self.senders.entry(payment.sender).or_default();
        let offered = u64::from(payment.packets);
        second.offered += offered;
        sender.offered += offered;
        self.payments += 1;
        let Some(answer) = answer else {
            self.unanswered += offered;
            return;
        };

        let fulfilled = u64::from(answer.fulfilled).min(offered);
        second.fulfilled += fulfilled;
        sender.fulfilled += fulfilled;
        second.latency_us.add(answer.at.saturating_sub(payment.due).as_micros() as i64, offered);
        self.hops += fulfilled * u64::from(answer.hops);
        if let Some(cost_ppm) = answer.cost_ppm {
            self.cost_ppm.add(cost_ppm, 1);
        }
        if fulfilled == offered {
            self.complete += 1;
        } else {
            self.partial += u64::from(fulfilled > 0);
            *second.rejected.entry(answer.code.into()).or_default() += offered - fulfilled;
        }
    }

    /// Counts a payment with an end that was hostile, not running or cut off when it was due.
    pub fn exclude(&mut self, payment: &Payment) {
        if payment.due >= WARM_UP {
            self.excluded += u64::from(payment.packets);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for (&second, packets) in &other.seconds {
            self.seconds.entry(second).or_default().merge(packets);
        }
        for (&sender, theirs) in &other.senders {
            let ours = self.senders.entry(sender).or_default();
            ours.offered += theirs.offered;
            ours.fulfilled += theirs.fulfilled;
        }
        self.unanswered += other.unanswered;
        self.excluded += other.excluded;
        self.hops += other.hops;
        self.payments += other.payments;
        self.complete += other.complete;
        self.partial += other.partial;
        self.cost_ppm.merge(&other.cost_ppm);
    }

    /// Links crossed by all fulfilled packets.
    pub fn hops(&self) -> u64 {
        self.hops
    }

    /// A report of the traffic in a run of this length. The caller adds what else it measured.
    pub fn report(&self, seconds: f64) -> Report {
        let mut all = Packets::default();
        self.seconds.values().for_each(|second| all.merge(second));
        let served = self.senders.values().filter(|s| s.fulfilled as f64 >= SERVED * s.offered as f64);
        Report {
            offered: all.offered,
            fulfilled: all.fulfilled,
            fulfilled_per_s: all.fulfilled as f64 / seconds,
            fulfilled_share: ratio(all.fulfilled, all.offered),
            unanswered: self.unanswered,
            excluded: self.excluded,
            mean_hops: ratio(self.hops, all.fulfilled),
            latency_ms: Latency {
                p50: all.latency_ms(0.5),
                p99: all.latency_ms(0.99),
                p999: all.latency_ms(0.999),
                max: all.latency_ms(1.0),
            },
            rejected: all.rejected,
            payments: Payments {
                offered: self.payments,
                complete: self.complete,
                partial: self.partial,
                complete_share: ratio(self.complete, self.payments),
                cost_ppm_p50: self.cost_ppm.quantile(0.5),
            },
            senders_served_share: ratio(served.count() as u64, self.senders.len() as u64),
            timeline: (0..seconds.ceil() as u32).map(|s| self.second(s)).collect(),
            ..Report::default()
        }
    }

    fn second(&self, s: u32) -> Second {
        let packets = self.seconds.get(&s).cloned().unwrap_or_default();
        let p99_ms = packets.latency_ms(0.99);
        Second {
            s,
            offered: packets.offered,
            fulfilled: packets.fulfilled,
            p99_ms,
            rejected: packets.rejected,
        }
    }
}
