//! Deposits that are credited or sent back, and payouts that another node sends back.

use std::collections::BTreeSet;

use tallow_ledger::{CustomerDeposit, Fate, Movement, Order, PAGE, Reply, Request, Trace};
use tallow_money::Total;
use tallow_wire::WallTime;

use super::world::*;
use crate::types::history::{Payout, PayoutState};

/// Books the operator's deposit with this number, unless that is done, and gives its fate.
fn deposit_for(world: &mut World, number: u8, name: &str, amount: &str) -> Fate {
    let deposit = CustomerDeposit {
        deposit_key: [number; 16],
        transfer_key: [!number; 16],
        node: key(NODE),
        customer: name.parse().unwrap(),
        asset: method().asset(),
        amount: usd(amount),
        key_is_checked: false,
    };
    match world.ask(OPERATOR, Request::DepositFor(deposit)) {
        Reply::Deposited(fate) => fate,
        other => panic!("{other:?}"),
    }
}

fn money_at_the_hub(world: &World) -> Total {
    world.hub.machine.ledger().balances().map(|(_, balance)| balance.available).sum()
}

#[test]
fn an_operators_deposit_for_nobody_leaves_the_hub_again_and_its_fate_is_known() {
    let mut world = World::new(0, "0");
    let before = money_at_the_hub(&world);
    assert_eq!(deposit_for(&mut world, 1, "cutsomer", "50"), Fate::Unread);
    assert_eq!(deposit_for(&mut world, 2, "customer", "50"), Fate::Unread);
    world.run(1.0);
    world.crash_hub();
    assert_eq!(deposit_for(&mut world, 2, "customer", "50"), Fate::Booked);
    world.connect();
    world.run(1.0);
    assert_eq!(deposit_for(&mut world, 1, "cutsomer", "50"), Fate::Returned);
    assert_eq!(deposit_for(&mut world, 2, "customer", "50"), Fate::Credited);
    assert_eq!((money_at_the_hub(&world), world.customer_balance()), (before + usd("50"), usd("50")));
}

#[test]
fn a_deposit_that_a_short_node_has_yet_to_send_back_is_not_called_credited() {
    let mut world = World::new(0, "0");
    world.disconnect();
    deposit_for(&mut world, 1, "nobody", "50");
    world
        .make(OPERATOR, Movement::Withdraw { account: key(NODE), asset: method().asset(), amount: usd("1") });
    for _ in 0..2 {
        world.connect();
        world.run(1.0);
        assert_eq!(deposit_for(&mut world, 1, "nobody", "50"), Fate::Returning);
        world.crash_node();
    }
}

#[test]
fn a_deposit_over_the_ceiling_goes_back_whole() {
    let mut world = World::new(0, "0");
    let capped = crate::Account { ceiling: Some(usd("300")), ..crate::Account::new(method(), "token") };
    world.node.machine.customers.insert(customer(), capped);
    for amount in ["400", "200", "101", "100"] {
        let (to, asset, memo) = (key(NODE), method().asset(), Some(customer()));
        world.make(WALLET, Movement::Transfer { to, asset, amount: usd(amount), memo });
    }
    world.run(1.0);
    assert_eq!([world.customer_balance(), world.available(WALLET)], ["300", "9700"].map(usd));
}

#[test]
fn each_traced_transfer_for_nobody_goes_back_by_itself() {
    let mut world = World::new(0, "0");
    world.disconnect();
    for _ in 0..100 {
        let (to, asset, memo) = (key(NODE), method().asset(), "nobody".parse().unwrap());
        world.make(WALLET, Movement::TracedTransfer { to, asset, amount: usd("1"), memo });
    }
    world.connect();
    world.run(0.3);
    world.node.checkpoint();
    world.crash_node();
    world.connect();
    world.run(3.0);
    let lines = world.statement(WALLET);
    let sent = lines.iter().filter(|line| line.trace == Some(Trace::Wanted));
    let returned = lines.iter().filter_map(|line| line.trace.filter(|trace| *trace != Trace::Wanted));
    assert_eq!(Vec::from_iter(returned), Vec::from_iter(sent.map(|line| Trace::Returns(line.key))));
    assert_eq!(world.available(WALLET), usd("10000"));
}

#[test]
fn a_payout_that_its_payee_sends_back_goes_to_its_customer_once() {
    for hears_the_answer in [true, false] {
        let mut world = World::new(0, "100");
        world.credit_customer("100");
        let payout = Payout {
            account: customer(),
            key: "rent".into(),
            method: method(),
            amount: usd("60"),
            to: Some(key(WALLET)),
            memo: Some("mian".parse().unwrap()),
            at: WallTime(0),
            state: PayoutState::Pending,
        };
        world.ask_for(payout.clone()).unwrap();
        world.node_is_deaf = !hears_the_answer;
        world.run(0.5);
        world.node_is_deaf = false;
        world.crash_node();
        let line = *world.statement(WALLET).last().unwrap();
        assert_eq!(line.memo, payout.memo);
        let refund =
            Movement::Refund { to: key(NODE), asset: method().asset(), amount: usd("60"), line: line.number };
        (0..2).for_each(|_| world.make(WALLET, refund));
        world.connect();
        world.run(1.0);
        assert!(matches!(world.ask_for(payout.clone()).unwrap().state, PayoutState::Returned(_)));
        assert_eq!([world.customer_balance(), world.available(NODE)], ["100", "160"].map(usd));
        assert!(world.ask_for(Payout { memo: Some(customer()), ..payout }).is_err(), "its key is taken");
    }
}

