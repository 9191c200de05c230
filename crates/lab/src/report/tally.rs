//! What the senders saw, added up. Each machine keeps one tally, and they merge exactly.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::bad::BadTally;
use super::{Histogram, HubsUp, Latency, Load, Payments, Payouts, Report, Second, ratio};
use crate::plan::{Plan, WARM_UP};
use crate::traffic::Payment;

/// A sender counts as served from this share of its packets.
const SERVED: f64 = 0.99;

/// A payment that is offered this long after it was due is late.
const LATE: Duration = Duration::from_millis(100);

/// A payment's final answer, or the moment at which the run gave up waiting for one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answer<'a> {
    /// On the run's clock.
    pub at: Duration,
    /// How many of the payment's packets arrived. The others count as rejected, under `code`.
    pub fulfilled: u32,
    /// `None` without an answer.
    pub code: Option<&'a str>,
    /// The words of its refusal, or [what held it up](super::cause_of).
    pub cause: &'a str,
    /// No route could have made it prompt, so it counts in all but the latency.
    pub has_limping_end: bool,
    pub hops: u32,
    /// How many packets with conditions of their own carried it.
    pub sealed: u32,
    /// From [`crate::market::Market::cost_ppm`].
    pub cost_ppm: Option<i64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// By the second in which the packets were due.
    seconds: BTreeMap<u32, Packets>,
    hubs_up: Packets,
    fulfilled_latency_us: Histogram,
    accepted_latency_us: Histogram,
    refused_latency_us: Histogram,
    senders: BTreeMap<usize, Served>,
    unanswered: u64,
    excluded: u64,
    hops: u64,
    sealed: u64,
    payments: u64,
    complete: u64,
    partial: u64,
    cost_ppm: Histogram,
    bad: BadTally,
    /// Of payments, as `bad` counts them.
    wait_us: Histogram,
    complete_wait_us: Histogram,
    payout_known_us: Histogram,
    payouts_unknown: u64,
    offer_delay_us: Histogram,
    offered_late: u64,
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
    fn add(&mut self, payment: &Payment, answer: &Answer<'_>) {
        let offered = u64::from(payment.packets);
        self.offered += offered;
        let fulfilled = u64::from(answer.fulfilled).min(offered);
        self.fulfilled += fulfilled;
        answer.time(payment, offered, &mut self.latency_us);
        if let Some(code) = answer.code.filter(|_| fulfilled < offered) {
            *self.rejected.entry(code.into()).or_default() += offered - fulfilled;
        }
    }

    fn merge(&mut self, other: &Self) {
        self.offered += other.offered;
        self.fulfilled += other.fulfilled;
        for (code, count) in &other.rejected {
            *self.rejected.entry(code.clone()).or_default() += count;
        }
        self.latency_us.merge(&other.latency_us);
    }

    fn p99_ms(&self) -> Option<f64> {
        latency_ms(&self.latency_us).p99
    }
}

impl Answer<'_> {
    fn time(&self, payment: &Payment, packets: u64, latency_us: &mut Histogram) {
        if !self.has_limping_end {
            latency_us.add(micros(payment.due, self.at), packets);
        }
    }
}

fn micros(from: Duration, to: Duration) -> i64 {
    to.saturating_sub(from).as_micros() as i64
}

fn latency_ms(latency_us: &Histogram) -> Latency {
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|share| Some(latency_us.quantile(share)? as f64 / 1e3));
    Latency { p50, p99, p999, max }
}

