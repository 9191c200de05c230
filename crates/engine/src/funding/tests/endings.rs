//! What the node's money covers is done in the end, though nothing else happens.

use tallow_money::Total;

use super::world::*;
use crate::types::history::PayoutState;

#[test]
fn p6_a_payout_that_does_not_divide_among_the_lanes_is_paid() {
    for (peers, amount) in [(3, "100"), (7, "0.01"), (5, "499.99"), (6, "123.47")] {
        let mut world = World::new(peers, &(100 * u32::from(peers)).to_string());
        world.credit_customer(amount);
        world.payout("rent", amount, None).unwrap();
        world.run_with(3, &Vec::from_iter(0..peers));
        assert_eq!(world.payout("rent", amount, None), Ok(PayoutState::Paid), "{amount} from {peers}");
    }
}

#[test]
fn a_payment_gets_the_last_cent_of_its_credit() {
    for has_capital in [true, false] {
        let mut world = World::new(4, "0");
        world.node.machine.funding.set_capital(method(), has_capital.then(|| usd("60")));
        world.deposit(NODE, usd(if has_capital { "1000" } else { "60" }));
        world.run(16.0);
        assert!(world.send(0, "0.005"));
        let mut passes = || {
            world.run_with(1, &[1, 2, 3]);
            world.send(0, "49.99")
        };
        assert!((0..5).any(|_| passes()), "{has_capital}");
    }
}

#[test]
fn p6_a_payout_is_paid_once_the_peer_that_has_its_money_is_back() {
    let mut world = World::new(1, "100");
    world.credit_customer("60");
    world.set_connected(0, false);
    world.payout("rent", "60", None).unwrap();
    world.run_with(30, &[]);
    assert_eq!(world.sheet().unbacked, Some(usd("20")));
    world.set_connected(0, true);
    world.run_with(6, &[0]);
    assert_eq!(world.payout("rent", "60", None), Ok(PayoutState::Paid));
}

#[test]
fn f1_a_payout_that_the_node_cannot_pay_keeps_no_money_from_the_lanes() {
    let mut world = World::new(1, "1000");
    world.credit_customer("5000");
    world.payout("cash", "5000", None).unwrap();
    for _ in 0..20 {
        world.run(1.0);
        assert!(world.send(0, "50"));
    }
}

#[test]
fn a_top_up_that_the_hub_refused_takes_none_of_the_capital() {
    const WITHOUT_ACCOUNT: u8 = 9;
    let mut world = World::new(0, "1000");
    world.node.machine.funding.set_capital(method(), Some(usd("100")));
    world.add_lane(WITHOUT_ACCOUNT);
    world.run(30.0);
    world.change(WITHOUT_ACCOUNT, |books, id| books.set_limits(id, None));
    world.add_lane(WALLET);
    world.run(30.0);
    assert!(world.lane(WITHOUT_ACCOUNT).is_blank());
    assert_eq!((world.lane(WALLET).sendable(), world.views()[0].stranded), (usd("100"), Total::ZERO));
}

#[test]
fn a_node_that_has_ordered_nothing_does_not_know_its_peers_holds_without_the_hub() {
    let mut world = World::new(0, "0");
    world.crash_node();
    assert!(!world.node.machine.funding.knows_all_holds(method().hub()));
    world.connect();
    world.run(1.0);
    assert!(world.node.machine.funding.knows_all_holds(method().hub()));
}
