//! What becomes of the money on statement lines whose loss a hub has accepted.

use tallow_ledger::{Movement, Order, making_good};
use tallow_money::{Name, Signed, Total};
use tallow_wire::WallTime;

use super::restores::{join, restore};
use super::world::*;
use crate::business::ReviewState;
use crate::funding::trail::Trail;
use crate::store::{OwnDoubt, PayoutDoubt};
use crate::types::history::{Payout, PayoutState, own_account};
use crate::types::request::Refusal;

pub(super) fn to_make_good(world: &World) -> Signed {
    world.views()[0].to_make_good
}

fn transfer(number: u128, amount: &str, memo: Option<Name>) -> Order {
    let movement = Movement::Transfer { to: key(NODE), asset: method().asset(), amount: usd(amount), memo };
    Order::Move { key: (u128::MAX - number).to_le_bytes(), movement }
}

fn make_good(world: &mut World, amount: &str) {
    let movement = Movement::Deposit { account: key(NODE), asset: method().asset(), amount: usd(amount) };
    world.order(OPERATOR, Order::Move { key: making_good([1; 16]), movement }).unwrap();
}

pub(super) fn restart(world: &mut World) {
    world.node.journal.commit();
    world.node.checkpoint();
    world.crash_node();
}

#[test]
fn p7_a_lost_payout_is_paid_again_once_whether_or_not_its_line_was_read() {
    for (is_read, is_lost) in [(true, true), (false, true), (true, false), (false, false)] {
        let mut world = World::new(0, "1000");
        world.credit_customer("1000");
        let mut snapshot = world.hub.journal.clone();
        // A page with a gap is not read.
        world.forge = if is_read { |_| {} } else { |line| line.number = 0 };
        world.payout("rent", "400", Some(WALLET)).unwrap();
        world.run(1.0);
        if !is_lost {
            snapshot = world.hub.journal.clone();
        }
        world.payout("tip", "1", Some(WALLET)).unwrap();
        world.run(1.0);
        world.forge = |_| {};
        for _ in 0..2 {
            restart(&mut world);
            restore(&mut world, &snapshot, true);
            assert!(join(&mut world));
            assert_eq!(world.payout("rent", "400", Some(WALLET)), Ok(PayoutState::Paid));
            let money = [world.customer_balance(), world.available(NODE), world.available(WALLET)];
            assert_eq!((money, to_make_good(&world)), (["599", "599", "10401"].map(usd), Signed::ZERO));
            snapshot = world.hub.journal.clone();
        }
    }
}

#[test]
fn p7_a_lost_payout_waits_for_its_payees_account_and_holds_up_no_other() {
    let mut world = World::new(0, "1000");
    world.credit_customer("1000");
    let snapshot = world.hub.journal.clone();
    world.deposit(7, Total::ZERO);
    for name in 0..100 {
        world.payout(&name.to_string(), "4", Some(7)).unwrap();
    }
    world.run(2.0);
    restore(&mut world, &snapshot, true);
    assert!(join(&mut world));
    world.payout("tip", "1", Some(WALLET)).unwrap();
    world.payout("new", "9", Some(7)).unwrap();
    world.run(1.0);
    assert_eq!([world.customer_balance(), world.available(WALLET)], ["599", "10001"].map(usd));
    restart(&mut world);
    assert!(join(&mut world));
    assert_eq!([world.views()[0].owed_in_payouts, world.own_money()], ["400", "0"].map(usd));
    world.deposit(7, Total::ZERO);
    world.run(5.0);
    assert_eq!([world.customer_balance(), world.available(7)], ["599", "400"].map(usd));
    assert_eq!((world.views()[0].owed_in_payouts, to_make_good(&world)), (Total::ZERO, Signed::ZERO));
}

#[test]
fn p7_a_loss_stays_listed_until_it_is_made_good_and_so_does_making_it_good_twice() {
    for (memo, is_early) in [(None, false), (None, true), (Some(customer()), false)] {
        let mut world = World::new(0, "100");
        let snapshot = world.hub.journal.clone();
        world.order(WALLET, transfer(0, "50", memo)).unwrap();
        world.run(1.0);
        let balance = world.customer_balance();
        world.node.machine.funding.take_own_money().for_each(drop);
        restore(&mut world, &snapshot, true);
        if !is_early {
            assert!(join(&mut world));
            restart(&mut world);
            assert_eq!(to_make_good(&world), usd("50").into());
        }
        make_good(&mut world, "50");
        assert!(join(&mut world));
        assert_eq!(to_make_good(&world), Signed::ZERO);
        assert_eq!(world.node.machine.funding.take_own_money().count(), 0, "it would work a position off");
        world.order(WALLET, transfer(0, "50", memo)).unwrap();
        world.run(1.0);
        assert_eq!((world.customer_balance(), to_make_good(&world)), (balance, -usd("50")));
    }
}

