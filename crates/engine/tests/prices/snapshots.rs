//! Nodes reject expired snapshots, snapshots with a lower sequence number, and every other kind of bad one.

use std::time::Duration;

use proptest::prelude::*;
use tallow_engine::prices::*;
use tallow_money::{Amount, Ppm};
use tallow_wire::{WallTime, encode};

use crate::mesh::*;

const MAKER: usize = 0;
const READER: usize = 1;
const LIAR: usize = 2;

/// The test speaks for the maker and the liar. The reader has been up for a while.
fn subscribed() -> Mesh {
    let mut mesh = Mesh::new(3, [(MAKER, READER), (LIAR, READER)]);
    (mesh.nodes[MAKER].is_puppet, mesh.nodes[LIAR].is_puppet) = (true, true);
    mesh.nodes[READER].prices.subscribe([id(MAKER)]);
    mesh.run(5000);
    mesh
}

fn sealed(mesh: &Mesh, nth: u64) -> Vec<u8> {
    mesh.snapshot(MAKER, nth).seal(&key(MAKER))
}

fn issue(mesh: &mut Mesh, nth: u64) -> Result<(), Rejection> {
    mesh.push(MAKER, READER, &sealed(mesh, nth))
}

/// Dated now, whatever its number.
fn issue_numbered(mesh: &mut Mesh, sequence: u64) -> Result<(), Rejection> {
    let mut snapshot = mesh.snapshot(MAKER, 0);
    snapshot.head.sequence = sequence;
    mesh.push(MAKER, READER, &snapshot.seal(&key(MAKER)))
}

#[test]
fn an_expired_snapshot_is_neither_accepted_nor_used() {
    let mut mesh = subscribed();
    let late = sealed(&mesh, 2);
    assert_eq!(issue(&mut mesh, 1), Ok(()));
    assert_eq!(mesh.quote(READER, MAKER), Ok(Amount::whole(200)));
    mesh.run(3000);
    assert_eq!(mesh.push(MAKER, READER, &late), Err(Rejection::Expired));
    mesh.nodes[READER].skew_ms = -3000;
    assert_eq!(mesh.quote(READER, MAKER), Err(QuoteError::Missing), "even when the clock is set back");
}

#[test]
fn a_lower_sequence_is_rejected_and_the_earlier_twin_stays() {
    let mut mesh = subscribed();
    assert_eq!(issue(&mut mesh, 5), Ok(()));
    assert_eq!(issue(&mut mesh, 5), Err(Rejection::Duplicate));
    assert_eq!(issue(&mut mesh, 4), Err(Rejection::Superseded));
    let mut twin = mesh.snapshot(MAKER, 5);
    twin.board.ladders[0].mid = Some(Price::ONE);
    assert_eq!(mesh.push(MAKER, READER, &twin.seal(&key(MAKER))), Err(Rejection::Twin));
    assert_eq!(mesh.quote(READER, MAKER), Ok(Amount::whole(200)));
}

#[test]
fn a_maker_that_signs_the_last_number_shuts_out_only_itself() {
    let mut mesh = subscribed();
    mesh.nodes[READER].prices.subscribe([id(MAKER), id(LIAR)]);
    let mut last = mesh.snapshot(LIAR, 0);
    last.head.sequence = u64::MAX;
    assert_eq!(mesh.push(LIAR, READER, &last.seal(&key(LIAR))), Ok(()));
    mesh.run(60_000);
    let next = mesh.snapshot(LIAR, 1).seal(&key(LIAR));
    assert_eq!(mesh.push(LIAR, READER, &next), Err(Rejection::Superseded));
    assert_eq!(issue(&mut mesh, 1), Ok(()));
}

#[test]
fn only_a_good_snapshot_raises_the_sequence() {
    let mut mesh = subscribed();
    let year = Duration::from_secs(365 * 86_400);
    let [forged, mut ahead, mut endless, mut unsound] = [(); 4].map(|()| mesh.snapshot(MAKER, u64::MAX));
    (ahead.head.issued, ahead.head.expires) = (ahead.head.issued + year, ahead.head.expires + year);
    endless.head.expires = WallTime(u64::MAX);
    unsound.board.shape.spread = Ppm(u32::MAX);
    for (bytes, why) in [
        (forged.seal(&key(LIAR)), Rejection::Forged),
        (ahead.seal(&key(MAKER)), Rejection::FutureDated),
        (endless.seal(&key(MAKER)), Rejection::TooLong),
        (unsound.seal(&key(MAKER)), Rejection::Malformed),
        (mesh.snapshot(LIAR, u64::MAX).seal(&key(LIAR)), Rejection::Unsolicited),
    ] {
        assert_eq!(mesh.push(MAKER, READER, &bytes), Err(why));
    }
    assert_eq!(issue(&mut mesh, 1), Ok(()));
}

