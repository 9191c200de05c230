//! A star whose centre has far less money than its limits allow, and does one random thing at a time.

use rand::seq::{IndexedRandom, SliceRandom};
use tallow_engine::Mode;
use tallow_ledger::Movement;

use super::*;

const STEPS: usize = 25;
/// For a payout. A payment has its default timeout.
const PAID_WITHIN_S: usize = 20;

struct Run {
    star: Star,
    holds: Vec<Total>,
    capital: Option<Total>,
    log: Vec<String>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let live = Vec::from_iter(1..=random.random_range(1..7));
        let mut layout = Layout::new(&Vec::from_iter(live.iter().map(|peer| (0, *peer))));
        live.iter().for_each(|peer| *limits(&mut layout, 0, *peer) = Limits::for_hold(Total(CENT)));
        let mut rig = layout.start(seed);
        let money =
            Total(random.random_range(5_000..15_000) * [1, 4, 20].choose(&mut random).unwrap() * CENT);
        let (account, method) = (Rig::endpoint(Process::Node(0)).key, Rig::method());
        rig.operate(Movement::Sweep { account, asset: method.asset(), most: Total::MAX, leave: money });
        let mut holds = vec![Total::ZERO];
        for &peer in &live {
            holds.push(Total::whole(*[200, 1000, 1000, 5000].choose(&mut random).unwrap()));
            for (node, other) in [(0, peer), (peer, 0)] {
                let limits = Some(Limits::for_hold(holds[peer]));
                rig.ask(node, Request::Change(Change::Lane(Process::Node(other).name(), method, limits)))
                    .unwrap();
            }
        }
        let capital = random.random_bool(0.3).then(|| Total(money.0 / 2).round_to(2, Round::Down));
        rig.ask(0, Request::Change(Change::Capital(method, capital))).unwrap();
        rig.run(SECOND * 20);
        let log =
            vec![format!("seed {seed}: {money} at the hub, a capital of {capital:?}, holds of {holds:?}")];
        Self { star: Star { rig, random, live }, holds, capital, log }
    }

    /// What the centre can have on its live lanes at once, less a cent on each that the hub cannot move.
    fn usable(&mut self) -> Total {
        let dead = (1..self.holds.len()).filter(|peer| !self.star.live.contains(peer));
        let stranded: Total =
            Vec::from_iter(dead).iter().map(|peer| self.star.rig.lane(0, *peer).exposure).sum();
        let capital = self.capital.map_or(Total::MAX, |capital| capital.saturating_sub(stranded));
        self.star.reachable().min(capital).saturating_sub(Total(CENT * self.holds.len() as u128))
    }

    /// All of it as often as not.
    fn up_to(&mut self, most: Total) -> Total {
        Total(most.0 / 1000 * self.star.random.random_range(1..2000).min(1000))
    }

    fn largest_bundle(&self, peer: usize) -> Total {
        Total(self.holds[peer].0 * 7 / 16)
    }

    /// Each is from, to and an amount. They begin together.
    fn pay(&mut self, mode: Mode, payments: &[(usize, usize, Total)]) -> Result<(), String> {
        self.log.push(format!("{mode:?} {payments:?}"));
        let rig = &mut self.star.rig;
        let begin = |&(from, to, amount): &(usize, usize, Total)| {
            let order = tallow_engine::Order { mode, ..rig.order(to, amount.saturating_amount()) };
            rig.begin(from, order)
        };
        for ticket in
            Vec::from_iter(payments.iter().filter(|payment| payment.2 >= Total::whole(1)).map(begin))
        {
            let payment = rig.payment(ticket);
            if payment.state != PaymentState::Complete {
                return Err(format!("{} was delivered, and then {:?}", payment.delivered, payment.failure));
            }
        }
        Ok(())
    }

    fn pay_out(&mut self) -> Result<(), String> {
        let most = self.star.reachable();
        let amount = self.up_to(most).round_to(2, Round::Down).max(Total(CENT)).min(most);
        self.log.push(format!("a payout of {amount}"));
        let key = self.log.len().to_string();
        let mut is_paid = || {
            self.star.rig.run(SECOND);
            self.star.pay_out(&key, amount) == PayoutState::Paid
        };
        let is_done = amount == Total::ZERO || (0..=PAID_WITHIN_S).any(|_| is_paid());
        is_done.then_some(()).ok_or("it is still pending".into())
    }

    fn step(&mut self) -> Result<(), String> {
        let usable = self.usable();
        self.star.live.shuffle(&mut self.star.random);
        let (live, peer) = (self.star.live.clone(), self.star.live[0]);
        match self.star.random.random_range(0..12) {
            0 | 1 => {
                let amount = self.up_to(usable.min(self.largest_bundle(peer)));
                self.pay(Mode::Whole, &[(0, peer, amount)])
            }
            2 => {
                let amount = self.up_to(usable);
                self.pay(Mode::Auto, &[(0, peer, amount)])
            }
            3..6 => {
                let amount = self.up_to(self.largest_bundle(peer).min(Total::whole(400)));
                self.pay(Mode::Whole, &[(peer, 0, amount)])
            }
            6 => self.pay_out(),
            7 => {
                // The money covers them all, and the capital each.
                let most = usable.min(Total(self.star.reachable().0 / 4));
                let payment = |&to: &usize| (0, to, self.up_to(most.min(self.largest_bundle(to))));
                let payments = Vec::from_iter(live.iter().take(3).map(payment));
                self.pay(Mode::Whole, &payments)
            }
            8 | 9 if live.len() > 1 => {
                // Relayed traffic leaves the other lanes their floors.
                let floor = |peer: &usize| Total(self.holds[*peer].0 / 10);
                let floors =
                    live.iter().map(floor).sum::<Total>() + Total(self.capital.unwrap_or(usable).0 / 4);
                let most = usable.saturating_sub(floors);
                let payment = |pair: &[usize]| {
                    let most = most.min(self.largest_bundle(pair[0])).min(self.largest_bundle(pair[1]));
                    (pair[0], pair[1], self.up_to(most))
                };
                let payments = Vec::from_iter(live.windows(2).take(3).map(payment));
                self.pay(Mode::Whole, &payments)
            }
            10 if live.len() > 2 => {
                self.log.push(format!("{peer} dies"));
                self.star.rig.kill(Process::Node(self.star.live.remove(0)), Disk::Kept);
                self.star.rig.run(SECOND * 10);
                Ok(())
            }
            _ => {
                self.log.push("a rest".into());
                self.star.rig.run(SECOND * 12);
                Ok(())
            }
        }
    }

    fn failure(mut self) -> Option<String> {
        let cause = (0..STEPS).find_map(|_| self.step().err())?;
        let credits = Vec::from_iter((1..self.holds.len()).map(|peer| self.star.rig.lane(0, peer).sendable));
        let (start, last) = (self.log[0].clone(), self.log[1..].iter().rev().take(3).rev());
        let last = Vec::from_iter(last.cloned()).join(", then ");
        Some(format!(
            "{start}\n  {last}: {cause}\n  {} in reach, credits of {credits:?}",
            self.star.reachable()
        ))
    }
}

#[test]
fn a_payment_or_payout_that_the_reachable_money_covers_ends_in_time() {
    let seeds = std::env::var("SEEDS").map_or(300, |seeds| seeds.parse().expect("SEEDS is a number"));
    let failures = Vec::from_iter((0..seeds).filter_map(|seed| Run::new(seed).failure()));
    assert!(failures.is_empty(), "{} of {seeds} failed:\n{}", failures.len(), failures.join("\n"));
}
