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

fn ask(mesh: &mut Mesh, from: usize, via: &[usize], number: u64) {
    let message =
        Message::Ask { id: number, via: via.iter().copied().map(id).collect(), lasting_ms: u32::MAX };
    mesh.deliver(from, via[0], &encode(&message));
    mesh.settle_down();
}

#[test]
fn an_extension_is_signed_relayed_and_ignored() {
    let mut mesh = chain();
    mesh.nodes[5].is_puppet = true;
    let extended = mesh.snapshot(0, 1).seal_extended(&key(0), b"from a later version");
    let mut altered = extended.clone();
    *altered.iter_mut().nth_back(64).unwrap() ^= 1;
    for (bytes, quote) in [(altered, Err(QuoteError::Missing)), (extended, QUOTED)] {
        mesh.fetch(3, &[2, 5, 0]);
        mesh.answer(5, 2, &bytes);
        assert_eq!(mesh.quote(3, 0), quote);
    }
}

#[test]
fn a_false_left_ms_does_not_block_honest_copies() {
    let mut mesh = chain();
    mesh.nodes[5].is_puppet = true;
    ask(&mut mesh, 5, &[0], 1);
    let answer = mesh.nodes[5].heard.pop().unwrap();
    let genuine = Message::read(&answer).unwrap().unwrap().parcel().unwrap();
    ask(&mut mesh, 4, &[2, 5, 0], 2);
    mesh.answer_with(5, 2, Parcel { left_ms: 5, ..genuine });
    mesh.run(10);
    mesh.fetch(3, &[2, 1, 0]);
    mesh.run(2000);
    assert_eq!((mesh.quote(2, 0), mesh.quote(3, 0)), (QUOTED, QUOTED));
}

#[test]
fn a_false_left_ms_does_not_end_a_live_price() {
    let mut mesh = chain();
    mesh.nodes[5].is_puppet = true;
    mesh.fetch(2, &[1, 0]);
    mesh.run(100);
    ask(&mut mesh, 4, &[2, 5, 0], 1);
    let newer = mesh.snapshot(0, 1).seal(&key(0));
    mesh.answer_with(5, 2, Parcel { left_ms: 5, bytes: &newer });
    assert_eq!(mesh.view(2).counters.accepted, 2);
    mesh.run(2000);
    assert_eq!(mesh.quote(2, 0), QUOTED);
}

#[test]
fn an_ask_that_loops_is_refused_and_not_passed_on() {
    let mut mesh = chain();
    mesh.nodes[4].is_puppet = true;
    for (number, via) in (0..).zip([&[2, 1, 2, 1, 2, 1, 0][..], &[2, 1, 5, 1, 0], &[2, 4, 0]]) {
        ask(&mut mesh, 4, via, number);
        let answer = mesh.nodes[4].heard.pop().unwrap();
        assert!(matches!(Message::read(&answer), Ok(Some(Message::Answer { parcel: None, .. }))), "{via:?}");
    }
    assert_eq!(mesh.view(2).counters.asks_sent, 0);
}

#[test]
fn relayed_asks_leave_room_for_other_peers_and_for_a_nodes_own() {
    let mut mesh = Mesh::new(9, [(0, 1), (1, 2), (2, 3), (2, 4), (2, 5), (2, 6), (1, 7)]);
    [0, 7].into_iter().for_each(|maker| mesh.make(maker, settings(), Some("2")));
    mesh.run(5010);
    let flood = |mesh: &mut Mesh, from| (0..500).for_each(|number| ask(mesh, from, &[2, 1, 8], number));
    flood(&mut mesh, 4);
    mesh.fetch(3, &[2, 1, 0]);
    assert_eq!(mesh.quote(3, 0), QUOTED);
    [5, 6].into_iter().for_each(|from| flood(&mut mesh, from));
    mesh.fetch(2, &[1, 7]);
    assert_eq!(mesh.quote(2, 7), QUOTED);
}
