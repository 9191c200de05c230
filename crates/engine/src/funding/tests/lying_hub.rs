//! Whatever a hub's statement says, the postings agree with the node's other counts. The world asserts that in each round.

use std::cell::RefCell;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_ledger::{Line, Movement, Trace, making_good};
use tallow_money::{Name, Total};
use tallow_wire::WallTime;

use super::restores::restore;
use super::world::*;
use crate::types::history::{Payout, PayoutState, own_account};

const PAYOUTS: u8 = 8;

thread_local!(static DICE: RefCell<ChaCha8Rng> = RefCell::new(ChaCha8Rng::seed_from_u64(0)));

fn one_of<T: Clone>(choices: &[T]) -> T {
    DICE.with_borrow_mut(|dice| choices.choose(dice).unwrap().clone())
}

fn roll(sides: u8) -> u8 {
    DICE.with_borrow_mut(|dice| dice.random_range(0..sides))
}

fn any_memo() -> Option<Name> {
    one_of(&[None, Some(customer()), Some(own_account()), "nobody".parse().ok()])
}

/// All have one amount, so that a forged line often fits one. The first is a withdrawal.
fn payout(number: u8) -> Payout {
    let (key, to, memo) =
        (number.to_string(), (number > 0).then(|| key(WALLET)), (number > 0).then(customer));
    let (at, state) = (WallTime(0), PayoutState::Pending);
    Payout { account: customer(), key, method: method(), amount: usd("10"), to, memo, at, state }
}

fn forge(line: &mut Line) {
    let (party, known) = (one_of(&[None, Some(NODE), Some(WALLET), Some(OPERATOR)]), payout(roll(PAYOUTS)));
    match roll(12) {
        0 => line.key = one_of(&[known.entry_key(), making_good(line.key)]),
        1 => line.key = Payout::refund_key(method().hub(), 0, roll(20).into()),
        2 => (line.memo, line.trace) = (None, Some(Trace::Returns(known.entry_key()))),
        3 => (line.posting.from, line.posting.to) = (line.posting.to, line.posting.from),
        4 => line.posting.from = party.map(key),
        5 => line.posting.to = party.map(key),
        6 => line.posting.amount = one_of(&[Total::ZERO, Total(1), Total::MAX]),
        7 => line.memo = any_memo(),
        _ => {}
    }
}

#[test]
fn no_forged_line_unbalances_the_books() {
    for seed in 0..300 {
        DICE.set(ChaCha8Rng::seed_from_u64(seed));
        // With no money, payouts stay pending while the hub says that they came back.
        let mut world = World::new(1, one_of(&["100", "1000"]));
        let (mut hubs, mut nodes) = (world.hub.journal.clone(), world.node.journal.clone());
        world.credit_customer("500");
        world.forge = forge;
        for _ in 0..40 {
            match roll(16) {
                0..4 => _ = world.ask_for(payout(roll(PAYOUTS))),
                4..10 => {
                    let (to, asset) = (key(NODE), method().asset());
                    let transfer = Movement::Transfer { to, asset, amount: usd("10"), memo: any_memo() };
                    world
                        .order(
                            WALLET,
                            tallow_ledger::Order::Move {
                                key: [(); 16].map(|()| roll(255)),
                                movement: transfer,
                            },
                        )
                        .ok();
                }
                10 => world.node.call(|node, cx| {
                    node.accounts.policies.amend(cx, customer(), |it| it.screened = !it.screened)
                }),
                11 => (hubs, nodes) = (world.hub.journal.clone(), world.node.journal.clone()),
                12 => {
                    restore(&mut world, &hubs, true);
                    world.connect();
                }
                turn @ (13 | 14) => {
                    if turn == 13 {
                        world.disconnect();
                        world.node.journal = nodes.clone();
                        world.node.journal.has_accepted_loss = true;
                    }
                    world.crash_node();
                    world.node.journal.has_accepted_loss = false;
                    world.connect();
                }
                _ => world.run(3.0),
            }
            world.run(one_of(&[0.01, 0.1, 0.3]));
        }
        // A start counts everything again.
        world.crash_node();
        assert!(world.node.machine.accounts.sums().contains_key(&method()), "seed {seed}");
    }
}
