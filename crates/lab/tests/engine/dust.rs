//! A stranger cannot fill a receiver's history for next to nothing.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tallow_engine::frame::{Bundle, BundleId, Frame};
use tallow_engine::{Change, Limits, Order, PaymentState, Refusal, Request};
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::{Condition, Process};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Layout, Rig};
use tallow_money::{Amount, Total};
use tallow_wire::{Conn, Time, decode, encode};

use crate::support::*;

const ALLOWANCE: usize = 10_000;
const DAY_MS: i64 = 86_400_000;
const DUST: Amount = Amount(999_999);

/// Node 0 pays node 1 dust until it is refused, and keeps some waiting. Returns how many payments got through.
fn flood(rig: &mut Rig) -> usize {
    for _ in 0..(ALLOWANCE + 1_000) / 500 {
        for _ in 0..500 {
            let order = Order { timeout_s: 600, ..rig.order(1, DUST) };
            rig.send(0, Request::Pay { order, wait: SECOND });
        }
        rig.run(SECOND / 20);
    }
    rig.run(SECOND * 2);
    status(rig, 0).traffic.payments_complete as usize
}

#[test]
fn dust_is_received_only_at_a_limited_rate_and_other_payments_are_not_held_up() {
    let mut rig = Rig::line(3).start(1);
    let received = flood(&mut rig);
    assert!((ALLOWANCE..ALLOWANCE + 10).contains(&received), "{received}");
    assert_eq!(rig.pay(2, 1, Amount(DUST.0 + 1)).attempts, 1);

    rig.ask(1, Request::Change(Change::Dust([(Rig::method().asset(), DUST)].into()))).unwrap();
    assert_eq!(rig.pay(2, 1, DUST).attempts, 1);
}

#[test]
fn a_sender_refuses_more_of_the_dust_that_was_refused_and_holds_up_nothing_larger() {
    let mut rig = Rig::line(2).start(1);
    flood(&mut rig);
    let order = rig.order(1, DUST);
    assert!(matches!(rig.ask(0, Request::Pay { order, wait: SECOND }), Err(Refusal::Busy(_))));
    let began = rig.mesh.now();
    (0..20).for_each(|_| assert_eq!(rig.pay(0, 1, units(1)).state, PaymentState::Complete));
    assert!(rig.mesh.now().since(began) < SECOND);
}

#[test]
fn small_amounts_of_a_dear_asset_are_no_dust_by_default() {
    let mut layout = Rig::line(2);
    *limits(&mut layout, 1, 0) = Limits::for_hold(Total::whole(100));
    assert_eq!(flood(&mut layout.start(1)), ALLOWANCE + 1_000);
}

/// Sits on the bundles that carry a little money, and sends them all in place of the first one after `release` is set.
struct Hoarder {
    kept: Vec<Vec<u8>>,
    release: Rc<Cell<bool>>,
}

impl Layer for Hoarder {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        let Ok(Frame::Prepare(bundle)) = decode(bytes) else { return Verdict::Pass };
        if bundle.value().is_ok_and(|value| value == Amount::ZERO || value > units(50)) {
            return Verdict::Pass;
        }
        self.kept.push(bytes.into());
        for kept in self.kept.extract_if(.., |_| self.release.get()) {
            let Ok(Frame::Prepare(old)) = decode(&kept) else { unreachable!() };
            wire.net.send(conn, &encode(&Frame::Prepare(Bundle { deadline: bundle.deadline, ..old })));
        }
        Verdict::Drop
    }
}

/// Node 1 has spent its allowance, and node 2 hoards what node 3 sends it.
fn flooded_behind_a_hoarder() -> (Rig, Rc<Cell<bool>>) {
    let release = Rc::new(Cell::new(false));
    let switch = release.clone();
    let hoarder = move || Hoarder { kept: Vec::new(), release: switch.clone() };
    let mut rig = Layout::new(&[(0, 1), (1, 2), (2, 3)]).layer(2, hoarder).start(2);
    flood(&mut rig);
    (rig, release)
}