#[test]
fn a_deposit_in_an_asset_that_makes_no_method_goes_back() {
    let mut world = World::new(0, "0");
    let (to, memo) = (key(NODE), Some(customer()));
    world.make(OPERATOR, Movement::Deposit { account: key(WALLET), asset: long_asset(), amount: usd("50") });
    for asset in [long_asset(), long_asset(), method().asset()] {
        world.make(WALLET, Movement::Transfer { to, asset, amount: usd("7"), memo });
    }
    world.run(1.0);
    assert_eq!(world.hub.machine.ledger().balance(key(WALLET), long_asset()).available, usd("50"));
    assert_eq!(world.customer_balance(), usd("7"));
}

#[test]
fn a_flood_of_cents_holds_up_no_deposit_and_no_top_up() {
    let mut world = World::new(20, "10000");
    let (to, asset, memo) = (key(NODE), method().asset(), Some(customer()));
    let mut keys = (1u128 << 64..).map(u128::to_le_bytes);
    let cent = Movement::Transfer { to, asset, amount: usd("0.01"), memo: None };
    for step in 0..12 {
        for flooder in 0..20 {
            let orders =
                keys.by_ref().take(PAGE / 4).map(|key| Order::Move { key, movement: cent }).collect();
            world.ask(flooder, Request::Batch { sequence: 0, orders });
        }
        world.make(WALLET, Movement::Transfer { to, asset, amount: usd("1"), memo });
        assert!(world.send(0, "50"));
        world.run(0.25);
        assert_eq!(
            (world.customer_balance(), world.lane(0).sendable()),
            (Total::whole(step + 1), usd("100"))
        );
    }
}

#[test]
fn traced_transfers_beyond_what_memory_holds_go_back_one_by_one_and_hold_up_no_deposit() {
    let mut world = World::new(0, "0");
    world.disconnect();
    let (to, asset) = (key(NODE), method().asset());
    for count in 0..1_300 {
        world.make(
            WALLET,
            Movement::TracedTransfer { to, asset, amount: usd("1"), memo: "nobody".parse().unwrap() },
        );
        if count % 5 == 0 {
            world.run(0.01);
        }
    }
    world.make(WALLET, Movement::Transfer { to, asset, amount: usd("7"), memo: Some(customer()) });
    // Without the money, none goes back yet.
    world.make(OPERATOR, Movement::Withdraw { account: to, asset, amount: usd("1307") });
    world.connect();
    world.run(3.0);
    assert_eq!((world.customer_balance(), world.views()[0].owed_in_payouts), (usd("7"), usd("1300")));

    world.deposit(NODE, usd("1307"));
    for checkpoints in [true, false, true, false] {
        world.run(0.7);
        if checkpoints {
            world.node.journal.commit();
            world.node.checkpoint();
        }
        world.crash_node();
        world.connect();
    }
    world.run(60.0);
    let line_of = |order| match order {
        Order::Move { movement: Movement::Refund { line, amount, .. }, .. } if amount == usd("1") => {
            Some(line)
        }
        _ => None,
    };
    let returned: BTreeSet<_> = world.batches.concat().into_iter().filter_map(line_of).collect();
    assert_eq!((returned.len(), world.available(WALLET)), (1_300, usd("9993")));
}

#[test]
fn transfers_that_go_back_save_nothing_for_a_payout_that_waits() {
    let mut world = World::new(0, "1000");
    let big = "big".parse().unwrap();
    world.credit(big, "5000");
    world.credit_customer("300");
    world.payout_by(big, "house", "5000", None).unwrap();
    for _ in 0..30 {
        let (to, asset, memo) = (key(NODE), method().asset(), Some("nobody".parse().unwrap()));
        world.make(WALLET, Movement::Transfer { to, asset, amount: usd("100"), memo });
        world.run(0.4);
    }
    world.payout("rent", "300", None).unwrap();
    world.run(2.0);
    assert_eq!(world.payout("rent", "300", None), Ok(PayoutState::Paid));
}

#[test]
fn transfers_that_are_refused_take_none_of_the_payees_room() {
    let mut world = World::new(8, "0");
    let transfer = |number: u128, amount| Order::Move {
        key: number.to_le_bytes(),
        movement: Movement::Transfer {
            to: key(NODE),
            asset: method().asset(),
            amount: usd(amount),
            memo: None,
        },
    };
    for (peer, amount) in (0..8).zip(["0", "20000"].into_iter().cycle()) {
        world.ask(peer, Request::Batch { sequence: 0, orders: vec![transfer(1, amount); 1024] });
    }
    let orders = (0..100).map(|number| transfer(number, "1")).collect();
    assert_eq!(
        world.ask(WALLET, Request::Batch { sequence: 0, orders }),
        Reply::Batch(vec![Ok(usd("1")); 100])
    );
}

#[test]
fn beyond_an_allowance_transfers_of_dust_are_added_up_and_none_is_lost() {
    let mut world = World::new(0, "0");
    let (to, asset, amount) = (key(NODE), method().asset(), usd("0.01"));
    for round in 0..130u128 {
        let order = |number: u128| Order::Move {
            key: (u128::MAX - round * 90 - number).to_le_bytes(),
            movement: Movement::Transfer {
                to,
                asset,
                amount,
                memo: (!number.is_multiple_of(9)).then(customer),
            },
        };
        world.ask(WALLET, Request::Batch { sequence: 0, orders: (0..90).map(order).collect() });
        world.run(0.1);
    }
    world.run(2.0);
    assert_eq!([world.customer_balance(), world.own_money()], ["104", "13"].map(usd));
    assert!(world.node.journal.entries.len() < 10_050, "{}", world.node.journal.entries.len());
}