#[test]
fn a_restart_does_not_reopen_the_door_to_older_snapshots() {
    for record_survives in [true, false] {
        let mut mesh = subscribed();
        let older = sealed(&mesh, 1);
        mesh.run(1000);
        assert_eq!(issue(&mut mesh, 2), Ok(()));
        if record_survives {
            mesh.checkpoint(READER);
        } else {
            mesh.nodes[READER].wiring.lose_all();
        }
        mesh.restart(READER);
        mesh.nodes[READER].prices.subscribe([id(MAKER)]);
        let why = if record_survives { Rejection::Superseded } else { Rejection::BeforeMemory };
        assert_eq!(mesh.push(MAKER, READER, &older), Err(why));
        assert_eq!(issue(&mut mesh, 3), Ok(()));
    }
}

#[test]
fn after_a_crash_a_newer_date_does_not_pass_a_lower_sequence() {
    for lead_ms in [0, 400, 60_000] {
        let mut mesh = subscribed();
        let used = first_number(mesh.now(MAKER).wall + Duration::from_millis(lead_ms)) + 2;
        assert_eq!(issue_numbered(&mut mesh, used), Ok(()));
        assert!(mesh.quote(READER, MAKER).is_ok());
        mesh.run(10);
        mesh.restart(READER);
        mesh.nodes[READER].prices.subscribe([id(MAKER)]);
        mesh.run(10);
        assert_eq!(issue_numbered(&mut mesh, used - 1), Err(Rejection::Superseded));
    }
}

#[test]
fn every_sequence_waits_for_the_disk() {
    for skew_ms in [0, 200] {
        let mut mesh = Mesh::new(2, [(MAKER, READER)]);
        (mesh.nodes[MAKER].skew_ms, mesh.nodes[READER].wiring.disk_is_stuck) = (skew_ms, true);
        mesh.make(MAKER, settings(), Some("2"));
        mesh.run(5010);
        mesh.fetch(READER, &[MAKER]);
        assert!(mesh.quote(READER, MAKER).is_err());
        assert!(mesh.nodes[READER].wiring.events.is_empty());

        mesh.nodes[READER].wiring.sync();
        mesh.poll(READER);
        mesh.settle_down();
        assert_eq!(mesh.quote(READER, MAKER), Ok(Amount::whole(200)));
        assert_eq!(mesh.nodes[READER].wiring.events, [PriceEvent::Arrived { maker: id(MAKER) }]);
    }
}

#[test]
fn a_clock_that_is_set_back_across_a_crash_passes_no_lower_sequence() {
    let mut mesh = subscribed();
    let older = sealed(&mesh, 1);
    mesh.run(100);
    assert_eq!(issue(&mut mesh, 2), Ok(()));
    mesh.nodes[READER].skew_ms = -400;
    mesh.restart(READER);
    mesh.nodes[READER].prices.subscribe([id(MAKER)]);
    assert_eq!(mesh.push(MAKER, READER, &older), Err(Rejection::Superseded));
}

#[test]
fn a_stuck_disk_neither_gathers_snapshots_nor_lets_them_be_used() {
    let mut mesh = subscribed();
    mesh.nodes[READER].wiring.disk_is_stuck = true;
    let ahead = u64::MAX / 2;
    let taken = (0..300).filter(|nth| issue_numbered(&mut mesh, ahead + nth).is_ok()).count();
    assert_eq!(taken, 256);
    mesh.run(1010);
    assert_eq!(mesh.quote(READER, MAKER), Err(QuoteError::Missing));
    assert_eq!(issue_numbered(&mut mesh, ahead + 300), Ok(()));
}

#[test]
fn a_slow_commit_lets_no_older_snapshot_back() {
    let mut mesh = subscribed();
    let older = sealed(&mesh, 1);
    mesh.deliver(MAKER, READER, &encode(&Message::Push(Parcel { bytes: &older, left_ms: 50 })));
    mesh.run(100);
    mesh.nodes[READER].wiring.disk_is_stuck = true;
    assert_eq!(issue(&mut mesh, 2), Ok(()));
    for _while_it_is_awaited_and_after in 0..2 {
        assert_eq!(mesh.push(MAKER, READER, &older), Err(Rejection::Superseded));
        assert_eq!(mesh.quote(READER, MAKER), Err(QuoteError::Missing));
        mesh.run(1010);
    }
    mesh.nodes[READER].wiring.sync();
    mesh.poll(READER);
    mesh.settle_down();
    assert!(mesh.quote(READER, MAKER).is_ok());
}

