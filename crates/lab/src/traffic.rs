//! The payments that a scenario offers, on an open loop.
//!
//! Each sender is a Poisson process with draws of its own, so any machine can draw any set of senders,
//! and gets the same payments as a run on one machine would.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tallow_engine::{Minimum, Mode, Order, PaymentState};
use tallow_money::{Amount, Ppm, Round, Total};

use crate::plan::{Plan, Process, Target, customer};
use crate::scenario::{self, Act};

/// The limit of an exact payment, over what it needs.
const EXACT_LIMIT: f64 = 10.0;
const FIRST_RETRY: Duration = Duration::from_millis(100);

/// From the sender's home method to the receiver's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    pub sender: usize,
    pub receiver: usize,
    /// Counts this sender's payments from zero.
    pub number: u64,
    /// On the run's clock.
    pub due: Duration,
    /// How long after that its client last sent it again, because it was refused as busy.
    pub put_off: Duration,
    pub packets: u32,
    /// What each packet carries.
    pub packet: Amount,
    /// It is sent as `auto`, and not streamed.
    pub whole: bool,
}

impl Payment {
    /// Draws all but the sender and the time.
    pub fn draw(plan: &Plan, sender: usize, rng: &mut ChaCha8Rng) -> Self {
        let traffic = &plan.scenario.traffic;
        let method = plan.home(sender);
        let [fewest, most] = traffic.packets_per_payment;
        let packets = (log_uniform(fewest.into(), f64::from(most) + 1.0, rng) as u32).clamp(fewest, most);
        let [least, most] = method.packet_usd(traffic);
        let packet = method.worth(log_uniform(least, most, rng)).max(method.unit());
        Self {
            sender,
            receiver: plan.demand.draw_receiver(sender, rng),
            number: 0,
            due: Duration::ZERO,
            put_off: Duration::ZERO,
            packets,
            packet: packet
                .min(Total((u64::MAX / u64::from(packets)).into()).round_to(method.decimals, Round::Down))
                .saturating_amount(),
            whole: rng.random_bool(traffic.whole_share),
        }
    }

    /// Whether both of its ends are.
    pub fn is_honest(&self, plan: &Plan) -> bool {
        !plan.schedule.is_hostile(self.sender) && !plan.schedule.is_hostile(self.receiver)
    }

    pub fn amount(&self) -> Amount {
        Amount(self.packet.0 * u64::from(self.packets))
    }

    /// The idempotency key.
    pub fn key(&self) -> String {
        format!("{}{}", if self.whole { 'w' } else { 's' }, self.number)
    }

    pub fn number_in(key: &str) -> Option<u64> {
        key.get(1..)?.parse().ok()
    }

    /// Its sender and number.
    pub fn id(&self) -> (usize, u64) {
        (self.sender, self.number)
    }

    pub fn order(&self, plan: &Plan) -> Order {
        let slippage = Minimum::Slippage(Ppm(plan.scenario.traffic.slippage_ppm));
        // A receiver that lies in its totals gets the orders that depend on them most.
        let (mode, minimum) = match (self.whole, plan.schedule.ever_performs(self.receiver, Act::Deny)) {
            (true, false) => (Mode::Auto, slippage),
            (false, false) => (Mode::Streamed, slippage),
            (true, true) => {
                let usd = plan.home(self.sender).in_usd(self.amount()) / EXACT_LIMIT;
                (Mode::Auto, Minimum::Exact(plan.home(self.receiver).worth_at_least(usd)))
            }
            (false, true) => (Mode::Whole, slippage),
        };
        Order {
            minimum,
            mode,
            packet: Some(self.packet),
            ..Order::new(
                customer(),
                self.key(),
                plan.home(self.sender).name,
                plan.address(self.receiver),
                self.amount(),
            )
        }
    }

    /// How many of its packets have arrived to stay. A sender is charged for those that are coming back too.
    pub fn packets_in(&self, told: &tallow_engine::Payment) -> u32 {
        let sent = if comes_back(told) { Total::ZERO } else { told.sent };
        (sent.saturating_amount().min(self.amount()).0 / self.packet.0) as u32
    }

    /// Whether the scenario had both ends honest, running and not cut off when it was due.
    pub fn counts(&self, plan: &Plan) -> bool {
        self.ends().iter().all(|&end| plan.schedule.condition(end, self.due).is_sound())
    }

    pub fn has_limping_end(&self, plan: &Plan) -> bool {
        self.ends().iter().any(|&end| plan.schedule.condition(end, self.due).limp.is_some())
    }

    /// Whether it is judged as good or bad whatever state its ends are in: both are honest, and one has a standby.
    pub fn is_insured(&self, plan: &Plan) -> bool {
        let is_honest = |end| plan.schedule.condition(end, self.due).acts.is_empty();
        self.ends().into_iter().all(is_honest) && self.ends().into_iter().any(|end| plan.has_standby(end))
    }

    /// When its client sends it again, if it is refused as busy at that time. Each wait is as long as all before it.
    pub fn retry_at(&self, plan: &Plan, refused: Duration) -> Option<Duration> {
        let next = refused + refused.saturating_sub(self.due).max(FIRST_RETRY);
        (next < self.due + Duration::from_secs_f64(plan.scenario.traffic.retry_s)).then_some(next)
    }

