//! Lines that a node reads a second time, because it has accepted the loss of the books that read them first.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_journal::memory::MemoryJournal;
use tallow_ledger::{Movement, Order, PAGE, making_good};
use tallow_money::{Signed, Total};
use tallow_wire::WallTime;

use super::lost_lines::{restart, to_make_good};
use super::restores::{join, restore};
use super::world::*;
use crate::settings::Account;
use crate::store::Side;
use crate::types::history::{Payout, PayoutState};
use crate::types::request::Refusal;

fn transfer(world: &mut World, amount: &str, memo: &str, is_traced: bool) {
    let (to, asset, amount, memo) = (key(NODE), method().asset(), usd(amount), memo.parse().unwrap());
    let traced = Movement::TracedTransfer { to, asset, amount, memo };
    world.make(
        WALLET,
        if is_traced { traced } else { Movement::Transfer { to, asset, amount, memo: Some(memo) } },
    );
}

fn old_disk(world: &mut World) -> MemoryJournal {
    world.node.journal.commit();
    world.node.journal.clone()
}

/// The node is not connected afterwards.
fn go_back(world: &mut World, disk: MemoryJournal) {
    world.disconnect();
    world.node.journal = disk;
    world.node.journal.has_accepted_loss = true;
    world.crash_node();
}

#[test]
fn p7_a_deposit_that_the_lost_books_sent_back_is_never_in_a_balance() {
    for (is_traced, steps) in [true, false].into_iter().flat_map(|it| (4..20).map(move |steps| (it, steps))) {
        let mut world = World::new(0, "100");
        let disk = old_disk(&mut world);
        world.node.machine.customers.remove(&customer());
        world.disconnect();
        transfer(&mut world, "60", "customer", is_traced);
        (0..PAGE).for_each(|_| world.deposit(NODE, usd("1")));
        world.connect();
        world.run(3.0);
        assert_eq!(world.available(WALLET), usd("10000"));
        go_back(&mut world, disk);
        for steps in [steps, 300] {
            world.connect();
            for _ in 0..steps {
                world.run(0.01);
                assert_eq!(world.customer_balance(), Total::ZERO);
            }
            world.node.journal.commit();
            world.crash_node();
            world.node.journal.has_accepted_loss = false;
        }
        world.connect();
        transfer(&mut world, "7", "customer", is_traced);
        world.run(1.0);
        let money = [world.customer_balance(), world.available(WALLET), world.own_money()];
        assert_eq!(money, ["7", "9993", "1124"].map(usd));
    }
}

#[test]
fn p7_refunds_that_the_lost_books_added_up_are_told_from_what_they_credited() {
    let mut world = World::new(0, "1000");
    let disk = old_disk(&mut world);
    world.node.machine.customers.insert("late".parse().unwrap(), Account::new(method(), "token"));
    world.disconnect();
    for number in 0..100 {
        transfer(&mut world, "1", &format!("nobody{}", number.max(55)), false);
        match number {
            40 | 70 => transfer(&mut world, "2", "customer", false),
            90 => transfer(&mut world, "3", "late", false),
            _ => {}
        }
    }
    world.connect();
    world.run(3.0);
    assert_eq!(world.available(WALLET), usd("9993"));
    assert!(world.statement(NODE).len() < 130, "refunds were added up");
    go_back(&mut world, disk);
    world.connect();
    world.run(3.0);
    let held = world.node.machine.accounts.reviews.page(None, 10);
    assert_eq!(Vec::from_iter(held.iter().map(|it| (it.account.as_str(), it.amount))), [("late", usd("3"))]);
    let money = [world.customer_balance(), world.available(WALLET), world.own_money()];
    assert_eq!(money, ["4", "9993", "1000"].map(usd));
}