#[test]
fn a_makers_sequence_rises_through_any_restart() {
    let mut mesh = Mesh::lone(settings(), "2");
    let mut last = mesh.view(0).snapshots[0].sequence;
    for (loses_disk, skew_ms) in [(false, 0), (true, 0), (false, -3_600_000), (false, -7_200_000)] {
        if loses_disk {
            mesh.nodes[0].wiring.lose_all();
        }
        mesh.nodes[0].skew_ms = skew_ms;
        mesh.restart(0);
        mesh.run(1000);
        let sequence = mesh.view(0).snapshots[0].sequence;
        assert!(sequence > last, "{sequence} follows {last}");
        last = sequence;
    }
}

#[test]
fn nothing_is_signed_until_its_sequence_is_reserved_on_disk() {
    let mut mesh = Mesh::new(1, []);
    mesh.nodes[0].wiring.disk_is_stuck = true;
    mesh.make(0, settings(), Some("2"));
    mesh.run(2500);
    assert_eq!(mesh.view(0).counters.published, 0);
    mesh.nodes[0].wiring.sync();
    mesh.poll(0);
    mesh.settle_down();
    assert_eq!(mesh.view(0).counters.published, 1);
}

#[test]
fn a_flood_of_forgeries_is_charged_to_its_link_and_the_real_snapshot_applies() {
    let mut mesh = subscribed();
    mesh.nodes[READER].prices.subscribe([id(MAKER), id(LIAR)]);
    let in_makers_name = mesh.snapshot(MAKER, u64::MAX).seal(&key(LIAR));
    let in_own_name = mesh.snapshot(LIAR, u64::MAX).seal(&key(MAKER));
    for _ in 0..5000 {
        assert_eq!(mesh.push(LIAR, READER, &in_makers_name), Err(Rejection::Unsolicited));
        assert!(mesh.push(LIAR, READER, &in_own_name).is_err());
    }
    assert_eq!(
        mesh.view(READER).counters.rejected[&Rejection::Forged],
        20,
        "the rest met no signature check"
    );
    assert_eq!(
        mesh.nodes[READER].prices.checkpoint().filter(|r| matches!(r, Record::Seen { .. })).count(),
        0
    );
    assert_eq!(issue(&mut mesh, 1), Ok(()));
}

#[test]
fn invented_makers_neither_grow_the_cache_nor_push_out_one_in_use() {
    let mut mesh = subscribed();
    assert_eq!(issue(&mut mesh, 5), Ok(()));
    let lower = mesh.snapshot(MAKER, 4).head.sequence;
    for invented in 1000..2500 {
        let via = vec![id(READER), id(LIAR), id(invented)];
        mesh.deliver(MAKER, READER, &encode(&Message::Ask { id: invented as u64, via, lasting_ms: 0 }));
        mesh.settle_down();
        let mut snapshot = mesh.snapshot(LIAR, 1);
        snapshot.head.maker = key(invented).public();
        mesh.answer(LIAR, READER, &snapshot.seal(&key(invented)));
        mesh.run(10);
    }
    let view = mesh.view(READER);
    assert_eq!((view.counters.accepted, view.snapshots.len()), (1501, 1024));
    assert_eq!(issue_numbered(&mut mesh, lower), Err(Rejection::Superseded));
}

#[test]
fn a_maker_that_is_pushed_out_of_the_cache_keeps_its_number_also_across_a_restart() {
    for restarts in [false, true] {
        let mut mesh = subscribed();
        let relay = |mesh: &mut Mesh, maker: usize, nth: u64| {
            let via = vec![id(READER), id(LIAR), id(maker)];
            mesh.deliver(MAKER, READER, &encode(&Message::Ask { id: maker as u64, via, lasting_ms: 0 }));
            mesh.settle_down();
            let mut snapshot = mesh.snapshot(LIAR, 1);
            (snapshot.head.maker, snapshot.head.sequence) = (key(maker).public(), u64::MAX / 2 + nth);
            mesh.answer(LIAR, READER, &snapshot.seal(&key(maker)));
            mesh.run(10);
        };
        (1000..2100).for_each(|maker| relay(&mut mesh, maker, 2));
        if restarts {
            mesh.checkpoint(READER);
            mesh.restart(READER);
        }
        mesh.run(3000);
        (1000..2100).for_each(|maker| relay(&mut mesh, maker, 1));
        let counters = mesh.view(READER).counters;
        assert_eq!(counters.accepted, if restarts { 0 } else { 1100 });
        assert!(counters.rejected[&Rejection::Superseded] > 1024);
    }
}