    pub fn retried(self, at: Duration) -> Self {
        Self { put_off: at.saturating_sub(self.due), ..self }
    }

    /// The same as [`Payment::counts`] for the hubs of its two methods.
    pub fn has_hubs(&self, plan: &Plan) -> bool {
        self.hubs(plan).iter().all(|&hub| plan.schedule.condition(hub, self.due).is_sound())
    }

    pub fn ends(&self) -> [Process; 2] {
        [self.sender, self.receiver].map(Process::Node)
    }

    pub fn hubs(&self, plan: &Plan) -> [Process; 2] {
        [self.sender, self.receiver].map(|end| Process::Hub(plan.home(end).hub))
    }
}

pub fn comes_back(told: &tallow_engine::Payment) -> bool {
    told.returned.is_some() || matches!(told.state, PaymentState::Returning | PaymentState::Returned)
}

fn log_uniform(least: f64, most: f64, rng: &mut ChaCha8Rng) -> f64 {
    least * (most / least).powf(rng.random())
}

/// Before any surge.
pub fn payments_per_s(traffic: &scenario::Traffic) -> f64 {
    let [fewest, most] = traffic.packets_per_payment.map(f64::from);
    let weighted = (fewest as u32..=most as u32).map(f64::from).map(|size| size * (1.0 / size).ln_1p());
    let mean_packets = weighted.sum::<f64>() / ((most + 1.0) / fewest).ln();
    traffic.packets_per_s / mean_packets
}

/// The payments of some senders, in the order that they are due, from the warm-up to the end.
pub struct Traffic {
    senders: Vec<Sender>,
    /// When each sender's next payment is due, with its place in `senders`.
    next: BinaryHeap<Reverse<(Duration, usize)>>,
}

struct Sender {
    node: usize,
    per_s: f64,
    drawn: u64,
    rng: ChaCha8Rng,
}

impl Traffic {
    pub fn new(plan: &Plan, senders: impl IntoIterator<Item = usize>) -> Self {
        let per_s = payments_per_s(&plan.scenario.traffic);
        let sender = |node| Sender {
            node,
            per_s: per_s * plan.demand.sends[node],
            drawn: 0,
            rng: plan.rng("traffic", node),
        };
        let mut traffic =
            Self { senders: senders.into_iter().map(sender).collect(), next: BinaryHeap::new() };
        (0..traffic.senders.len()).for_each(|place| traffic.schedule(plan, place, Duration::ZERO));
        traffic
    }

    /// `None` once all are drawn.
    pub fn next_due(&self) -> Option<Duration> {
        self.next.peek().map(|&Reverse((due, _))| due)
    }

    /// The next payment, if it is due by `now`.
    pub fn pop(&mut self, plan: &Plan, now: Duration) -> Option<Payment> {
        self.next_due().filter(|&due| due <= now)?;
        let Reverse((due, place)) = self.next.pop()?;
        let sender = &mut self.senders[place];
        let mut payment =
            Payment { number: sender.drawn, due, ..Payment::draw(plan, sender.node, &mut sender.rng) };
        for (corridors, share) in plan.schedule.shifts(due) {
            let moved = plan.demand.shifted([sender.node, payment.receiver], corridors, &mut sender.rng);
            payment.receiver = moved.filter(|_| sender.rng.random_bool(share)).unwrap_or(payment.receiver);
        }
        sender.drawn += 1;
        self.schedule(plan, place, due);
        Some(payment)
    }