#[test]
fn p7_lost_dust_that_was_added_up_is_credited_once() {
    let mut world = World::new(0, "0");
    let flood = |world: &mut World, numbers: std::ops::Range<u128>| {
        for number in numbers {
            world.order(WALLET, transfer(number, "0.01", Some(customer()))).unwrap();
            world.run(0.01);
        }
        world.run(2.0);
    };
    flood(&mut world, 0..9_000);
    let snapshot = world.hub.journal.clone();
    flood(&mut world, 9_000..11_500);
    restart(&mut world);
    restore(&mut world, &snapshot, true);
    assert!(join(&mut world));
    flood(&mut world, 9_000..11_501);
    assert_eq!((world.customer_balance(), to_make_good(&world)), (usd("115.01"), Signed::ZERO));
}

#[test]
fn p7_a_node_finds_the_fork_itself_if_the_snapshot_was_started_twice() {
    let deposit = |world: &mut World, count: u64, amount: &str| {
        for _ in 0..count {
            world.deposit_for_customer(amount);
            world.run(0.02);
        }
        world.run(1.0);
    };
    // The shared lines fill some rows of the trail.
    for (shared, on_latest) in [(0, 2), (0, 9), (2500, 2), (2500, 2000)] {
        let mut world = World::new(0, "0");
        deposit(&mut world, shared, "1");
        let snapshot = world.hub.journal.clone();
        world.disconnect();
        deposit(&mut world, on_latest, "2");
        let latest = restore(&mut world, &snapshot, false);
        for count in [3 + on_latest * 3 / 4, 1] {
            assert!(join(&mut world));
            deposit(&mut world, count, "0.5");
            let data = world.hub.journal.clone();
            restore(&mut world, &data, false);
        }
        let (balance, on_snapshot) =
            (world.customer_balance(), world.customer_balance() - Total::whole(shared));
        restore(&mut world, &latest, true);
        assert!(join(&mut world));
        let wanted = (balance + Total::whole(2 * on_latest), on_snapshot.into());
        assert_eq!((world.customer_balance(), to_make_good(&world)), wanted);
    }
}

#[test]
fn p7_a_refund_is_owed_just_if_the_hub_has_the_line_that_it_sends_back() {
    for (is_kept, is_paid) in [(true, true), (false, true), (false, false)] {
        let mut world = World::new(0, "100");
        let mut snapshot = world.hub.journal.clone();
        world.order(WALLET, transfer(0, "50", Some("nobody".parse().unwrap()))).unwrap();
        if is_kept {
            snapshot = world.hub.journal.clone();
        }
        world.node_disk_works = is_paid;
        world.run(1.0);
        assert_eq!(world.available(NODE), usd(if is_paid { "100" } else { "150" }));
        restore(&mut world, &snapshot, true);
        world.node_disk_works = true;
        assert!(join(&mut world));
        let money = [world.available(NODE), world.available(WALLET), world.own_money()];
        assert_eq!((money, to_make_good(&world)), (["100", "10000", "100"].map(usd), Signed::ZERO));
    }
}

#[test]
fn p7_a_lost_payout_of_capital_waits_for_the_lost_deposit_behind_it() {
    let mut world = World::new(0, "1000");
    world.credit_customer("1000");
    let snapshot = world.hub.journal.clone();
    world.deposit(NODE, usd("500"));
    world.run(1.0);
    let payout = Payout {
        account: own_account(),
        key: Payout::capital_key("bill"),
        method: method(),
        amount: usd("400"),
        to: Some(key(WALLET)),
        memo: None,
        at: WallTime(0),
        state: PayoutState::Pending,
    };
    world.node.call(|node, cx| {
        let (funding, mut parts) = node.split();
        funding.withdraw(cx, &mut parts, payout.clone())
    });
    world.run(1.0);
    restore(&mut world, &snapshot, true);
    for _ in 0..2 {
        restart(&mut world);
        assert!(join(&mut world));
        assert_eq!((world.available(NODE), to_make_good(&world)), (usd("1000"), usd("500").into()));
    }
    make_good(&mut world, "500");
    world.run(3.0);
    let money = [world.available(NODE), world.available(WALLET), world.own_money()];
    assert_eq!((money, to_make_good(&world)), (["1100", "10400", "100"].map(usd), Signed::ZERO));
}

