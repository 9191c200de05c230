use std::time::Duration;

use tallow_ledger::Movement;
use tallow_money::{Name, Total};

use super::world::*;
use crate::types::history::PayoutState;
use crate::types::request::Refusal;
use crate::types::view::PayoutWait;

#[test]
fn p6_a_payout_is_paid_once_wherever_the_node_or_the_hub_crashes() {
    for (steps, crash) in
        (0..8).flat_map(|steps| [World::crash_node, World::crash_hub].map(|crash| (steps, crash)))
    {
        let mut world = World::new(0, "100"); // Not enough to pay it twice, nor to wait for it twice.
        world.credit_customer("100");
        assert_eq!(world.payout("rent", "60", Some(WALLET)), Ok(PayoutState::Pending));
        world.node.journal.commit();
        world.node_is_deaf = steps % 2 == 1;
        world.run(f64::from(steps) / 100.0);
        world.node_is_deaf = false;
        world.node.checkpoint();
        crash(&mut world);
        world.connect();
        world.run(1.0);
        assert_eq!(world.payout("rent", "60", Some(WALLET)), Ok(PayoutState::Paid), "after {steps} steps");
        let balances = [world.available(WALLET), world.available(NODE), world.customer_balance()];
        assert_eq!(balances, ["10060", "40", "40"].map(usd));
        assert_eq!(world.node.machine.funding.pending_payouts(), 0);
    }
}

#[test]
fn p6_a_payout_waits_for_as_long_as_the_account_is_short() {
    let mut world = World::new(0, "10");
    world.credit_customer("100");
    world.payout("out", "60", None).unwrap();
    world.run(100.0);
    assert_eq!(world.payout("out", "60", None), Ok(PayoutState::Pending));
    world.deposit(NODE, usd("50"));
    world.run(0.5);
    assert_eq!(world.payout("out", "60", None), Ok(PayoutState::Paid));
    assert_eq!(world.node.machine.funding.available_and_owed(method()), (usd("0"), usd("0")));
}

#[test]
fn a_payout_that_the_hub_refuses_for_good_goes_back_to_the_customer() {
    let mut world = World::new(0, "100");
    world.credit_customer("100");
    world.payout("typo", "60", Some(77)).unwrap();
    world.run(0.5);
    let state = world.payout("typo", "60", Some(77));
    assert!(matches!(&state, Ok(PayoutState::Returned(cause)) if cause.contains("no account")), "{state:?}");
    assert_eq!((world.customer_balance(), world.available(NODE)), (usd("100"), usd("100")));
}

#[test]
fn a_bad_payout_is_refused_and_takes_nothing() {
    let mut world = World::new(0, "100");
    world.credit_customer("100");
    world.payout("first", "1", Some(WALLET)).unwrap();
    assert!(matches!(world.payout("first", "2", Some(WALLET)), Err(Refusal::KeyReused(_))));
    assert!(matches!(world.payout("a", "100", Some(WALLET)), Err(Refusal::Insufficient { .. })));
    for (key, amount) in [("a", "0"), ("a", "0.001"), ("", "1")] {
        assert!(
            matches!(world.payout(key, amount, Some(WALLET)), Err(Refusal::Invalid(_))),
            "{key} {amount}"
        );
    }
    assert_eq!(world.customer_balance(), usd("99"));
}

#[test]
fn transfers_made_while_the_node_was_away_are_credited_to_the_customer_that_they_name() {
    let mut world = World::new(0, "0");
    world.crash_node();
    let memos = [Some(customer()), Some("nobody".parse().unwrap()), None];
    for memo in memos.into_iter().cycle().take(600) {
        world.make(
            WALLET,
            Movement::Transfer { to: key(NODE), asset: method().asset(), amount: usd("1"), memo },
        );
    }
    assert_eq!(world.customer_balance(), Total::ZERO);
    world.connect();
    world.run(1.0);
    assert_eq!((world.customer_balance(), world.available(NODE)), (usd("200"), usd("400")));
    assert_eq!(world.available(WALLET), usd("9600"), "what was meant for nobody has gone back");
}

