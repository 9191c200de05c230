//! What a hub does once its copies have gone back: it waits, stops, or accepts the loss.

use std::time::Duration;

use tallow_journal::memory::MemoryJournal;
use tallow_ledger::{Mark, Movement, Order, Reply, Request, Standing};
use tallow_money::Total;
use tallow_wire::WallTime;

use super::world::*;
use crate::books::Load;
use crate::types::history::Activity;

/// Starts the hub and its mirrors on this data, and returns what they had. The node is not connected.
pub(super) fn restore(world: &mut World, data: &MemoryJournal, accepts_loss: bool) -> MemoryJournal {
    world.disconnect();
    let before = std::mem::replace(&mut world.hub.journal, data.clone());
    (world.hub.journal.has_restarted_copies, world.hub.journal.has_accepted_loss) = (true, accepts_loss);
    world.crash_hub();
    (world.hub.journal.has_restarted_copies, world.hub.journal.has_accepted_loss) = (false, false);
    before
}

fn accept(world: &mut World) {
    let data = world.hub.journal.clone();
    restore(world, &data, true);
}

pub(super) fn join(world: &mut World) -> bool {
    world.connect();
    world.run(6.0);
    world.views()[0].hub_up
}

fn moves_money(world: &mut World) -> bool {
    let order = Order::Fund { payee: key(0), asset: method().asset(), total: Total::ZERO };
    matches!(world.ask(WALLET, Request::Batch { sequence: 0, orders: vec![order] }), Reply::Batch(_))
}

/// The hub runs on a snapshot that lacks a deposit of 5. Returns its latest data too.
fn gone_back() -> (World, MemoryJournal) {
    let mut world = World::new(1, "1000");
    let snapshot = world.hub.journal.clone();
    world.deposit_for_customer("5");
    world.run(1.0);
    world.node.journal.commit();
    let latest = restore(&mut world, &snapshot, false);
    (world, latest)
}

#[test]
fn p7_a_hub_that_is_shown_to_have_gone_back_moves_nobodys_money_and_no_forged_mark_stops_it() {
    let (mut world, latest) = gone_back();
    world.crash_node();
    world.run(6.0);
    let mark = Some(Mark { run: WallTime(1), height: (u64::MAX, 0), ..Mark::default() });
    world.ask(0, Request::Standing { mark, line_at: None, decisions: None });
    assert!(moves_money(&mut world));
    assert!(!join(&mut world) && !moves_money(&mut world));

    restore(&mut world, &latest, false);
    assert!(join(&mut world) && moves_money(&mut world));
}

#[test]
fn p7_a_stop_outlasts_restarts_and_everybody_is_told_of_it() {
    let (mut world, _) = gone_back();
    join(&mut world);
    world.hub.checkpoint();
    world.crash_hub();
    world.run(60.0);
    assert!(!moves_money(&mut world));
    let standing = world.ask(0, Request::Standing { mark: None, line_at: None, decisions: None });
    assert_eq!(standing, Reply::Standing(Standing::WentBack));
    world.hub.machine.note_journal(Default::default());
    assert!(world.hub.machine.journal().waiting_for.is_some());
}

#[test]
fn p7_a_hub_that_may_have_gone_back_waits_for_its_nodes_as_long_as_they_may_take_to_dial() {
    for (gone_s, waits_s) in [(0, 4.0), (7200, 33.0)] {
        let mut world = World::new(1, "1000");
        world.disconnect();
        world.hub.advance(Duration::from_secs(gone_s));
        let data = world.hub.journal.clone();
        restore(&mut world, &data, false);
        world.hub.settle();
        world.crash_hub();
        world.run(waits_s);
        assert!(!moves_money(&mut world));
        world.run(1.5);
        assert!(moves_money(&mut world));
    }
}

#[test]
fn p7_an_accepted_loss_stops_nothing_again_and_the_node_reads_on_from_what_is_left() {
    for (is_proved_first, clock_goes_back) in [(false, false), (true, false), (true, true)] {
        let (mut world, _) = gone_back();
        if clock_goes_back {
            world.hub.now.wall = world.hub.now.wall - Duration::from_secs(3600);
        }
        world.run(6.0);
        world.deposit_for_customer("70");
        assert!(!is_proved_first || !join(&mut world));
        accept(&mut world);
        world.deposit_for_customer("800");
        for _ in 0..2 {
            world.crash_hub();
            world.crash_node();
            assert!(join(&mut world) && moves_money(&mut world));
            assert_eq!((world.customer_balance(), world.own_money()), (usd("875"), usd("995")));
        }
        let listed = world.node.journal.entries.iter().filter(|(_, entry)| !entry.owner.is_empty());
        let rows = listed.map(|(_, entry)| entry.key).collect::<Vec<_>>();
        let keys =
            world.node.call(|_, cx| Vec::from_iter(rows.iter().filter_map(|row| Activity::find(cx, row))));
        assert_eq!(Vec::from_iter(keys.iter().map(Activity::reference)), ["hub/2", "hub/1/2", "hub/1/3"]);
    }
}