#[test]
fn p7_new_capital_makes_no_loss_good_and_making_good_too_late_is_listed() {
    for is_early in [false, true] {
        let mut world = World::new(0, "100");
        let snapshot = world.hub.journal.clone();
        world.order(WALLET, transfer(0, "400", Some(customer()))).unwrap();
        world.run(1.0);
        world.node.machine.funding.take_own_money().for_each(drop);
        restore(&mut world, &snapshot, true);
        assert!(is_early || join(&mut world));
        world.deposit(NODE, usd("1000"));
        assert!(join(&mut world));
        assert_eq!(to_make_good(&world), usd("400").into());
        world.order(WALLET, transfer(0, "400", Some(customer()))).unwrap();
        make_good(&mut world, "400");
        world.run(1.0);
        let own: i128 = world.node.machine.funding.take_own_money().map(|line| line.change).sum();
        assert_eq!((to_make_good(&world), Signed(own)), (-usd("400"), usd("1000").into()));
    }
}

#[test]
fn p7_old_books_take_what_made_a_loss_good_only_as_far_as_they_count_that_loss() {
    for knows_the_deposit in [false, true] {
        let mut world = World::new(0, "100");
        world.node.journal.commit();
        let (snapshot, mut disk) = (world.hub.journal.clone(), world.node.journal.clone());
        world.order(WALLET, transfer(0, "400", Some(customer()))).unwrap();
        world.run(1.0);
        if knows_the_deposit {
            world.node.journal.commit();
            disk = world.node.journal.clone();
        }
        restore(&mut world, &snapshot, true);
        make_good(&mut world, "400");
        assert!(join(&mut world));
        world.disconnect();
        world.node.journal = disk;
        world.node.journal.has_accepted_loss = true;
        world.crash_node();
        assert!(join(&mut world));
        let own = usd(if knows_the_deposit { "100" } else { "500" });
        assert_eq!((to_make_good(&world), world.own_money()), (Signed::ZERO, own));
    }
}

/// Leaves the books as an earlier release would have, with no trail.
fn upgrade(world: &mut World) {
    let client = world.node.machine.funding.client(method().hub());
    (client.trail, client.progress.untraced_lines) = (Trail::new(method().hub()), client.progress.line);
    restart(world);
}

#[test]
fn p7_a_lost_payout_of_an_earlier_release_is_paid_again_once_wherever_the_node_crashes() {
    for steps in 0..40 {
        let mut world = World::new(0, "1000");
        world.credit_customer("1000");
        world.payout("kept", "100", Some(WALLET)).unwrap();
        world.run(1.0);
        let snapshot = world.hub.journal.clone();
        for (name, amount, to) in
            [("lost", "20", Some(WALLET)), ("cash", "3", None), ("refused", "9", Some(7))]
        {
            world.payout(name, amount, to).unwrap();
        }
        world.run(1.0);
        upgrade(&mut world);
        restore(&mut world, &snapshot, true);
        world.connect();
        world.run(f64::from(steps) / 100.0);
        restart(&mut world);
        assert!(join(&mut world));
        let money = [world.customer_balance(), world.available(NODE), world.available(WALLET)];
        assert_eq!((money, to_make_good(&world)), (["877", "880", "10120"].map(usd), -usd("3")));
        assert_eq!(world.views()[0].owed_in_payouts, Total::ZERO);
    }
}