#[test]
fn deposits_are_credited_even_while_batches_go_back_to_back() {
    let mut world = World::new(1, "10000");
    world.node_disk_works = false;
    for step in 0..5 {
        world.send(0, "30");
        world.run(0.3); // Each batch takes longer than the time between two.
        if step == 1 {
            let (to, asset, memo) = (key(NODE), method().asset(), Some(customer()));
            world.make(WALLET, Movement::Transfer { to, asset, amount: usd("1"), memo });
        }
        world.node.settle();
    }
    assert_eq!(world.customer_balance(), usd("1"));
}

#[test]
fn p6_a_payout_whose_answer_was_lost_is_asked_about_until_a_busy_hub_says() {
    for adds_a_lane in [false, true] {
        let mut world = World::new(0, "100");
        world.credit_customer("100");
        world.payout("rent", "60", Some(WALLET)).unwrap();
        world.node_is_deaf = true;
        world.run(0.5);
        world.disconnect();
        world.node_is_deaf = false;
        world.connect();
        world.run(0.02); // It has subscribed, and not yet asked.
        world.hub.journal.lag = Duration::MAX;
        world.run(1.0);
        if adds_a_lane {
            world.add_lane(0); // It subscribes again, and that is refused too.
        }
        world.run(1.0);
        world.hub.journal.lag = Duration::ZERO;
        world.run(2.0);
        assert_eq!(world.payout("rent", "60", Some(WALLET)), Ok(PayoutState::Paid), "{adds_a_lane}");
        assert_eq!(world.available(WALLET), usd("10060"));
    }
}

/// The first customer waits for 500, from a node that has 100. The other has 10,000 to pay out.
fn behind_a_large_payout() -> (World, Name) {
    let (mut world, other) = (World::new(0, "100"), "other".parse().unwrap());
    world.credit_customer("1000");
    world.credit(other, "10000");
    world.payout("large", "500", None).unwrap();
    world.run(1.0);
    (world, other)
}

#[test]
fn f1_a_payout_larger_than_the_balance_holds_up_only_its_own_customer() {
    let (mut world, other) = behind_a_large_payout();
    (0..200).for_each(|later| _ = world.payout(&format!("later {later}"), "1", None).unwrap());
    world.payout_by(other, "small", "90", None).unwrap();
    world.run(0.5);
    assert_eq!(world.payout_by(other, "small", "90", None).unwrap().state, PayoutState::Paid);
    assert_eq!((world.node.machine.funding.pending_payouts(), world.available(NODE)), (201, usd("10")));
}

#[test]
fn f1_small_payouts_do_not_pass_a_large_one_for_ever_nor_stop_for_it() {
    let (mut world, other) = behind_a_large_payout();
    // The other customer asks for all that comes in. It gets the first 500, and then half.
    for step in 0..200 {
        world.deposit(NODE, usd("10"));
        (0..2).for_each(|half| _ = world.payout_by(other, &format!("{step}.{half}"), "5", None).unwrap());
        world.run(0.25);
        let asked_long_ago = world.payout_by(other, &format!("{}.0", step / 2), "5", None).unwrap();
        assert_eq!(asked_long_ago.state, PayoutState::Paid, "at step {step}");
    }
    assert_eq!(world.payout("large", "500", None), Ok(PayoutState::Paid));
}

#[test]
fn p6_a_payout_that_passed_a_long_queue_is_paid_once_though_its_answer_was_lost() {
    let (mut world, other) = behind_a_large_payout();
    (0..200).for_each(|later| _ = world.payout(&format!("later {later}"), "2", None).unwrap());
    world.run(1.0);
    world.payout_by(other, "small", "99", None).unwrap();
    world.node_is_deaf = true;
    world.run(0.5);
    world.node_is_deaf = false;
    assert_eq!(world.available(NODE), usd("1"));
    world.crash_node();
    world.connect();
    world.run(1.0);
    assert_eq!(world.payout_by(other, "small", "99", None).unwrap().state, PayoutState::Paid);
    assert_eq!(world.available(NODE), usd("1"));
}

