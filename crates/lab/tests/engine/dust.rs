//! A stranger cannot fill a receiver's history for next to nothing.

use tallow_engine::frame::Frame;
use tallow_engine::{Change, Order, PaymentState, Request};
use tallow_lab::plan::{Condition, Process};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Layout, Rig};
use tallow_money::Amount;

use crate::support::*;

const ALLOWANCE: usize = 10_000;
const DUST: Amount = Amount(999_999);

/// Node 0 pays node 1 dust until it is refused, and keeps some waiting. Returns how many payments got through.
fn flood(rig: &mut Rig) -> usize {
    for _ in 0..(ALLOWANCE + 1_000) / 500 {
        for _ in 0..500 {
            let order = Order { timeout_s: 600, ..rig.order(1, DUST) };
            rig.send(0, Request::Pay { order, wait: SECOND });
        }
        rig.run(SECOND / 20);
    }
    rig.run(SECOND * 2);
    status(rig, 0).traffic.payments_complete as usize
}

#[test]
fn dust_is_received_only_at_a_limited_rate_and_other_payments_are_not_held_up() {
    let mut rig = Rig::line(3).start(1);
    let received = flood(&mut rig);
    assert!((ALLOWANCE..ALLOWANCE + 10).contains(&received), "{received}");
    assert_eq!(rig.pay(2, 1, Amount(DUST.0 + 1)).attempts, 1);

    rig.ask(1, Request::Change(Change::Dust([(Rig::method().asset(), DUST)].into()))).unwrap();
    assert_eq!(rig.pay(2, 1, DUST).attempts, 1);
}

/// Node 2 sits on the bundles of node 3 that carry money.
#[test]
fn closings_beyond_the_allowance_only_wait_and_still_hold_after_a_crash() {
    let stall = |frame: &mut Frame<'_>| !matches!(frame, Frame::Prepare(bundle) if bundle.value() != Ok(Amount::ZERO));
    let mut rig = Layout::new(&[(0, 1), (1, 2), (2, 3)]).layer(2, move || Tamper(stall)).start(2);
    flood(&mut rig);
    let (began, mut tickets) = (rig.mesh.now(), Vec::new());
    for _ in 0..100 {
        let order = Order { timeout_s: 1, ..rig.order(1, units(1)) };
        tickets.push(rig.begin(3, order));
    }
    assert!(tickets.into_iter().all(|ticket| rig.payment(ticket).state == PaymentState::Failed));
    let took = rig.mesh.now().since(began);
    assert!(SECOND * 30 < took && took < SECOND * 45, "{took:?}");

    rig.kill(Process::Node(1), Disk::UnsyncedLost);
    rig.heal(Process::Node(1));
    // A sender whose clock is far behind stands in for a bundle that a hop has kept since before the closing.
    for (skew_ms, state) in [(-300_000, PaymentState::Failed), (0, PaymentState::Complete)] {
        rig.mesh.set_condition(Process::Node(0), Condition { skew_ms, ..Condition::default() });
        assert_eq!(rig.pay(0, 1, units(5)).state, state);
    }
}