    /// Spends an exponential draw at the sender's rate, which changes at the edges of each surge.
    fn schedule(&mut self, plan: &Plan, place: usize, mut at: Duration) {
        let sender = &mut self.senders[place];
        let mut left = -(1.0 - sender.rng.random::<f64>()).ln();
        while at < plan.end() {
            let per_s = sender.per_s * plan.schedule.factor(Target::Traffic, at);
            let until = plan.schedule.next_change(Target::Traffic, at).min(plan.end());
            let expected = per_s * (until - at).as_secs_f64();
            if left < expected {
                return self.next.push(Reverse((at + Duration::from_secs_f64(left / per_s), place)));
            }
            (left, at) = (left - expected, until);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::WARM_UP;
    use crate::plan::tests::{MEDIUM, plan};

    fn draw(plan: &Plan, senders: impl IntoIterator<Item = usize>) -> Vec<Payment> {
        let mut traffic = Traffic::new(plan, senders);
        std::iter::from_fn(|| traffic.pop(plan, Duration::MAX)).collect()
    }

    /// The share of all payments that each class has, largest first.
    fn shares(payments: &[Payment], class: impl Fn(&Payment) -> usize) -> Vec<f64> {
        let mut shares = vec![0.0_f64; payments.iter().map(&class).max().unwrap() + 1];
        payments.iter().for_each(|payment| shares[class(payment)] += 1.0 / payments.len() as f64);
        shares.sort_by(|a, b| b.total_cmp(a));
        shares
    }

    #[track_caller]
    fn assert_near(got: f64, wanted: f64, tolerance: f64) {
        assert!((got / wanted - 1.0).abs() < tolerance, "{got} is not within {tolerance} of {wanted}");
    }

    #[test]
    fn traffic_has_the_rate_and_the_skews_that_the_scenario_asks_for() {
        let plan = plan(MEDIUM, "", 1);
        let payments = draw(&plan, 0..300);
        assert!(payments.is_sorted_by_key(|payment| payment.due));
        assert!(payments.iter().all(|payment| payment.sender != payment.receiver));
        assert_near(payments.iter().map(|payment| f64::from(payment.packets)).sum(), 22.0 * 20_000.0, 0.02);
        assert_near(shares(&payments, |payment| payment.whole.into())[0], 0.8, 0.01);
        let is_swap =
            |payment: &Payment| plan.nodes[payment.sender].home != plan.nodes[payment.receiver].home;
        assert_near(shares(&payments, |payment| is_swap(payment).into())[0], 0.8, 0.01);

        let first: f64 = 1.0 / (1..=300).map(|rank| 1.0 / f64::from(rank)).sum::<f64>();
        for shares in
            [shares(&payments, |payment| payment.sender), shares(&payments, |payment| payment.receiver)]
        {
            assert_near(shares[0], first, 0.05);
            assert_near(shares[9], first / 10.0, 0.1);
        }
    }

    #[test]
    fn receivers_can_have_a_skew_of_their_own() {
        let busiest = |keys: &str| {
            let payments = draw(&plan(MEDIUM, keys, 1), 0..300);
            [shares(&payments, |it| it.sender)[0], shares(&payments, |it| it.receiver)[0]]
        };
        let ([usual, _], [sender, receiver]) = (busiest(""), busiest("receiver_zipf = 1.5"));
        assert_near(sender, usual, 0.05);
        assert_near(receiver, 1.0 / (1..=300).map(|rank| f64::from(rank).powf(-1.5)).sum::<f64>(), 0.1);
        assert!(busiest("receiver_zipf = 0")[1] < 0.01);
    }

    #[test]
    fn a_steeper_corridor_skew_puts_more_traffic_in_the_first_corridors() {
        let first_ten = |zipf: f64| {
            let plan = plan(MEDIUM, &format!("corridor_zipf = {zipf}\nsender_zipf = 0"), 1);
            let corridor = |payment: &Payment| {
                12 * plan.nodes[payment.sender].country + plan.nodes[payment.receiver].country
            };
            shares(&draw(&plan, 0..300), corridor)[..10].iter().sum::<f64>()
        };
        let [flat, usual, steep] = [0.0, 1.0, 2.0].map(first_ten);
        assert!(flat * 1.3 < usual && usual * 1.3 < steep, "{flat}, {usual}, {steep}");
    }

    #[test]
    fn a_machine_draws_the_same_payments_for_its_senders_as_one_that_draws_all() {
        let (alone, shared) = (plan(MEDIUM, "", 1), plan(MEDIUM, "", 7));
        let senders = Vec::from_iter(shared.nodes_on(3));
        let mut all = draw(&alone, 0..300);
        all.retain(|payment| senders.contains(&payment.sender));
        assert!(all.len() > 1000);
        assert_eq!(draw(&shared, senders), all);
    }

    #[test]
    fn a_shift_moves_its_share_of_the_busiest_corridor_only_while_it_lasts() {
        let plan =
            plan(MEDIUM, "[[event]]\nat_s = 5\nfor_s = 5\nevery_s = 10\nkind = 'shift'\nshare = 0.5", 1);
        let payments = draw(&plan, 0..300);
        let corridor = |it: &Payment| {
            [it.sender, it.receiver].map(|end| (plan.nodes[end].country, plan.nodes[end].home))
        };
        let from = |s| {
            let span = WARM_UP + Duration::from_secs(s)..WARM_UP + Duration::from_secs(s + 5);
            let mut counts = std::collections::BTreeMap::<_, f64>::new();
            payments
                .iter()
                .filter(|it| span.contains(&it.due))
                .for_each(|it| *counts.entry(corridor(it)).or_default() += 1.0);
            counts
        };
        let (busiest, usual) = from(0).into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).unwrap();
        for (s, share) in [(5, 0.5), (10, 1.0), (15, 0.5)] {
            assert_near(from(s)[&busiest], usual * share, 0.12);
            assert_near(from(s).values().sum(), from(0).values().sum(), 0.04);
        }
    }

    #[test]
    fn a_surge_multiplies_the_rate_only_while_it_lasts() {
        let plan = plan(MEDIUM, "[[event]]\nat_s = 5\nfor_s = 5\nkind = 'surge'\ntimes = 3", 1);
        let payments = draw(&plan, 0..300);
        let from = |s| {
            let span = WARM_UP + Duration::from_secs(s)..WARM_UP + Duration::from_secs(s + 5);
            payments.iter().filter(|payment| span.contains(&payment.due)).count() as f64
        };
        assert_near(from(5), 3.0 * from(0), 0.03);
        assert_near(from(10), from(0), 0.03);
    }
}