impl Tally {
    /// Counts a payment once, with its final answer or with none. One due in the warm-up counts nowhere.
    /// `hubs_up` is whether the hubs of both its methods were running when it was due.
    pub fn count(&mut self, payment: &Payment, answer: &Answer<'_>, hubs_up: bool) {
        self.judge(payment, answer);
        let Some(since_start) = payment.due.checked_sub(WARM_UP) else { return };
        self.seconds.entry(since_start.as_secs() as u32).or_default().add(payment, answer);
        if hubs_up {
            self.hubs_up.add(payment, answer);
        }
        let sender = self.senders.entry(payment.sender).or_default();
        let offered = u64::from(payment.packets);
        sender.offered += offered;
        self.payments += 1;
        if answer.code.is_none() {
            self.unanswered += offered;
        }

        let fulfilled = u64::from(answer.fulfilled).min(offered);
        sender.fulfilled += fulfilled;
        answer.time(payment, fulfilled, &mut self.fulfilled_latency_us);
        let last_try =
            if fulfilled > 0 { &mut self.accepted_latency_us } else { &mut self.refused_latency_us };
        last_try.add(micros(payment.due + payment.put_off, answer.at), 1);
        self.hops += fulfilled * u64::from(answer.hops);
        self.sealed += u64::from(answer.sealed);
        if let Some(cost_ppm) = answer.cost_ppm {
            self.cost_ppm.add(cost_ppm, 1);
        }
        if fulfilled == offered {
            self.complete += 1;
        } else {
            self.partial += u64::from(fulfilled > 0);
        }
    }

    /// Counts a payment with an end that was hostile, not running or cut off when it was due. One that was never
    /// sent has the default answer.
    pub fn exclude(&mut self, plan: &Plan, payment: &Payment, answer: &Answer<'_>) {
        if payment.is_insured(plan) {
            self.judge(payment, answer);
        }
        if payment.due >= WARM_UP {
            self.excluded += u64::from(payment.packets);
        }
    }

    fn judge(&mut self, payment: &Payment, answer: &Answer<'_>) {
        self.bad.count(payment, answer);
        // One that was never sent has waited for nothing.
        if payment.due >= WARM_UP && answer.at >= payment.due {
            self.wait_us.add(micros(payment.due, answer.at), 1);
            self.complete_wait_us
                .add(micros(payment.due, answer.at), (answer.fulfilled >= payment.packets).into());
        }
    }

    /// Counts when the load came to a payment.
    pub fn count_offer(&mut self, payment: &Payment, at: Duration) {
        if payment.due >= WARM_UP {
            self.offer_delay_us.add(micros(payment.due, at), 1);
            self.offered_late += u64::from(at > payment.due + LATE);
        }
    }

    /// Counts when the sender of a remittance that arrived knew of its payout, if it ever did.
    pub fn count_payout(&mut self, due: Duration, known_at: Option<Duration>) {
        match known_at {
            _ if due < WARM_UP => {}
            Some(at) => self.payout_known_us.add(micros(due, at), 1),
            None => self.payouts_unknown += 1,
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
        self.hubs_up.merge(&other.hubs_up);
        self.fulfilled_latency_us.merge(&other.fulfilled_latency_us);
        self.accepted_latency_us.merge(&other.accepted_latency_us);
        self.refused_latency_us.merge(&other.refused_latency_us);
        self.unanswered += other.unanswered;
        self.excluded += other.excluded;
        self.hops += other.hops;
        self.sealed += other.sealed;
        self.payments += other.payments;
        self.complete += other.complete;
        self.partial += other.partial;
        self.cost_ppm.merge(&other.cost_ppm);
        self.bad.merge(&other.bad);
        self.wait_us.merge(&other.wait_us);
        self.complete_wait_us.merge(&other.complete_wait_us);
        self.payout_known_us.merge(&other.payout_known_us);
        self.payouts_unknown += other.payouts_unknown;
        self.offer_delay_us.merge(&other.offer_delay_us);
        self.offered_late += other.offered_late;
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
            hubs_up: HubsUp {
                offered: self.hubs_up.offered,
                fulfilled_share: ratio(self.hubs_up.fulfilled, self.hubs_up.offered),
                p99_ms: self.hubs_up.p99_ms(),
            },
            packets_per_s: self.sealed as f64 / seconds,
            mean_hops: ratio(self.hops, all.fulfilled),
            latency_ms: latency_ms(&all.latency_us),
            fulfilled_latency_ms: latency_ms(&self.fulfilled_latency_us),
            accepted_latency_ms: latency_ms(&self.accepted_latency_us),
            refused_latency_ms: latency_ms(&self.refused_latency_us),
            rejected: all.rejected,
            payments: Payments {
                offered: self.payments,
                complete: self.complete,
                partial: self.partial,
                complete_per_s: self.complete as f64 / seconds,
                complete_share: ratio(self.complete, self.payments),
                cost_ppm_p50: self.cost_ppm.quantile(0.5),
                latency_ms: latency_ms(&self.wait_us),
                complete_latency_ms: latency_ms(&self.complete_wait_us),
            },
            payouts: Payouts {
                known_ms: latency_ms(&self.payout_known_us),
                unknown: (self.payouts_unknown > 0 || !self.payout_known_us.is_empty())
                    .then_some(self.payouts_unknown),
            },
            load: Load {
                delay_ms: latency_ms(&self.offer_delay_us),
                late: (!self.offer_delay_us.is_empty()).then_some(self.offered_late),
            },
            bad: self.bad.report(),
            senders_served_share: ratio(served.count() as u64, self.senders.len() as u64),
            timeline: (0..seconds.ceil() as u32).map(|s| self.second(s)).collect(),
            ..Report::default()
        }
    }