/// Node 3 makes 100 payments that can only fail. Returns how long it took to close them.
fn close_many(rig: &mut Rig) -> Duration {
    // Only a few payments at a time go to a receiver that has not answered lately.
    rig.run(SECOND * 3);
    assert_eq!(rig.pay(3, 1, units(60)).state, PaymentState::Complete);
    let (began, mut tickets) = (rig.mesh.now(), Vec::new());
    for _ in 0..100 {
        let order = Order { timeout_s: 1, ..rig.order(1, units(1)) };
        tickets.push(rig.begin(3, order));
    }
    assert!(tickets.into_iter().all(|ticket| rig.payment(ticket).state == PaymentState::Failed));
    rig.mesh.now().since(began)
}

/// One new payment of 7 sets off the hoard, and must be all that node 1 takes from it.
fn assert_hoard_is_refused(rig: &mut Rig, release: &Cell<bool>) {
    release.set(true);
    let (earned, payment) = (rig.lane(1, 2).counters.earned, rig.pay(3, 1, units(7)));
    assert_eq!(payment.state, PaymentState::Complete);
    assert_eq!(rig.lane(1, 2).counters.earned, earned + payment.delivered);
}

fn set_skew(rig: &mut Rig, node: usize, skew_ms: i64) {
    rig.mesh.set_condition(Process::Node(node), Condition { skew_ms, ..Condition::default() });
}

#[test]
fn closings_beyond_the_allowance_only_wait_and_still_hold_after_a_crash() {
    let (mut rig, release) = flooded_behind_a_hoarder();
    let took = close_many(&mut rig);
    assert!(SECOND * 30 < took && took < SECOND * 45, "{took:?}");

    rig.kill(Process::Node(1), Disk::UnsyncedLost);
    rig.heal(Process::Node(1));
    for skew_ms in [-300_000, 0] {
        set_skew(&mut rig, 0, skew_ms);
        assert_eq!(rig.pay(0, 1, units(5)).state, PaymentState::Complete);
    }
    assert_hoard_is_refused(&mut rig, &release);
}

#[test]
fn a_date_that_a_wrong_clock_has_closed_stops_neither_payments_nor_closings() {
    let (mut rig, release) = flooded_behind_a_hoarder();
    set_skew(&mut rig, 1, 2 * DAY_MS);
    set_skew(&mut rig, 3, DAY_MS);
    close_many(&mut rig);
    [1, 3].into_iter().for_each(|node| set_skew(&mut rig, node, 0));

    let payment = rig.pay(0, 1, units(5));
    assert_eq!((payment.state, payment.attempts), (PaymentState::Complete, 2));
    close_many(&mut rig);
    assert_hoard_is_refused(&mut rig, &release);
}

/// Sends worthless copies of its first bundle, each as from a new sender: 10 each millisecond, and ahead of each bundle.
#[derive(Default)]
struct NewSenders {
    first: Option<(Conn, Vec<u8>, Time)>,
    next_at: Option<Time>,
    sent: u64,
}

impl Layer for NewSenders {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        if matches!(decode(bytes), Ok(Frame::Prepare(_))) {
            self.first.get_or_insert((conn, bytes.into(), wire.now.time));
            self.next_at = Some(wire.now.time);
            self.tick(wire);
        }
        Verdict::Pass
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        let now = wire.now.time;
        let Some((conn, first, at)) = self.first.as_ref().filter(|_| self.next_at <= Some(now)) else {
            return;
        };
        self.next_at = Some(now + SECOND / 1_000);
        for _ in 0..10 {
            self.sent += 1;
            let Ok(Frame::Prepare(mut copy)) = decode(first) else { unreachable!() };
            copy.parts.iter_mut().for_each(|part| part.amount = Amount::ZERO);
            let (address, token) = copy.destination.split_once("~1").unwrap();
            let destination = &format!("{address}~1{:08}{}", self.sent, &token[8..]);
            let (id, deadline) = (BundleId(self.sent), copy.deadline + now.since(*at));
            wire.net.send(*conn, &encode(&Frame::Prepare(Bundle { id, deadline, destination, ..copy })));
        }
    }

    fn deadline(&self) -> Option<Time> {
        self.next_at
    }
}

#[test]
fn a_flood_of_new_senders_holds_up_none_that_has_paid_before() {
    let mut rig = Rig::line(3).layer(1, NewSenders::default).start(1);
    for payment in 0..150 {
        assert_eq!(rig.pay(0, 2, units(1)).attempts, 1, "payment {payment}");
        rig.run(SECOND / 10);
    }
    assert!(status(&mut rig, 2).traffic.rejected["T05"] > 100_000);
}
