//! Deposits that a node reads a second time, because it has accepted the loss of the books that read them first.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_journal::memory::MemoryJournal;
use tallow_ledger::{Movement, PAGE};
use tallow_money::Total;

use super::world::*;
use crate::settings::Account;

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