    /// Of the packets that were due in these seconds.
    pub(super) fn p99_ms_of(&self, seconds: Range<u32>) -> Option<f64> {
        let mut all = Packets::default();
        self.seconds.range(seconds).for_each(|(_, second)| all.merge(second));
        all.p99_ms()
    }

    fn second(&self, s: u32) -> Second {
        let packets = self.seconds.get(&s).cloned().unwrap_or_default();
        let (p99_ms, (payments, arrived)) = (packets.p99_ms(), self.bad.second(s));
        Second {
            s,
            offered: packets.offered,
            fulfilled: packets.fulfilled,
            p99_ms,
            rejected: packets.rejected,
            payments,
            arrived,
        }
    }
}

#[cfg(test)]
mod tests {
    use tallow_money::Amount;

    use super::*;
    use crate::plan::tests::plan;

    const SMALL: &str = "nodes = 10\nhubs = 1\nmethods = 2\ncountries = 2";

    fn payment(sender: usize, due: Duration) -> Payment {
        Payment {
            sender,
            receiver: 9,
            number: 0,
            due,
            put_off: Duration::ZERO,
            packets: 4,
            packet: Amount(1),
            whole: false,
        }
    }

    fn answer(after_ms: u64, fulfilled: u32) -> Answer<'static> {
        Answer {
            at: WARM_UP + Duration::from_millis(after_ms),
            fulfilled,
            code: Some("T04"),
            hops: 3,
            sealed: 1,
            cause: "only 12.5 would fit",
            ..Answer::default()
        }
    }

    #[test]
    fn merged_tallies_count_each_packet_once_from_when_it_was_due() {
        let (mut here, mut there) = (Tally::default(), Tally::default());
        here.count(&payment(0, Duration::ZERO), &answer(0, 4), true);
        here.count(&payment(0, WARM_UP), &answer(8, 4), true);
        there.count(&payment(1, WARM_UP), &answer(1500, 1), false);
        there.count(
            &payment(1, WARM_UP + Duration::from_secs(1)),
            &Answer { code: None, ..answer(9000, 0) },
            true,
        );
        there.exclude(&plan(SMALL, "", 1), &payment(2, WARM_UP), &Answer::default());
        here.merge(&there);

        let report = here.report(2.0);
        assert_eq!([report.offered, report.fulfilled, report.unanswered, report.excluded], [12, 5, 4, 4]);
        assert_eq!(report.rejected, [("T04".into(), 3)].into());
        assert_eq!([report.payments.offered, report.payments.complete, report.payments.partial], [3, 1, 1]);
        assert_eq!((report.senders_served_share, report.mean_hops), (Some(0.5), Some(3.0)));
        assert_eq!((report.hubs_up.offered, report.hubs_up.fulfilled_share), (8, Some(0.5)));
        assert_eq!(report.fulfilled_latency_ms.p50.map(f64::floor), Some(8.0));
        assert_eq!([report.fulfilled_latency_ms.max, report.latency_ms.max], [Some(1500.0), Some(8000.0)]);
        assert_eq!(Vec::from_iter(report.timeline.iter().map(|second| second.offered)), [8, 4]);
    }

    #[test]
    fn a_payment_is_bad_unless_all_of_it_arrived_in_time_and_no_end_with_a_standby_is_excused() {
        let (mut tally, due) = (Tally::default(), WARM_UP);
        for (sender, answer) in
            [(0, answer(5000, 4)), (1, answer(5001, 4)), (1, answer(10, 3)), (1, answer(10_001, 0))]
        {
            tally.count(&payment(sender, due), &answer, true);
        }
        tally.exclude(&plan(SMALL, "", 1), &payment(2, due), &Answer::default());
        tally.exclude(
            &plan(&format!("{SMALL}\nstandbys = 'all'"), "", 1),
            &payment(3, due),
            &Answer::default(),
        );

        let Report { bad, timeline, .. } = tally.report(6.0);
        assert_eq!((bad.ordered, bad.per_million, bad.answered_share), (5, Some(800_000.0), Some(0.6)));
        assert_eq!(
            Vec::from_iter(bad.by_sender.iter().map(|(sender, it)| (*sender, it.bad))),
            [(1, 3), (3, 1)]
        );
        assert_eq!(bad.by_cause, [("it had no answer".into(), 1), ("only . would fit".into(), 3)].into());
        assert_eq!((timeline[0].payments.bad, timeline[0].arrived, timeline[5].arrived), (4, 0, 2));
    }

    #[test]
    fn the_worst_minute_may_begin_at_any_second_and_quantiles_of_payments_ignore_their_parts() {
        let mut tally = Tally::default();
        for s in 0..150 {
            let is_bad = (50..80).contains(&s);
            let payment = Payment {
                packets: if is_bad { 100 } else { 1 },
                ..payment(0, WARM_UP + Duration::from_secs(s))
            };
            tally.count(&payment, &answer(s * 1000 + if is_bad { 6000 } else { 1 }, 100), true);
        }
        let Report { bad, payments, latency_ms, .. } = tally.report(150.0);
        assert_eq!((bad.worst_minute.from_s, bad.worst_minute.per_million), (20, Some(500_000.0)));
        assert_eq!(
            Vec::from_iter(bad.by_minute.iter().map(|it| it.by_cause.values().sum::<u64>())),
            [10, 20, 0]
        );
        assert_eq!([payments.latency_ms.p50.map(f64::floor), latency_ms.p50], [Some(1.0), Some(6000.0)]);
    }

    #[test]
    fn the_report_says_when_the_load_fell_behind() {
        let mut tally = Tally::default();
        tally.count_offer(&payment(0, WARM_UP), WARM_UP + LATE);
        assert!(!tally.report(1.0).to_string().contains("fell behind"));
        tally.count_offer(&payment(0, WARM_UP), WARM_UP + 2 * LATE);
        assert!(tally.report(1.0).to_string().contains("fell behind: 1 payments"));
    }

    #[test]
    fn what_was_not_measured_is_null_and_misses_its_expectation() {
        let mut report = Tally::default().report(1.0);
        assert!(serde_json::to_value(&report).unwrap()["latency_ms"]["p99"].is_null());
        let expect = "'latency_ms.p99' = { max = 250 }\noffered = { min = 1 }\n'rejected.T04' = { max = 0 }";
        report.judge(&toml::from_str(expect).unwrap());
        assert_eq!(report.missed, ["latency_ms.p99 was not measured", "offered is 0, under 1"]);
    }
}
