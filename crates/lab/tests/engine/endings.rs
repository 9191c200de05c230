//! Random stars of idle and dead peers with unequal limits, in which nothing else happens that could help things along.

mod little_money;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::{Change, Limits, PaymentState, PayoutState, Reply, Request, business};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Layout, Rig};
use tallow_money::{Round, Total};

use crate::support::*;

const SEEDS: u64 = 40;
const CENT: u128 = 10_000_000;

/// Node 0 is the centre. Its customer has two thirds of its money.
struct Star {
    rig: Rig,
    random: ChaCha8Rng,
    live: Vec<usize>,
}

impl Star {
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let peers = Vec::from_iter(1..=random.random_range(2..8));
        let mut layout = Layout::new(&Vec::from_iter(peers.iter().map(|peer| (0, *peer))));
        for &peer in &peers {
            let hold = Total(random.random_range(100_000..300_000) * CENT);
            *limits(&mut layout, 0, peer) = Limits::for_hold(hold);
        }
        let funds = Total(random.random_range(70_000..200_000) * CENT * peers.len() as u128);
        layout.funds = funds;
        let mut rig = layout.start(seed);
        let (account, method) = (customer(), Rig::method());
        rig.ask(0, Request::Business(business::Request::Reverse { account, key: "opening".into() })).unwrap();
        let amount = Total(funds.0 / 3 * 2);
        rig.ask(0, Request::Credit { account, key: "cash".into(), method, amount }).unwrap();
        if random.random_bool(0.3) {
            rig.ask(0, Request::Change(Change::Capital(method, Some(Total(funds.0 / 2))))).unwrap();
        }
        let mut star = Self { rig, random, live: peers };
        for _ in 0..star.random.random_range(0..4) {
            star.pay(30 * CENT);
        }
        star.rig.run(SECOND * 20);
        while star.live.len() > 1 && star.random.random_bool(0.4) {
            star.rig.kill(Process::Node(star.live.pop().unwrap()), Disk::Kept);
        }
        if star.random.random_bool(0.3) {
            star.rig.kill(Process::Node(0), Disk::UnsyncedLost);
            star.rig.heal(Process::Node(0));
        }
        star.rig.run(SECOND * 10);
        star
    }

    /// Less than `most`, in no whole number of cents, to a live peer.
    fn pay(&mut self, most: u128) -> PaymentState {
        let to = self.live[self.random.random_range(0..self.live.len())];
        let amount = Total(self.random.random_range(most / 2..most)).saturating_amount();
        self.rig.pay(0, to, amount).state
    }

    /// By the hub's ledger: what the centre has there, and what its live peers can release.
    fn reachable(&mut self) -> Total {
        let centre = Rig::endpoint(Process::Node(0)).key;
        // Asking takes time, so the ledger is read after it.
        let earned =
            Vec::from_iter(self.live.iter().map(|&peer| (peer, self.rig.lane(peer, 0).counters.earned)));
        let available = self.rig.mesh.ledger(0).unwrap().balance(centre, Rig::method().asset()).available;
        let releasable = |(peer, earned)| (self.rig.hold(0, peer).credit() - earned).round_to(2, Round::Down);
        available + earned.into_iter().map(releasable).sum::<Total>()
    }

    /// Of what both the customer's balance and the node's reachable money cover.
    fn payable(&mut self) -> Total {
        self.reachable().min(self.rig.balance(0)).round_to(2, Round::Down)
    }

    fn pay_out(&mut self, key: &str, amount: Total) -> PayoutState {
        let (account, method) = (customer(), Rig::method());
        let payout = Request::Payout { account, key: key.into(), method, amount, to: None, memo: None };
        let Ok(Reply::Payout(view)) = self.rig.ask(0, payout) else { panic!("the payout was refused") };
        view.payout.state
    }
}

#[test]
fn p6_a_payout_that_the_reachable_money_covers_is_paid_within_10_s() {
    for seed in 0..SEEDS {
        let mut star = Star::new(seed);
        let most = star.payable().0 / CENT;
        let amount = Total(if seed % 2 == 0 { most } else { star.random.random_range(1..most) } * CENT);
        star.pay_out("rent", amount);
        star.rig.run(SECOND * 10);
        assert_eq!(star.pay_out("rent", amount), PayoutState::Paid, "seed {seed}: {amount}");
    }
}

#[test]
fn f1_no_busy_lane_starves_while_idle_ones_hold_money() {
    for seed in 0..SEEDS {
        let mut star = Star::new(seed);
        for _ in 0..12 {
            let most = (star.payable().0 / 4).min(40_000 * CENT);
            assert_eq!(star.pay(most), PaymentState::Complete, "seed {seed}: up to {}", Total(most));
        }
    }
}

#[test]
fn no_withdrawal_leaves_a_customer_unbacked() {
    let mut paid = 0;
    for seed in 0..SEEDS {
        let mut star = Star::new(seed);
        let before = star.reachable();
        for key in 0..8 {
            let (key, amount) =
                (key.to_string(), Total(star.random.random_range(1..before.0 / CENT / 5) * CENT));
            let withdrawal = business::Request::WithdrawCapital {
                key,
                method: Rig::method(),
                amount,
                to: None,
                memo: None,
            };
            _ = star.rig.ask(0, Request::Business(withdrawal));
            star.rig.run(SECOND * 3);
        }
        let (after, owed) = (star.reachable(), star.rig.balance(0));
        assert!(after >= owed.min(before), "seed {seed}: {after} is left for {owed}, of {before}");
        paid += u64::from(after < before);
    }
    assert!(paid > SEEDS / 2, "only {paid} nodes withdrew anything");
}
