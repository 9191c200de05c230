//! Lanes with hold limits of 100 that share a capital.

use tallow_money::Total;

use super::world::*;
use crate::books::Load;
use crate::store::Party;

fn with_capital(peers: u8, capital: &str) -> World {
    let mut world = World::new(peers, "0");
    world.node.machine.funding.set_capital(method(), Some(usd(capital)));
    world.deposit(NODE, usd("100000"));
    world.run(16.0);
    world
}

/// By the hub's ledger: what the peers have or can take, beyond what they are owed.
fn exposure(world: &World, peers: u8) -> Total {
    let beyond_owed = |peer| world.hold(NODE, peer).credit().saturating_sub(world.lane(peer).counters().owed);
    (0..peers).map(beyond_owed).sum()
}

/// Offers lane `busy` a packet of 5 every 20 ms, and counts those that pass.
fn offer(world: &mut World, busy: u8, seconds: usize, willing: &[u8]) -> usize {
    let mut step = || {
        world.answer_asks(willing);
        world.run(0.02);
        world.relay(busy, "5")
    };
    (0..seconds * 50).filter(|_| step()).count()
}

#[test]
fn capital_is_split_evenly_and_then_follows_traffic() {
    let mut world = with_capital(4, "120");
    assert_eq!([0, 1, 2, 3].map(|peer| world.lane(peer).sendable()), [usd("30"); 4]);
    offer(&mut world, 0, 3, &[1, 2, 3]);
    assert_eq!(offer(&mut world, 0, 3, &[1, 2, 3]), 150);
    assert!((1..4).all(|peer| (usd("7.50")..usd("15")).contains(&world.lane(peer).sendable())));
    assert!(exposure(&world, 4) <= usd("120"));
}

#[test]
fn half_of_the_capital_stays_free_while_the_peers_cannot_release() {
    let mut world = World::new(4, "0");
    world.node.machine.funding.set_capital(method(), Some(usd("120")));
    world.deposit(NODE, usd("100000"));
    world.run(1.0);
    assert_eq!(exposure(&world, 4), usd("60"));
    offer(&mut world, 0, 1, &[]);
    assert_eq!(offer(&mut world, 0, 3, &[]), 150);
}

#[test]
fn nothing_is_asked_back_while_no_lane_needs_it() {
    let mut world = with_capital(4, "120");
    for _ in 0..60 {
        assert!(world.relay(0, "3"));
        world.run(1.0);
    }
    assert_eq!(world.node.machine.ask_release, []);
}

#[test]
fn a_bundle_that_fits_the_cap_but_not_the_target_gets_its_credit() {
    let mut world = with_capital(4, "120");
    let mut passes = || {
        world.answer_asks(&[1, 2, 3]);
        world.run(0.1);
        world.relay(0, "50")
    };
    assert!((0..10).any(|_| passes()));
}

#[test]
fn a_peer_cannot_keep_the_turn_with_bundles_that_it_never_fulfils() {
    for growth in [0, 1] {
        let mut world = with_capital(2, "60");
        let mut passes = |step: u128| {
            // The same bundle again and again, or each a cent more.
            let size = usd("45") + Total(usd("0.01").0 * step * growth);
            let load = Load::of(size.saturating_amount(), 1);
            world.change(0, |books, id| _ = books.check_send(id, Party::Lane(id), load));
            world.answer_asks(&[0, 1]);
            world.run(0.1);
            step >= 10 && world.relay(1, "45")
        };
        assert!((0..80).any(&mut passes), "{growth}");
    }
}

#[test]
fn p1_peers_that_raise_their_targets_and_capture_all_leave_the_other_lanes_their_floors() {
    let mut world = with_capital(8, "320");
    for thief in 0..3 {
        offer(&mut world, thief, 3, &[3, 4, 5, 6, 7]);
        for _ in 0..10 {
            world.captures_all(thief);
            world.relay(thief, "50");
            world.answer_asks(&[3, 4, 5, 6, 7]);
            world.run(1.0);
            assert!(exposure(&world, 8) <= usd("320"));
        }
    }
    assert!((3..8).all(|peer| world.lane(peer).sendable() >= usd("10")));
    assert!(offer(&mut world, 7, 5, &[3, 4, 5, 6]) > 100);
    let [view] = &world.views()[..] else { panic!("one method") };
    let taken: Total = (0..3).map(|thief| world.lane(thief).loss()).sum();
    assert!(taken > usd("100") && view.stranded >= taken && view.committed <= usd("320"), "{view:?}");
}

#[test]
fn p1_an_order_whose_answer_was_lost_counts_against_the_capital_after_a_crash() {
    let mut world = with_capital(2, "100");
    world.node_is_deaf = true;
    assert!(world.relay(0, "40"));
    world.run(1.0);
    world.crash_node();
    assert_eq!(
        (world.lane(0).exposure(), world.lane(0).committed()),
        (usd("10"), world.hold(NODE, 0).credit() - usd("40"))
    );
    assert!(world.lane(0).committed() >= usd("50"));
}

#[test]
fn a_lowered_capital_is_asked_back_and_a_peer_that_keeps_it_shows_as_stranded() {
    let mut world = with_capital(2, "200");
    world.node.machine.funding.set_capital(method(), Some(usd("120")));
    world.node.end_round();
    for _ in 0..120 {
        world.answer_asks(&[0]);
        world.run(0.1);
    }
    assert_eq!((exposure(&world, 2), world.lane(1).sendable()), (usd("120"), usd("100")));
}

#[test]
fn p6_a_payout_takes_back_what_lies_in_holds() {
    let mut world = World::new(1, "500");
    world.credit_customer("500");
    let mut is_paid = || {
        world.answer_asks(&[0]);
        world.run(1.0);
        world.payout("all", "500", Some(WALLET)) == Ok(crate::types::history::PayoutState::Paid)
    };
    assert!((0..10).any(|_| is_paid()));
}

#[test]
fn f1_a_lane_that_has_used_a_quarter_shares_in_money_that_cannot_fill_the_capital() {
    let mut world = World::new(2, "0");
    world.node.machine.funding.set_capital(method(), Some(usd("200")));
    world.deposit(NODE, usd("200"));
    world.run(40.0);
    world.deposit(NODE, usd("60"));
    world.run(1.0);
    assert!(!world.views()[0].short);
    assert!(world.send(1, "45") && world.send(0, "50"));
    world.run(1.0);
    let got = [0, 1].map(|peer| world.hold(NODE, peer).funded - usd("100"));
    assert!(got.iter().all(|got| *got >= usd("25")), "{got:?}");
}