#[test]
fn a_relays_copy_from_before_a_restart_does_not_stand_in_for_the_maker() {
    let mut mesh = Mesh::new(3, [(MAKER, LIAR), (LIAR, READER)]);
    mesh.make(MAKER, MakerSettings { valid_ms: 30_000, ..settings() }, Some("2"));
    mesh.run(5010);
    mesh.fetch(READER, &[LIAR, MAKER]);
    mesh.checkpoint(READER);
    mesh.restart(READER);
    mesh.run(5000);
    mesh.fetch(READER, &[LIAR, MAKER]);
    mesh.run(300);
    assert_eq!(mesh.quote(READER, MAKER), Ok(Amount::whole(200)));
}

#[test]
fn a_maker_whose_machine_was_suspended_does_not_convert_at_its_old_price() {
    let mut mesh = Mesh::lone(settings(), "2");
    mesh.nodes[0].skew_ms = 3_600_000;
    assert_eq!(mesh.convert(0, eur(), usd(), Amount::whole(1)), Err(Refusal::Stale));
}

#[test]
fn a_newer_peers_kinds_of_message_and_added_fields_are_ignored() {
    let mut mesh = subscribed();
    mesh.deliver(MAKER, READER, &[99, 1, 2, 3]);
    let push = encode(&Message::Push(Parcel { left_ms: 3000, bytes: &sealed(&mesh, 1) }));
    mesh.deliver(MAKER, READER, &[push, vec![7; 9]].concat());
    mesh.settle_down();
    assert_eq!(mesh.quote(READER, MAKER), Ok(Amount::whole(200)));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn no_damaged_message_panics_or_changes_a_price(
        damage in prop::collection::vec(any::<(prop::sample::Index, u8, bool)>(), 40),
        noise in prop::collection::vec(any::<u8>(), 0..80),
    ) {
        let mut mesh = subscribed();
        let (now, bytes) = (mesh.now(READER), sealed(&mesh, 1));
        let push = encode(&Message::Push(Parcel { left_ms: 3000, bytes: &bytes }));
        let ask = encode(&Message::Ask { id: 1, via: vec![id(READER), id(LIAR), id(9)], lasting_ms: 500 });
        for (place, byte, cut) in damage {
            for mut message in [push.clone(), ask.clone(), [&[byte % 4], &noise[..]].concat()] {
                let place = place.index(message.len());
                if cut { message.truncate(place) } else { message[place] = byte }
                mesh.nodes[READER].prices.receive(now, id(MAKER), &message).ok();
            }
        }
        mesh.run(1100);
        prop_assert!([Ok(Amount::whole(200)), Err(QuoteError::Missing)].contains(&mesh.quote(READER, MAKER)));
    }

    #[test]
    fn no_signed_board_panics_a_quote_or_a_view(
        numbers in [extreme(), extreme(), extreme(), extreme(), extreme()],
        (spread, step) in (0..250_000u32, 0..83_000u32),
    ) {
        let [from, to, rung, depth, amount] = numbers;
        let mut mesh = subscribed();
        let mut snapshot = mesh.snapshot(MAKER, 1);
        snapshot.board.shape = Shape { spread: Ppm(spread), step: Ppm(step), rung: Amount(rung) };
        for (ladder, mid) in snapshot.board.ladders.iter_mut().zip([from, to]) {
            ladder.mid = Price::from_steps(mid.into());
            ladder.room = Sides { bid: Amount(depth), ask: Amount(depth) };
        }
        prop_assert_eq!(mesh.push(MAKER, READER, &snapshot.seal(&key(MAKER))), Ok(()));
        prop_assert_eq!(mesh.view(READER).snapshots.len(), 1);
        if let Ok(given) = snapshot.board.quote(eur(), usd(), Amount(amount)) {
            prop_assert!(u128::from(given.0) * u128::from(to) <= u128::from(amount) * u128::from(from));
        }
    }
}

/// Numbers of every size, with the edges among them.
fn extreme() -> impl Strategy<Value = u64> {
    prop_oneof![Just(u64::MAX), (any::<u64>(), 0..64u32).prop_map(|(number, shift)| number >> shift)]
}