#[test]
fn p7_an_acceptance_does_not_cover_a_later_loss() {
    let (mut world, _) = gone_back();
    accept(&mut world);
    assert!(join(&mut world));
    let snapshot = world.hub.journal.clone();
    world.deposit_for_customer("1");
    world.run(1.0);
    restore(&mut world, &snapshot, false);
    assert!(!join(&mut world) && !moves_money(&mut world));
}

#[test]
fn p7_a_node_that_built_on_the_snapshot_does_not_stop_the_latest_and_misses_no_deposit_there() {
    let mut world = World::new(1, "1000");
    let snapshot = world.hub.journal.clone();
    world.disconnect();
    world.deposit_for_customer("5");
    world.run(1.0);
    let latest = restore(&mut world, &snapshot, false);
    assert!(join(&mut world));
    for _ in 0..3 {
        world.deposit_for_customer("100");
        world.crash_hub();
        assert!(join(&mut world));
    }
    restore(&mut world, &latest, false);
    assert!(!join(&mut world) && moves_money(&mut world));
    accept(&mut world);
    assert!(join(&mut world));
    assert_eq!(world.customer_balance(), usd("305"));
}

#[test]
fn p7_after_an_accepted_loss_the_holds_are_funded_and_captured_again() {
    let mut world = World::new(1, "1000");
    world.peer_funds(0, "10");
    world.run(1.0);
    let snapshot = world.hub.journal.clone();
    world.peer_funds(0, "100");
    for _ in 0..4 {
        assert!(world.send(0, "40"));
        world.run(1.0);
        world.receive(0, "15");
    }
    world.run(3.0);
    restore(&mut world, &snapshot, true);
    assert!(join(&mut world));
    // One that was admitted before the loss ends after it.
    world.change(0, |books, id| books.count_earned(id, "5".parse().unwrap()));
    assert!(world.lane(0).can_admit(Load::of("1".parse().unwrap(), 1)).is_err());
    world.run(3.0);
    assert_eq!([world.hold(NODE, 0).credit(), world.hold(0, NODE).captured], ["260", "10"].map(usd));
    world.peer_funds(0, "165");
    world.run(3.0);
    assert_eq!([world.hold(0, NODE).captured, world.own_money()], ["65", "905"].map(usd));
}

#[test]
fn p7_data_whose_loss_was_accepted_is_never_read_again() {
    for loses_the_account in [false, true] {
        let (mut world, latest) = gone_back();
        if loses_the_account {
            world.hub.journal = MemoryJournal::default();
        }
        accept(&mut world);
        assert!(join(&mut world));
        for accepts_loss in [false, true] {
            restore(&mut world, &latest, accepts_loss);
            assert_eq!((join(&mut world), moves_money(&mut world)), (false, accepts_loss));
            assert_eq!(world.customer_balance(), usd("5"));
        }
    }
}

#[test]
fn p7_the_lost_top_ups_of_a_closed_lane_are_made_again() {
    let mut world = World::new(1, "1000");
    let snapshot = world.hub.journal.clone();
    for _ in 0..4 {
        assert!(world.send(0, "40"));
        world.run(1.0);
    }
    world.change(0, |books, id| books.set_limits(id, None));
    world.run(20.0);
    restore(&mut world, &snapshot, true);
    assert!(join(&mut world));
    assert_eq!(world.hold(NODE, 0).credit(), usd("160"));
}

#[test]
fn p7_a_lost_transfer_that_is_made_again_is_credited_once() {
    let mut world = World::new(0, "0");
    let snapshot = world.hub.journal.clone();
    let (to, asset, memo) = (key(NODE), method().asset(), Some(customer()));
    let order =
        Order::Move { key: [7; 16], movement: Movement::Transfer { to, asset, amount: usd("400"), memo } };
    world.order(WALLET, order).unwrap();
    world.run(1.0);
    restore(&mut world, &snapshot, true);
    world.order(WALLET, order).unwrap();
    assert!(join(&mut world));
    assert_eq!([world.customer_balance(), world.available(NODE)], [usd("400"); 2]);
}
