//! Transfers that are for no customer.

use tallow_ledger::{MAX_ASSETS, Movement, Order};
use tallow_money::Total;
use tallow_wire::{PublicKey, sha256};

use super::world::*;
use crate::funding::refunds::MAX_SENDERS;
use crate::settings::{Account, Change, Settings};
use crate::store::entry_key;
use crate::types::history::{Activity, PayoutState, own_account};

fn transfer(world: &mut World, from: u8, amount: &str, memo: Option<&str>) {
    let (asset, memo) = (method().asset(), memo.map(|memo| memo.parse().unwrap()));
    world.make(from, Movement::Transfer { to: key(NODE), asset, amount: usd(amount), memo });
}

fn in_history(world: &mut World, kind: &str, key: &str) -> Option<Activity> {
    world.node.call(|_, cx| Activity::find(cx, &entry_key(kind, own_account(), key)))
}

#[test]
fn p6_a_deposit_for_nobody_goes_back_once_wherever_the_node_or_the_hub_crashes() {
    for steps in 0..80 {
        for (crash, checkpoint) in [
            (World::crash_node as fn(&mut World), false),
            (World::crash_node, true),
            (World::crash_hub, false),
        ] {
            let mut world = World::new(0, "100"); // Enough to refund them twice.
            (0..40).for_each(|_| transfer(&mut world, WALLET, "1", Some("nobody")));
            world.run(f64::from(steps) / 100.0);
            if checkpoint {
                world.node.journal.commit();
                world.node.checkpoint();
            }
            crash(&mut world);
            world.connect();
            world.run(2.0);
            let balances = [world.available(WALLET), world.available(NODE), world.customer_balance()];
            assert_eq!(balances, ["10000", "100", "0"].map(usd), "after {steps} steps");
            assert_eq!(world.node.machine.funding.pending_payouts(), 0);
        }
    }
}

#[test]
fn a_refund_is_in_the_history_and_has_no_memo_that_could_send_it_back_again() {
    let mut world = World::new(0, "100");
    transfer(&mut world, WALLET, "7", Some("nobody"));
    world.run(1.0);
    let Some(Activity::Payout(refund)) = in_history(&mut world, "payout", "hub/2") else { panic!() };
    assert_eq!((refund.to, refund.amount, refund.state), (Some(key(WALLET)), usd("7"), PayoutState::Paid));
    let orders = world.batches.concat();
    assert!(matches!(orders[..], [Order::Move { movement: Movement::Refund { .. }, .. }]));
    assert_eq!(world.statement(WALLET).last().unwrap().memo, None);
}

#[test]
fn a_transfer_without_a_memo_is_the_nodes_own_and_is_in_the_history() {
    let mut world = World::new(0, "100");
    transfer(&mut world, WALLET, "7", None);
    world.run(1.0);
    assert_eq!((world.available(NODE), world.customer_balance()), (usd("107"), Total::ZERO));
    let credit = in_history(&mut world, "deposit", "hub/2");
    assert!(matches!(&credit, Some(Activity::Credit(credit)) if credit.amount == usd("7")), "{credit:?}");
}

#[test]
fn refunds_that_wait_for_money_take_little_room_and_hold_up_no_customer() {
    let mut world = World::new(2, "200");
    world.crash_node();
    (0..1200).for_each(|count| transfer(&mut world, count as u8 % 2, "1", Some(&format!("nobody{count}"))));
    world.make(
        OPERATOR,
        Movement::Withdraw { account: key(NODE), asset: method().asset(), amount: usd("1200") },
    );
    world.connect();
    world.run(2.0);
    assert_eq!(world.node.machine.funding.pending_payouts(), 16);
    assert_eq!(world.views()[0].owed_in_payouts, usd("1200"));

    world.credit_customer("10");
    world.payout("rent", "10", None).unwrap();
    world.deposit(NODE, usd("30"));
    world.run(1.0);
    assert_eq!(world.payout("rent", "10", None), Ok(PayoutState::Paid));
    world.deposit(NODE, usd("1180"));
    world.run(1.0);
    assert_eq!([0, 1, NODE].map(|who| world.available(who)), ["10000", "10000", "0"].map(usd));
}

/// Slowly enough for the hub's budget.
fn transfer_many(world: &mut World, count: usize, memo: &str) {
    for _ in 0..count / 5 {
        (0..5).for_each(|_| transfer(world, WALLET, "1", Some(memo)));
        world.run(0.01);
    }
    world.run(1.0);
}

#[test]
fn a_hub_that_invents_assets_opens_no_more_than_the_limit_and_lanes_are_still_funded() {
    for memo in ["nobody", "customer"] {
        let mut world = World::new(1, "1000");
        world.forge = |line| line.posting.asset = format!("A{}", line.number).parse().unwrap();
        transfer_many(&mut world, 2 * MAX_ASSETS, memo);
        assert_eq!(world.views().len(), MAX_ASSETS);
        assert!(world.node.machine.accounts.checkpoint().count() <= MAX_ASSETS);

        assert!(world.send(0, "50"));
        let rounds = world.node_rounds;
        world.run(5.0);
        assert_eq!(world.lane(0).sendable(), usd("100"));
        assert!(world.node_rounds - rounds < 50, "the node does not spin on the line");
    }
}

#[test]
fn a_deposit_behind_too_many_refunds_waits_and_is_not_lost() {
    let mut world = World::new(0, "100");
    world.forge = |line| {
        line.posting.from = line.posting.from.map(|_| PublicKey(sha256(&line.number.to_le_bytes())));
        line.posting.amount = usd("1000000"); // More than the node has, so none is paid.
    };
    transfer_many(&mut world, MAX_SENDERS + 100, "nobody");
    transfer(&mut world, WALLET, "7", Some("customer"));
    world.run(5.0);
    assert_eq!(world.views()[0].owed_in_payouts, Total::whole(1_000_000 * (4_096 + 16)));
    assert_eq!(world.customer_balance(), Total::ZERO);

    world.forge = |_| {};
    world.deposit(NODE, usd("1000000"));
    world.run(10.0);
    assert_eq!(world.customer_balance(), usd("7"));
}

#[test]
fn refunds_never_add_up_to_more_than_the_journal_can_read_back() {
    let mut world = World::new(0, "100");
    world.forge = |line| line.posting.amount = Total::MAX;
    transfer_many(&mut world, 20, "nobody");
    world.crash_node();
    assert_eq!(world.node.machine.funding.pending_payouts(), 16);
}

#[test]
fn no_customer_can_have_the_nodes_own_name() {
    let change = Change::Account(own_account(), Some(Account::new(method(), "token")));
    assert!(Settings::default().check_change(&change).is_err());
}