#[test]
fn capital_that_may_repeat_an_earlier_releases_lost_deposit_is_held_until_the_operator_decides() {
    for (decision, missing) in [(ReviewState::Released, "400"), (ReviewState::Returned, "100")] {
        let mut world = World::new(0, "1000");
        let snapshot = world.hub.journal.clone();
        world.deposit(NODE, usd("400"));
        world.run(1.0);
        upgrade(&mut world);
        restore(&mut world, &snapshot, true);
        assert!(join(&mut world));
        world.deposit(NODE, usd("300"));
        world.run(1.0);
        let figures = |world: &World| {
            (world.node.machine.accounts.reviews.held(own_account(), method()), to_make_good(world))
        };
        assert_eq!(figures(&world), (usd("300"), usd("400").into()));
        world.node.call(|node, cx| {
            let mut review = node.accounts.reviews.all_held().next().unwrap().clone();
            let doubt = OwnDoubt::find(cx, review.id).unwrap();
            node.funding.end_own_doubt(cx, &mut node.accounts, (&mut review, doubt), decision);
        });
        restart(&mut world);
        assert!(join(&mut world));
        assert_eq!(figures(&world), (Total::ZERO, usd(missing).into()));
    }
}

#[test]
fn p7_a_lost_withdrawal_is_ordered_again_ahead_of_a_new_one() {
    let mut world = World::new(0, "1000");
    world.credit_customer("1000");
    let mut snapshot = world.hub.journal.clone();
    world.payout("cash", "300", None).unwrap();
    world.payout("rent", "20", Some(WALLET)).unwrap();
    world.run(1.0);
    snapshot.is_restoring = true;
    restore(&mut world, &snapshot, true);
    world.payout("new", "5", None).unwrap();
    restart(&mut world);
    for (is_restoring, left) in [(true, "680"), (false, "675")] {
        world.hub.journal.is_restoring = is_restoring;
        world.disconnect();
        assert!(join(&mut world));
        assert_eq!((world.available(NODE), to_make_good(&world)), (usd(left), Signed::ZERO));
    }
}

#[test]
fn p7_a_payout_whose_answer_was_lost_with_the_hub_is_not_given_back() {
    for is_restoring in [false, true] {
        let mut world = World::new(0, "1000");
        world.credit_customer("1000");
        world.run(1.0);
        let mut snapshot = world.hub.journal.clone();
        snapshot.is_restoring = is_restoring;
        world.deposit(7, Total::ZERO);
        world.node_is_deaf = true;
        world.payout("rent", "100", Some(7)).unwrap();
        world.run(1.0);
        assert_eq!(world.available(7), usd("100"));
        world.node_is_deaf = false;
        restore(&mut world, &snapshot, true);
        for _ in 0..2 {
            restart(&mut world);
            assert!(join(&mut world));
            assert_eq!(world.payout("rent", "100", Some(7)), Ok(PayoutState::Pending));
        }
        world.deposit(7, Total::ZERO);
        world.run(4.0);
        assert_eq!([world.customer_balance(), world.available(7)], ["900", "100"].map(usd));
        assert_eq!(world.views()[0].problems().count(), 0);
    }
}

#[test]
fn p7_an_unanswered_payout_to_nobody_is_given_back_on_the_operators_word() {
    fn decide(world: &mut World, state: ReviewState) -> Result<(), Refusal> {
        world.node.call(|node, cx| {
            let mut review = node.accounts.reviews.all_held().next().unwrap().clone();
            let doubt = PayoutDoubt::find(cx, review.id).unwrap();
            let (funding, mut parts) = node.split();
            funding.end_payout_doubt(cx, &mut parts, (&mut review, doubt), state)
        })
    }
    let mut world = World::new(0, "1000");
    world.credit_customer("1000");
    world.run(1.0);
    let mut snapshot = world.hub.journal.clone();
    (snapshot.is_restoring, world.node_is_deaf) = (true, true);
    world.payout("slip", "100", Some(7)).unwrap();
    world.run(1.0);
    world.node_is_deaf = false;
    restore(&mut world, &snapshot, true);
    assert!(join(&mut world));
    assert_eq!([world.customer_balance(), world.views()[0].to_repeat], ["900", "100"].map(usd));
    assert_eq!(world.views()[0].notices, 0);
    world.hub.journal.is_restoring = false;
    world.run(8.0);
    restart(&mut world);
    assert!(join(&mut world));
    assert_eq!((world.customer_balance(), world.views()[0].notices), (usd("900"), 1));
    assert!(decide(&mut world, ReviewState::Released).is_err());
    decide(&mut world, ReviewState::Returned).unwrap();
    world.run(4.0);
    assert_eq!((world.customer_balance(), world.views()[0].problems().count()), (usd("1000"), 0));
}