#[test]
fn p7_old_books_credit_just_what_the_lost_ones_did_whatever_those_sent_back() {
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new(0, "1000");
        let (mut disk, saved_at) = (old_disk(&mut world), random.random_range(0..6));
        for burst in 0..8 {
            // The lost books close and open the account, which the old ones have open.
            if random.random_bool(0.5) {
                world.node.machine.customers.remove(&customer());
            } else {
                world.node.machine.customers.insert(customer(), Account::new(method(), "token"));
            }
            for _ in 0..random.random_range(1..40) {
                let memo = ["customer", "nobody", "nobody", "no-one"][random.random_range(0..4)];
                transfer(&mut world, &random.random_range(1..4).to_string(), memo, random.random_bool(0.1));
            }
            world.run(random.random_range(0.0..0.3));
            if burst == saved_at {
                disk = old_disk(&mut world);
            }
        }
        world.run(6.0);
        let money =
            |world: &World| [world.customer_balance(), world.available(WALLET), world.available(NODE)];
        let before = money(&world);
        go_back(&mut world, disk);
        world.connect();
        world.run(6.0);
        assert_eq!((money(&world), world.own_money()), (before, usd("1000")), "seed {seed}");
    }
}

fn rent() -> Payout {
    let (account, to, memo) = (customer(), Some(key(WALLET)), Some("carol".parse().unwrap()));
    let (key, amount, at, state) = ("rent".into(), usd("60"), WallTime(0), PayoutState::Pending);
    Payout { account, key, method: method(), amount, to, memo, at, state }
}

fn pay_rent(world: &mut World) -> PayoutState {
    world.ask_for(rent()).unwrap().state
}

fn send_rent_back(world: &mut World) {
    let line = world.statement(WALLET).last().unwrap().number;
    world.make(WALLET, Movement::Refund { to: key(NODE), asset: method().asset(), amount: usd("60"), line });
    world.run(1.0);
}

/// Gives the disk from before the payout.
fn with_rent_paid() -> (World, MemoryJournal) {
    let mut world = World::new(0, "100");
    world.credit_customer("100");
    let disk = old_disk(&mut world);
    pay_rent(&mut world);
    world.run(1.0);
    (world, disk)
}

#[test]
fn p7_a_payout_of_the_lost_books_ends_as_it_did_whenever_it_is_asked_for_again() {
    for (is_back, steps) in [true, false].into_iter().flat_map(|it| (0..30).map(move |steps| (it, steps))) {
        let (mut world, disk) = with_rent_paid();
        if is_back {
            send_rent_back(&mut world);
        }
        go_back(&mut world, disk);
        world.connect();
        world.run(f64::from(steps) / 100.0);
        pay_rent(&mut world);
        world.node.journal.commit();
        world.node.journal.has_accepted_loss = false;
        world.crash_node();
        world.connect();
        world.run(2.0);
        let (state, left) = (pay_rent(&mut world), usd(if is_back { "100" } else { "40" }));
        assert!(if is_back { matches!(state, PayoutState::Returned(_)) } else { state == PayoutState::Paid });
        assert_eq!([world.customer_balance(), world.available(NODE)], [left; 2], "{is_back} {steps}");
    }
}

#[test]
fn p7_a_payout_of_the_lost_books_that_comes_back_later_is_its_customers_again() {
    for is_asked_first in [true, false] {
        let (mut world, disk) = with_rent_paid();
        go_back(&mut world, disk);
        world.connect();
        world.run(1.0);
        if is_asked_first {
            assert_eq!(pay_rent(&mut world), PayoutState::Paid);
        }
        send_rent_back(&mut world);
        assert!(matches!(pay_rent(&mut world), PayoutState::Returned(_)));
        assert_eq!([world.customer_balance(), world.available(NODE)], [usd("100"); 2]);
    }
}

#[test]
fn p7_a_payout_that_both_the_books_and_the_hub_have_lost_is_paid_once() {
    for is_asked_first in [true, false] {
        let mut world = World::new(0, "100");
        world.credit_customer("100");
        let (disk, snapshot) = (old_disk(&mut world), world.hub.journal.clone());
        pay_rent(&mut world);
        world.run(1.0);
        go_back(&mut world, disk);
        world.connect();
        world.run(1.0);
        if is_asked_first {
            pay_rent(&mut world);
        }
        restore(&mut world, &snapshot, true);
        assert!(join(&mut world));
        pay_rent(&mut world);
        world.run(2.0);
        assert_eq!(pay_rent(&mut world), PayoutState::Paid);
        let money = [world.customer_balance(), world.available(NODE), world.available(WALLET)];
        assert_eq!(money, ["40", "40", "10060"].map(usd));
    }
}