#[test]
fn a_pending_payout_says_what_it_waits_for() {
    let wait = |world: &mut World, name, amount| {
        let payout = world.payout_by(customer(), name, amount, None).unwrap();
        world.node.machine.funding.wait_of(&payout)
    };
    let mut world = World::new(0, "100");
    world.credit_customer("1000");
    assert_eq!(wait(&mut world, "first", "1"), Some(PayoutWait::HubAnswer));
    world.run(0.5);
    assert_eq!(wait(&mut world, "first", "1"), None);
    assert_eq!(wait(&mut world, "large", "500"), Some(PayoutWait::Funds));
    assert_eq!(wait(&mut world, "later", "1"), Some(PayoutWait::EarlierPayout));
    world.node.journal.commit();
    world.crash_node();
    assert_eq!(wait(&mut world, "large", "500"), Some(PayoutWait::HubConnection));
}

#[test]
fn a_customers_payouts_stay_in_order_across_a_restart_of_the_hub_or_the_node() {
    for crash in [World::crash_hub, World::crash_node] {
        let (mut world, _) = behind_a_large_payout();
        world.payout("small", "10", None).unwrap();
        world.run(1.0);
        crash(&mut world);
        world.connect();
        world.run(1.0);
        assert_eq!(world.payout("small", "10", None), Ok(PayoutState::Pending));

        world.deposit(NODE, usd("410"));
        world.run(1.0);
        let paid = world.statement(NODE).into_iter().filter(|line| line.posting.to.is_none());
        assert_eq!(Vec::from_iter(paid.map(|line| line.posting.amount)), ["500", "10"].map(usd));
    }
}

#[test]
fn a_payout_does_not_pass_one_that_the_hub_finds_short_in_the_same_batch() {
    let mut world = World::new(0, "100");
    world.credit_customer("100");
    world.node_disk_works = false;
    world.payout("first", "1", None).unwrap();
    world.payout("large", "80", None).unwrap();
    world.payout("small", "10", None).unwrap();
    world.node_disk_works = true;
    world.run(0.1);
    world.node_is_deaf = true;
    world.make(
        OPERATOR,
        Movement::Withdraw { account: key(NODE), asset: method().asset(), amount: usd("50") },
    );
    world.run(0.5);
    assert_eq!(world.batches.last().unwrap().len(), 2);
    assert_eq!(world.available(NODE), usd("49"));
}

#[test]
fn a_payout_behind_one_that_is_refused_for_good_is_still_paid() {
    let mut world = World::new(0, "100");
    world.credit_customer("100");
    world.disconnect();
    world.payout("typo", "60", Some(77)).unwrap();
    world.payout("rent", "10", Some(WALLET)).unwrap();
    world.connect();
    world.run(1.0);
    assert_eq!(world.payout("rent", "10", Some(WALLET)), Ok(PayoutState::Paid));
}

#[test]
fn one_customers_pending_payouts_leave_room_for_the_others() {
    let (mut world, other) = behind_a_large_payout();
    let mut cent = |number: usize| world.payout(&number.to_string(), "0.01", None);
    assert!((0..20_000).any(|number| matches!(cent(number), Err(Refusal::Busy(_)))));
    assert!(world.payout_by(other, "small", "1", None).is_ok());
}

#[test]
fn a_payout_that_is_finer_than_the_hubs_unit_comes_back_though_the_node_lacks_its_last_part() {
    let mut world = World::new(0, "10");
    world.credit_customer("10.005");
    world.node.journal.commit();
    world.crash_node();
    assert_eq!(world.payout("all", "10.005", Some(WALLET)), Ok(PayoutState::Pending));
    world.connect();
    world.run(6.0);
    assert!(matches!(world.payout("all", "10.005", Some(WALLET)), Ok(PayoutState::Returned(_))));
    assert_eq!(world.customer_balance(), usd("10.005"));
}
