//! Subscriptions, fetches along a route, and refreshes.

use tallow_engine::prices::*;
use tallow_money::Amount;
use tallow_wire::{NodeId, encode};

use crate::mesh::*;

const QUOTED: Result<Amount, QuoteError> = Ok(Amount::whole(200));

/// Maker 0 reaches senders 3 and 4 through relays 1 and 2, or through relay 5.
fn chain() -> Mesh {
    let mut mesh = Mesh::new(6, [(0, 1), (1, 2), (2, 3), (2, 4), (0, 5), (5, 2)]);
    mesh.make(0, settings(), Some("2"));
    mesh.run(5010);
    mesh
}

fn failed() -> PriceEvent {
    PriceEvent::Failed { maker: id(0) }
}

#[test]
fn nothing_floods_and_the_first_node_with_a_copy_answers() {
    let mut mesh = chain();
    assert!(mesh.nodes.iter().all(|node| node.heard.is_empty()));
    assert_eq!(mesh.quote(3, 0), Err(QuoteError::Missing));
    mesh.fetch(3, &[2, 1, 0]);
    mesh.fetch(4, &[2, 1, 0]);
    assert_eq!((mesh.quote(3, 0), mesh.quote(4, 0)), (QUOTED, QUOTED));
    assert_eq!(mesh.nodes[4].wiring.events.last(), Some(&PriceEvent::Arrived { maker: id(0) }));

    mesh.run(10_000);
    assert_eq!(mesh.nodes[0].heard.len(), 1, "one use leads to no refresh");
    assert!(mesh.nodes[1..].iter().all(|node| node.prices.deadline().is_none()));
}

#[test]
fn a_busy_sender_never_waits_and_asks_less_than_once_a_second() {
    let mut mesh = chain();
    mesh.fetch(3, &[2, 1, 0]);
    for _ in 0..3000 {
        assert_eq!(mesh.quote(3, 0), QUOTED);
        mesh.run(10);
    }
    assert!(mesh.view(3).counters.asks_sent <= 16, "{:?}", mesh.view(3).counters);
}

#[test]
fn a_route_that_swallows_an_ask_fails_in_a_second_and_holds_up_no_other() {
    let mut mesh = chain();
    mesh.nodes[5].is_puppet = true;
    mesh.fetch(3, &[2, 5, 0]);
    mesh.run(1010);
    assert_eq!(mesh.nodes[3].wiring.events, [failed()]);

    mesh.fetch(3, &[2, 5, 0]);
    mesh.fetch(4, &[2, 1, 0]);
    assert_eq!(mesh.quote(4, 0), QUOTED);
}

#[test]
fn a_forged_answer_stops_at_the_first_honest_node() {
    let mut mesh = chain();
    mesh.nodes[5].is_puppet = true;
    mesh.fetch(3, &[2, 5, 0]);
    mesh.answer(5, 2, &mesh.snapshot(0, u64::MAX).seal(&key(5)));
    assert_eq!(mesh.view(2).counters.rejected, [(Rejection::Forged, 1)].into());
    assert_eq!(mesh.view(3).counters.rejected, [].into());
    assert_eq!(mesh.nodes[3].wiring.events, [failed()]);
}

#[test]
fn a_fetch_fails_at_once_when_the_link_is_lost_or_the_maker_has_no_price() {
    let mut mesh = chain();
    mesh.nodes[5].is_puppet = true;
    mesh.fetch(2, &[5, 0]);
    mesh.nodes[2].prices.link_down(id(5));
    mesh.settle_down();
    assert_eq!(mesh.nodes[2].wiring.events, [failed()]);

    mesh.nodes[0].feed = None;
    mesh.run(3000);
    mesh.fetch(3, &[2, 1, 0]);
    assert_eq!(mesh.nodes[3].wiring.events, [failed()]);
}

#[test]
fn a_fetch_just_after_a_restart_waits_for_the_next_snapshot() {
    let mut mesh = chain();
    mesh.fetch(4, &[2, 1, 0]);
    mesh.run(100);
    mesh.restart(3);
    mesh.fetch(3, &[2, 1, 0]);
    mesh.run(1100);
    assert_eq!(mesh.quote(3, 0), QUOTED);
    assert!(!mesh.nodes[3].wiring.events.contains(&failed()));
}

#[test]
fn a_slow_clock_does_not_lengthen_a_snapshots_life() {
    let mut mesh = chain();
    mesh.nodes[0].feed = None;
    mesh.nodes[3].skew_ms = -1000;
    mesh.run(2000);
    mesh.fetch(3, &[2, 1, 0]);
    assert_eq!(mesh.quote(3, 0), QUOTED);
    mesh.run(990);
    assert_eq!(mesh.quote(3, 0), Err(QuoteError::Missing));
}

#[test]
fn a_peer_gets_only_its_share_of_answers() {
    let mut mesh = chain();
    mesh.nodes[5].is_puppet = true;
    let via: Vec<NodeId> = vec![id(0)];
    for id in 0..2000 {
        mesh.deliver(5, 0, &encode(&Message::Ask { id, via: via.clone(), lasting_ms: 0 }));
    }
    mesh.fetch(1, &[0]);
    assert_eq!(mesh.nodes[5].heard.len(), 500);
    assert_eq!(mesh.quote(1, 0), QUOTED);
}

#[test]
fn two_hundred_subscribers_get_every_snapshot_for_one_signature_each_second() {
    let mut mesh = Mesh::new(201, (1..=200).map(|subscriber| (0, subscriber)));
    mesh.make(0, settings(), Some("2"));
    mesh.nodes[1..].iter_mut().for_each(|node| node.prices.subscribe([id(0)]));
    mesh.run(3000);
    mesh.restart(0);
    mesh.run(2000);
    assert_eq!(mesh.view(0).counters.published, 2);
    assert!(mesh.nodes[1..].iter().all(|node| node.prices.counters().accepted == 5));
}
