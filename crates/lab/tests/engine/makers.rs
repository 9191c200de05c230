//! Whose money a maker trades, and whose money moves its positions. Node 1 is the maker.

use tallow_engine::{Engine, Mode, Order, PaymentState, Reply, Request};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_ledger::Movement;
use tallow_money::Total;

use crate::selling::{assert_failed, charge};
use crate::support::*;
use crate::swaps::*;

const MAKER: usize = 1;

fn short_of_euros(rig: &mut Rig) -> Total {
    let Ok(Reply::Prices(view)) = rig.ask(MAKER, Request::Prices) else { panic!("no prices") };
    view.risk.unwrap().positions.iter().find(|held| held.asset == euros().asset()).unwrap().short
}

fn swap(rig: &mut Rig, from: usize, to: usize, dollars: u32) -> PaymentState {
    price_the_euro(rig, "1");
    let order = in_euros(rig, to, units(dollars));
    pay(rig, from, order).state
}

#[test]
fn a_maker_sells_only_what_it_can_pay_out() {
    let mut layout = market_layout();
    layout.funds = Total::whole(3_000);
    let mut rig = layout.start(1);
    let states: Vec<_> = (0..6).map(|_| swap(&mut rig, MAKER, MAKER, 700)).collect();
    assert_eq!(states, [[PaymentState::Complete; 4].as_slice(), &[PaymentState::Failed; 2]].concat());

    // Nor does it sell to a peer what it now owes its customer.
    assert_eq!(swap(&mut rig, 0, 2, 300), PaymentState::Failed);
    assert_eq!(swap(&mut rig, 0, 2, 200), PaymentState::Complete);
}

#[test]
fn only_a_makers_own_money_moves_a_position() {
    let mut rig = market_layout().start(2);
    assert_eq!(swap(&mut rig, 0, 2, 400), PaymentState::Complete);
    let sold = short_of_euros(&mut rig);
    let (maker, asset, amount) =
        (Rig::endpoint(Process::Node(MAKER)).key, euros().asset(), Total::whole(100));
    let operator = tallow_wire::SecretKey::from_seed(tallow_wire::sha256(b"operator")).public();
    rig.operate(Movement::Deposit { account: operator, asset, amount: Total::whole(1_000) });
    let transfer = |rig: &mut Rig, memo| {
        rig.operate(Movement::Transfer { to: maker, asset, amount, memo });
        price_the_euro(rig, "1");
    };

    transfer(&mut rig, Some(customer()));
    for (key, method) in [("euros", euros()), ("dollars", Rig::method())] {
        let payout =
            Request::Payout { account: customer(), key: key.into(), method, amount, to: None, memo: None };
        rig.ask(MAKER, payout).unwrap();
    }
    (0..3).for_each(|_| price_the_euro(&mut rig, "1"));
    let Ok(Reply::Prices(view)) = rig.ask(MAKER, Request::Prices) else { panic!("no prices") };
    let open: Vec<_> = view.risk.unwrap().positions.iter().map(|held| held.long + held.short).collect();
    assert_eq!(open, [sold, "399.96".parse().unwrap()]);

    transfer(&mut rig, None);
    assert_eq!(short_of_euros(&mut rig), sold - amount);
    rig.operate(Movement::Deposit { account: maker, asset, amount });
    price_the_euro(&mut rig, "1");
    assert_eq!(short_of_euros(&mut rig), sold - amount - amount);
}

#[test]
fn a_payment_with_a_fee_begins_only_if_the_makers_have_room_for_it() {
    let mut rig = market_layout().start(1);
    charge(&mut rig, 1);
    price_the_euro(&mut rig, "1");
    let order = Order { mode: Mode::Auto, timeout_s: 1, ..in_euros(&mut rig, 2, units(15_000)) };
    assert_failed(&pay(&mut rig, 0, order), "too little room");
}

#[test]
fn a_swap_that_a_restarted_maker_cannot_receive_yet_keeps_none_of_its_room() {
    let mut rig = market_layout().start(1);
    let rebooted = [Process::Node(MAKER), Process::Mirror(0), Process::Mirror(1)];
    rig.kill(Process::Hub(0), Disk::Kept);
    rebooted.into_iter().for_each(|process| rig.kill(process, Disk::Kept));
    rebooted.into_iter().for_each(|process| rig.heal(process));
    rig.run(SECOND * 20);

    price_the_euro(&mut rig, "1");
    let order = in_euros(&mut rig, MAKER, units(100));
    let ticket = rig.begin(0, order);
    rig.run(SECOND);
    assert!(status(&mut rig, MAKER).traffic.rejected.contains_key("T00"), "it did not wait for its hub");
    rig.heal(Process::Hub(0));
    rig.payment(ticket);
    assert_eq!(rig.mesh.node(MAKER).node().check_invariants(), Ok(()));
}
