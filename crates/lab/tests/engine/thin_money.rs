//! Nodes whose limits add up to more than their money, or are narrower than their peers'.

use tallow_engine::{Change, Limits, Mode, Order, PaymentState, PayoutState, Reply, Request};
use tallow_lab::plan::{Process, customer};
use tallow_lab::sim::{Layout, Rig};
use tallow_ledger::Movement;
use tallow_money::Total;

use crate::support::*;

/// Node 0 has `peers` peers, and nothing at the hub but the 1,000 in each of their holds and `spare`.
fn star(peers: usize, spare: u64) -> Rig {
    let mut rig = Layout::new(&Vec::from_iter((1..=peers).map(|peer| (0, peer)))).start(1);
    let (account, asset) = (Rig::endpoint(Process::Node(0)).key, Rig::method().asset());
    rig.operate(Movement::Sweep { account, asset, most: Total::MAX, leave: Total::whole(spare) });
    rig
}

#[test]
fn p6_a_payout_of_all_the_nodes_money_is_paid_within_40_s() {
    let mut rig = star(1, 4000);
    let mut is_paid = || {
        rig.run(SECOND);
        let (account, method, amount) = (customer(), Rig::method(), Total::whole(5000));
        let payout = Request::Payout { account, key: "all".into(), method, amount, to: None, memo: None };
        matches!(rig.ask(0, payout), Ok(Reply::Payout(view)) if view.payout.state == PayoutState::Paid)
    };
    assert!((0..40).any(|_| is_paid()));
}

#[test]
fn a_customers_payment_takes_the_credit_that_lies_with_idle_peers() {
    let mut rig = star(3, 0);
    let wide = Some(Limits::for_hold(Total::whole(10_000)));
    for (node, peer) in (1..=3).flat_map(|peer| [(0, peer), (peer, 0)]) {
        rig.ask(node, Request::Change(Change::Lane(Process::Node(peer).name(), Rig::method(), wide)))
            .unwrap();
    }
    rig.run(SECOND * 20);
    assert_eq!([1, 2, 3].map(|peer| rig.lane(0, peer).sendable), [Total::whole(1000); 3]);
    assert_eq!(rig.pay(0, 1, units(2000)).state, PaymentState::Complete);
}

#[test]
fn a_lane_takes_in_no_more_than_its_own_cap_unless_the_operator_says_otherwise() {
    for (cap_in, state) in [(None, PaymentState::Failed), (Some(Total::whole(1500)), PaymentState::Complete)]
    {
        let mut layout = Layout::new(&[(0, 1), (1, 2), (1, 3)]);
        *limits(&mut layout, 0, 1) = Limits::for_hold(Total::whole(10_000));
        limits(&mut layout, 1, 0).cap_in = cap_in;
        assert_eq!(layout.start(1).pay(0, 1, units(1200)).state, state);
    }
}

/// Node 0 has only `money`, and hold limits of 1,000 with each of its peers.
fn thin_relay(peers: usize, money: u64) -> Rig {
    let mut layout = Layout::new(&Vec::from_iter((1..=peers).map(|peer| (0, peer))));
    (1..=peers).for_each(|peer| *limits(&mut layout, 0, peer) = Limits::for_hold(Total(10_000_000)));
    let mut rig = layout.start(1);
    let (account, asset) = (Rig::endpoint(Process::Node(0)).key, Rig::method().asset());
    rig.operate(Movement::Sweep { account, asset, most: Total::MAX, leave: Total::whole(money) });
    let wide = Some(Limits::for_hold(Total::whole(1000)));
    for (node, peer) in (1..=peers).flat_map(|peer| [(0, peer), (peer, 0)]) {
        rig.ask(node, Request::Change(Change::Lane(Process::Node(peer).name(), Rig::method(), wide)))
            .unwrap();
    }
    rig.run(SECOND * 20);
    rig
}

#[test]
fn a_relay_with_less_than_its_lanes_floors_carries_payments_in_pieces_between_any_two_peers() {
    let mut failures = Vec::new();
    for (peers, money) in [(2, 40), (2, 80), (2, 150), (3, 80), (3, 250), (5, 150), (5, 450), (9, 300)] {
        let mut rig = thin_relay(peers, money);
        for (from, to) in (1..=peers).flat_map(|from| (1..=peers).map(move |to| (from, to))) {
            let order = Order { mode: Mode::Auto, timeout_s: 8, ..rig.order(to, units(150)) };
            let ticket = rig.begin(from, order);
            let payment = rig.payment(ticket);
            if payment.state != PaymentState::Complete {
                let credits = Vec::from_iter((1..=peers).map(|peer| rig.lane(0, peer).sendable.to_string()));
                failures.push(format!("{money} in {credits:?}: {from} sent {} to {to}", payment.sent));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