/// The node accepts the loss of what `pay` does, and then the hub does. The node is not connected afterwards.
fn lost_by_both(pay: impl FnOnce(&mut World)) -> World {
    let mut world = World::new(0, "100");
    world.credit_customer("100");
    let (disk, snapshot) = (old_disk(&mut world), world.hub.journal.clone());
    pay(&mut world);
    world.run(1.0);
    go_back(&mut world, disk);
    assert!(join(&mut world));
    world.node.journal.has_accepted_loss = false;
    restore(&mut world, &snapshot, true);
    world
}

fn assert_rent_is_settled(world: &mut World) {
    assert_eq!(pay_rent(world), PayoutState::Paid);
    let money = [world.customer_balance(), world.available(NODE), world.available(WALLET), world.own_money()];
    assert_eq!((money, to_make_good(world)), (["40", "40", "10060", "0"].map(usd), Signed::ZERO));
}

#[test]
fn p7_the_retry_of_a_payout_that_both_have_lost_takes_it_off_the_list_whenever_it_comes() {
    for (restarts, steps) in [false, true].into_iter().flat_map(|it| (0..40).map(move |steps| (it, steps))) {
        let mut world = lost_by_both(|world| _ = pay_rent(world));
        // The node counts the loss only once it has read these.
        (0..PAGE).for_each(|_| world.deposit(NODE, Total::ZERO));
        world.connect();
        world.run(f64::from(steps) / 100.0);
        pay_rent(&mut world);
        if restarts {
            restart(&mut world);
            world.connect();
        }
        world.run(3.0);
        assert_rent_is_settled(&mut world);
    }
}

#[test]
fn p7_the_retry_of_a_payout_that_was_made_good_is_listed_the_other_way_round() {
    let mut world = lost_by_both(|world| _ = pay_rent(world));
    let (account, asset, amount) = (key(NODE), method().asset(), usd("60"));
    let make_good = |world: &mut World, number, movement| {
        world.order(OPERATOR, Order::Move { key: making_good([number; 16]), movement }).unwrap();
        world.run(3.0);
    };
    assert!(join(&mut world));
    make_good(&mut world, 1, Movement::Withdraw { account, asset, amount });
    pay_rent(&mut world);
    assert_eq!(to_make_good(&world), amount.into());
    make_good(&mut world, 2, Movement::Deposit { account, asset, amount });
    assert_rent_is_settled(&mut world);
}

#[test]
fn p7_a_refused_retry_of_a_payout_that_both_have_lost_leaves_it_listed() {
    let mut world = lost_by_both(|world| _ = pay_rent(world));
    assert!(join(&mut world));
    world.node.call(|node, cx| node.post(cx, Side::Customer(customer()), Side::Equity, "50"));
    assert!(matches!(world.ask_for(rent()), Err(Refusal::Insufficient { .. })));
    assert_eq!(to_make_good(&world), -usd("60"));
    world.credit_customer("50");
    pay_rent(&mut world);
    world.run(2.0);
    assert_rent_is_settled(&mut world);
}

#[test]
fn p7_a_payout_that_both_have_lost_is_paid_once_if_the_books_lose_its_retry_too() {
    for steps in 0..30 {
        let mut world = lost_by_both(|world| _ = pay_rent(world));
        assert!(join(&mut world));
        let disk = old_disk(&mut world);
        pay_rent(&mut world);
        world.run(2.0);
        go_back(&mut world, disk);
        world.connect();
        world.run(f64::from(steps) / 100.0);
        pay_rent(&mut world);
        world.run(3.0);
        assert_rent_is_settled(&mut world);
    }
}

#[test]
fn p7_a_payout_that_both_have_lost_is_ordered_again_even_as_a_withdrawal_unless_it_came_back() {
    let mut world = lost_by_both(|world| _ = world.payout("cash", "60", None));
    assert!(join(&mut world));
    let state = world.payout("cash", "60", None);
    world.run(2.0);
    assert_eq!([world.customer_balance(), world.available(NODE)], ["40", "40"].map(usd));
    assert_eq!((state, to_make_good(&world)), (Ok(PayoutState::Paid), Signed::ZERO));

    let mut world = lost_by_both(|world| {
        pay_rent(world);
        world.run(1.0);
        send_rent_back(world);
    });
    assert!(join(&mut world));
    assert!(matches!(pay_rent(&mut world), PayoutState::Returned(_)));
    world.run(2.0);
    assert_eq!([world.customer_balance(), world.available(NODE)], [usd("100"); 2]);
    assert_eq!(to_make_good(&world), Signed::ZERO);
}
