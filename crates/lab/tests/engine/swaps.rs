//! P3, with node 1 as the maker between dollars and euros.

use tallow_engine::books::Counters;
use tallow_engine::frame::Frame;
use tallow_engine::prices::{Adjustment, MakerSettings, Message, Reading};
use tallow_engine::{
    Account, Address, Change, Engine, LONGEST_SWAP_EXPIRY, Limits, Minimum, Order, PaymentState, Reply,
    Request,
};
use tallow_ilp::{Code, Prepare};
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::{Condition, Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Commits, Layout, Rig};
use tallow_money::{Amount, Method, Total};
use tallow_wire::{Conn, NetEvent, decode};

use crate::support::*;

pub fn euros() -> Method {
    "EUR@hub".parse().unwrap()
}

/// Nodes 0, 1 and 2 form a triangle whose links all carry both methods.
pub fn market_layout() -> Layout {
    let mut layout = Layout::new(&[(0, 1), (1, 2), (2, 0)]);
    for peer in layout.settings.iter_mut().flat_map(|settings| settings.peers.values_mut()) {
        peer.lanes.insert(euros(), Limits::for_hold(Rig::HOLD));
    }
    let methods = [Rig::method(), euros()];
    let positions = methods.map(|method| (method.asset(), Total::whole(10_000))).into();
    let maker = MakerSettings::new(
        Rig::method().asset(),
        methods.into(),
        units(10_000),
        Total::whole(1_000),
        positions,
    );
    layout.settings[1].maker = Some(maker);
    layout.settings[0].trusted_makers.insert(Rig::address(1).node);
    layout
}

fn market(seed: u64) -> Rig {
    market_layout().start(seed)
}

pub fn price_the_euro(rig: &mut Rig, dollars: &str) {
    price_the_euro_at(rig, 1, dollars);
    rig.run(SECOND);
}

pub fn price_the_euro_at(rig: &mut Rig, maker: usize, dollars: &str) {
    let prices = [(euros().asset(), dollars.parse().unwrap())].into();
    let reading = Reading::new(prices, rig.mesh.wall(Process::Node(maker)));
    rig.ask(maker, Request::Feed(reading)).unwrap();
}

pub fn in_euros(rig: &mut Rig, to: usize, amount: Amount) -> Order {
    Order {
        to: Address { method: euros(), ..Rig::address(to) }.into(),
        timeout_s: 2,
        ..rig.order(to, amount)
    }
}

#[test]
fn a_payment_delivers_what_was_quoted_wherever_the_maker_stands() {
    let mut rig = market(1);
    for (from, to) in [(0, 2), (0, 1), (1, 2), (1, 1), (0, 0)] {
        price_the_euro(&mut rig, "1.25");
        let order = in_euros(&mut rig, to, units(100));
        let Ok(Reply::Quote(quote)) = rig.ask(
            from,
            Request::Quote {
                from: order.from,
                to: *order.to.address().unwrap(),
                amount: order.amount,
                mode: order.mode,
            },
        ) else {
            panic!("no quote from {from} to {to}")
        };
        assert!(Total::whole(79) < quote.delivered && quote.delivered < Total::whole(80), "{quote:?}");
        let payment = pay(
            &mut rig,
            from,
            Order { minimum: Minimum::Amount(quote.delivered), packet: Some(units(7)), ..order },
        );
        assert_eq!(
            (payment.state, payment.delivered),
            (PaymentState::Complete, quote.delivered),
            "{from} to {to}"
        );
    }
}

#[test]
fn a_swap_is_refused_when_the_price_moves_under_its_minimum() {
    let mut rig = market(2);
    price_the_euro(&mut rig, "1.25");
    let first = in_euros(&mut rig, 0, units(100));
    let fair = pay(&mut rig, 0, first).delivered;

    price_the_euro(&mut rig, "1.26");
    let second = Order { minimum: Minimum::Amount(fair), ..in_euros(&mut rig, 0, units(100)) };
    let refused = pay(&mut rig, 0, second);
    assert_eq!((refused.state, code(&refused)), (PaymentState::Failed, "F04"));
    assert_eq!(gain(&mut rig, 0), -i128::from(units(100).0));
}

#[test]
fn the_only_maker_of_a_pair_does_not_set_the_minimum_unless_it_is_trusted() {
    let mut rig = market(7);
    rig.ask(0, Request::Change(Change::TrustedMakers([].into()))).unwrap();
    price_the_euro(&mut rig, "1000");
    let by_slippage = in_euros(&mut rig, 2, units(100));
    let refused = pay(&mut rig, 0, by_slippage);
    assert_eq!((refused.state, code(&refused), refused.attempts), (PaymentState::Failed, "T99", 0));

    price_the_euro(&mut rig, "1000");
    let stated = Order { minimum: Minimum::Amount(Total(1)), ..in_euros(&mut rig, 2, units(100)) };
    assert_eq!(pay(&mut rig, 0, stated).state, PaymentState::Complete);
}

#[test]
fn a_payment_waits_for_a_second_maker_that_is_out_of_reach() {
    let mut layout = market_layout();
    layout.settings[0].trusted_makers.clear();
    layout.settings[2].maker = layout.settings[1].maker.clone();
    layout.settings[1].peers.remove(&Process::Node(2).name());
    layout.settings[2].peers.remove(&Process::Node(1).name());
    let mut rig = layout.start(8);
    rig.kill(Process::Node(2), Disk::Kept);
    price_the_euro(&mut rig, "1.25");
    let order = Order { timeout_s: 30, ..in_euros(&mut rig, 1, units(100)) };
    let ticket = rig.begin(0, order);
    rig.run(SECOND);
    rig.heal(Process::Node(2));
    for _ in 0..8 {
        price_the_euro_at(&mut rig, 2, "1.25");
        price_the_euro(&mut rig, "1.25");
    }
    assert_eq!(rig.payment(ticket).state, PaymentState::Complete);
}

#[test]
fn swaps_stop_with_the_feed_and_resume_with_it() {
    let mut rig = market(3);
    price_the_euro(&mut rig, "1.25");
    rig.run(SECOND * 3);
    let stalled = in_euros(&mut rig, 2, units(10));
    assert_eq!(code(&pay(&mut rig, 0, stalled)), "T99");

    price_the_euro(&mut rig, "1.25");
    let resumed = in_euros(&mut rig, 2, units(10));
    assert_eq!(pay(&mut rig, 0, resumed).state, PaymentState::Complete);
}

#[test]
fn a_maker_leaves_no_swap_open_for_longer_than_its_own_limit() {
    let mut rig = market(4);
    price_the_euro(&mut rig, "1.25");
    let prepare = Prepare {
        amount: units(10).0,
        expires_at_ms: (rig.mesh.wall(Process::Node(0)) + SECOND * 86_400).0,
        condition: [0; 32],
        destination: Address { method: euros(), ..Rig::address(2) }.to_string(),
        data: Vec::new(),
    };
    let account = Account::new(euros(), "token");
    rig.ask(2, Request::Change(Change::Account(customer(), Some(account)))).unwrap();

    let began = rig.mesh.now();
    let answer = rig.ask(0, Request::Send { account: customer(), prepare });
    assert!(matches!(answer, Ok(Reply::Packet(Err(reject))) if reject.code == Code::R00_TRANSFER_TIMED_OUT));
    assert!(rig.mesh.now().since(began) < LONGEST_SWAP_EXPIRY);
}

fn counters(rig: &mut Rig, node: usize, peer: usize) -> Counters {
    let Ok(Reply::Peers(peers)) = rig.ask(node, Request::Peers) else { panic!("no list of peers") };
    let key = Rig::endpoint(Process::Node(peer)).key;
    let mut lanes = peers.into_iter().filter(|view| view.key == key).flat_map(|view| view.lanes);
    lanes.find(|lane| lane.method == euros()).unwrap().counters
}

/// The maker crashes with a swap in flight, and comes back to a dearer euro. Gives what it then owes node 2.
fn owed_after_a_crash(rig: Rig, payer: usize) -> (Rig, Total) {
    owed_after_a_crash_and(rig, payer, |rig| price_the_euro(rig, "1.26"))
}

fn owed_after_a_crash_and(mut rig: Rig, payer: usize, once_back: fn(&mut Rig)) -> (Rig, Total) {
    price_the_euro(&mut rig, "1.25");
    let order = Order { timeout_s: 30, ..in_euros(&mut rig, 2, units(1)) };
    pay(&mut rig, payer, order);
    price_the_euro(&mut rig, "1.249");
    pause(&mut rig, 2);
    let order = Order { timeout_s: 30, ..in_euros(&mut rig, 2, units(100)) };
    rig.begin(payer, order);
    rig.run(SECOND / 20);
    pause(&mut rig, 1);
    rig.heal(Process::Node(2));
    rig.run(SECOND / 20);
    rig.kill(Process::Node(1), Disk::Kept);
    rig.heal(Process::Node(1));
    once_back(&mut rig);
    rig.run(SECOND * 5);
    let owed = counters(&mut rig, 1, 2).owed;
    (rig, owed)
}

#[test]
fn a_maker_that_repeats_a_conversion_at_a_worse_price_owes_what_it_first_gave_and_no_more() {
    for payer in [0, 1] {
        let (mut rig, owed) = owed_after_a_crash(market(6), payer);
        assert!(owed > Total::whole(80));
        assert_eq!(owed, counters(&mut rig, 2, 1).earned, "node {payer} pays");

        let overstates = |frame: &mut Frame<'_>| {
            if let Frame::Fulfill(_, counted, _) = frame {
                *counted = units(99);
            }
            true
        };
        let (_, believed) =
            owed_after_a_crash(market_layout().bare_layer(2, move || Tamper(overstates)).start(6), payer);
        assert_eq!(believed, owed, "node {payer} pays");
    }
}

#[test]
fn a_maker_that_cannot_convert_a_repeat_owes_what_it_first_gave_and_no_more() {
    let has_no_price: fn(&mut Rig) = |_| ();
    let is_paused = |rig: &mut Rig| {
        rig.ask(1, Request::Adjust(Adjustment::Pause)).unwrap();
        price_the_euro(rig, "1.26");
    };
    let overstates = |frame: &mut Frame<'_>| {
        if let Frame::Fulfill(_, counted, _) = frame {
            *counted = units(99);
        }
        true
    };
    for (payer, once_back) in [(0, has_no_price), (1, has_no_price), (0, is_paused), (1, is_paused)] {
        let (mut rig, owed) = owed_after_a_crash_and(market(6), payer, once_back);
        assert!(owed > Total::whole(80), "node {payer} pays");
        assert_eq!(owed, counters(&mut rig, 2, 1).earned, "node {payer} pays");
        let with_a_liar = market_layout().bare_layer(2, move || Tamper(overstates)).start(6);
        assert_eq!(owed_after_a_crash_and(with_a_liar, payer, once_back).1, owed, "node {payer} pays");
    }
}

#[test]
fn new_swaps_leave_room_for_those_that_a_crash_made_the_maker_forget() {
    let (mut layout, limit) = (market_layout(), Total::whole(100));
    layout.settings[1].maker.as_mut().unwrap().position_limits.insert(euros().asset(), limit);
    let swaps_before_the_repeat = |rig: &mut Rig| {
        pause(rig, 0);
        price_the_euro(rig, "1.25");
        let order = Order { timeout_s: 1, ..in_euros(rig, 2, units(50)) };
        assert_eq!(code(&pay(rig, 1, order)), "T04");
        rig.heal(Process::Node(0));
    };
    let (mut rig, owed) = owed_after_a_crash_and(layout.start(6), 0, swaps_before_the_repeat);
    assert!(Total::whole(80) < owed && owed <= limit, "{owed}");
    assert_eq!(owed, counters(&mut rig, 2, 1).earned);

    rig.run(SECOND * 10);
    price_the_euro(&mut rig, "1.25");
    let order = in_euros(&mut rig, 2, units(10));
    assert_eq!(pay(&mut rig, 1, order).state, PaymentState::Complete);
}

#[test]
fn a_swap_that_had_never_left_a_maker_waits_for_its_price() {
    let mut rig = market(6);
    price_the_euro(&mut rig, "1.249");
    let order = in_euros(&mut rig, 2, units(1));
    pay(&mut rig, 0, order);
    let before = counters(&mut rig, 1, 2).owed;
    pause(&mut rig, 1);
    let order = Order { timeout_s: 30, ..in_euros(&mut rig, 2, units(100)) };
    let ticket = rig.begin(0, order);
    rig.run(SECOND / 20);
    assert!(rig.lane(0, 1).flying_out.count > 0);
    rig.kill(Process::Node(1), Disk::Kept);
    rig.heal(Process::Node(1));
    rig.run(SECOND);
    assert_eq!(counters(&mut rig, 1, 2).owed, before);
    price_the_euro(&mut rig, "1.25");
    let payment = rig.payment(ticket);
    assert_eq!(payment.state, PaymentState::Complete, "{payment:?}");
    assert!(payment.delivered < "79.95".parse().unwrap(), "it went at the old price: {payment:?}");
}

#[test]
fn a_maker_that_repeats_a_conversion_after_a_crash_owes_no_more_than_the_next_hop_counted() {
    let mut repeated = false;
    for moment in 0..24 {
        let mut rig = market(5);
        price_the_euro(&mut rig, "1.25");
        let order = Order { timeout_s: 30, ..in_euros(&mut rig, 2, units(100)) };
        let ticket = rig.begin(0, order);
        rig.run(SECOND / 2_000 * moment);
        rig.kill(Process::Node(1), Disk::UnsyncedLost);
        rig.heal(Process::Node(1));
        price_the_euro(&mut rig, "1.24");

        let payment = rig.payment(ticket);
        let (owed, earned) = (counters(&mut rig, 1, 2).owed, counters(&mut rig, 2, 1).earned);
        assert_eq!((payment.state, earned), (PaymentState::Complete, payment.delivered));
        assert_eq!(owed, earned, "at moment {moment}");
        repeated |= payment.delivered < Total::whole(80) && status(&mut rig, 1).traffic.packets_sent > 0;
    }
    assert!(repeated, "no crash fell between the next hop's Fulfill and the maker's record of it");
}

#[test]
fn a_payment_whose_time_runs_out_before_any_attempt_says_so() {
    let silence_prices = |frame: &mut Frame<'_>| !matches!(frame, Frame::Prices(_));
    let mut rig = market_layout().bare_layer(0, move || Tamper(silence_prices)).start(6);
    let order = Order { timeout_s: 1, ..in_euros(&mut rig, 2, units(10)) };
    rig.ask(0, Request::Pay { order: order.clone(), wait: SECOND / 10 }).unwrap();
    rig.kill(Process::Node(0), Disk::Kept);
    rig.run(SECOND * 2);
    rig.heal(Process::Node(0));
    let payment = pay(&mut rig, 0, order);
    assert_eq!((payment.state, payment.attempts, code(&payment)), (PaymentState::Failed, 0, "R00"));
}

#[test]
fn a_payment_gives_up_on_a_silent_makers_price_within_half_a_second() {
    let mut rig = market(20);
    price_the_euro(&mut rig, "1.25");
    pause(&mut rig, 1);
    let order = in_euros(&mut rig, 2, units(1));
    let Ok(Reply::Payment(payment)) = rig.ask(0, Request::Pay { order, wait: SECOND / 2 }) else { panic!() };
    assert!(payment.failure.is_some(), "it has moved on to its next try");
}

#[test]
fn a_maker_does_not_sell_what_it_has_withdrawn_or_credited_since_it_priced_its_ladders() {
    let (key, method, amount) = (String::from("all"), euros(), Rig::FUNDS - Total::whole(10));
    let credit = Request::Credit { account: customer(), key: key.clone(), method, amount };
    let withdrawal =
        tallow_engine::business::Request::WithdrawCapital { key, method, amount, to: None, memo: None };
    for spending in [credit, Request::Business(withdrawal)] {
        let mut rig = market(1);
        price_the_euro_at(&mut rig, 1, "1.25");
        rig.run(SECOND / 10);
        rig.ask(1, spending).unwrap();
        let order = in_euros(&mut rig, 2, units(100));
        assert_eq!(pay(&mut rig, 1, order).state, PaymentState::Failed);
    }
}

#[test]
fn a_crash_within_the_commit_of_a_lanes_first_swap_loses_nothing_though_no_price_returns() {
    let disks = [Process::Node(1), Process::Mirror(2), Process::Mirror(3)];
    let mut arrived = 0;
    for step in 0..30 {
        let mut layout = market_layout();
        layout.apart = Some(1);
        let mut rig = layout.start(step.into());
        price_the_euro(&mut rig, "1.25");
        let slow = Condition { sync_delay: SECOND / 10, ..Condition::default() };
        disks.into_iter().for_each(|disk| rig.mesh.set_condition(disk, slow.clone()));
        let order = in_euros(&mut rig, 2, units(100));
        let ticket = rig.begin(0, order);
        rig.run(SECOND / 100 * step);
        disks.into_iter().for_each(|disk| rig.kill(disk, Disk::UnsyncedLost));
        disks.into_iter().for_each(|disk| rig.heal(disk));
        let delivered = rig.payment(ticket).delivered;
        rig.run(SECOND * 20);
        let counted = [counters(&mut rig, 1, 2).owed, counters(&mut rig, 2, 1).earned];
        assert_eq!((counted, drift(&mut rig, 0, 1)), ([delivered; 2], Total::ZERO), "step {step}");
        arrived += u32::from(delivered > Total::ZERO);
    }
    assert!((5..25).contains(&arrived), "the crashes must fall on both sides of the commit: {arrived}");
}

/// Its node reads price messages only as the round ends, as it does behind a bundle that waits for the disk.
#[derive(Default)]
struct LatePrices(Vec<(Conn, Vec<u8>)>);

impl Layer for LatePrices {
    fn inbound(&mut self, _: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, bytes) = event else { return Verdict::Pass };
        let Ok(Frame::Prices(_)) = decode(bytes) else { return Verdict::Pass };
        self.0.push((conn, bytes.into()));
        Verdict::Drop
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        self.0.drain(..).for_each(|(conn, frame)| wire.deliver(conn, frame));
    }
}

/// Follows each snapshot with a copy whose signature is spoilt.
struct Forger;

impl Layer for Forger {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        let (Ok(Frame::Prices(message)), [rest @ .., last]) = (decode(bytes), bytes) else {
            return Verdict::Pass;
        };
        wire.net.send(conn, bytes);
        if decode::<Message<'_>>(message).unwrap().parcel().is_some() {
            wire.net.send(conn, &[rest, &[!last]].concat());
        }
        Verdict::Drop
    }
}

#[test]
fn the_witness_judges_the_snapshot_that_was_accepted_and_not_the_last_that_came() {
    for commits in Commits::BOTH {
        let mut layout = market_layout().bare_layer(0, LatePrices::default).layer_with(commits, 1, || Forger);
        layout.settings[0].subscribe.insert(Rig::address(1).node);
        let mut rig = layout.start(1);
        for _ in 0..3 {
            price_the_euro(&mut rig, "1.25");
            rig.pay(0, 2, units(1));
        }
        let node = rig.mesh.node(0);
        let counters = node.node().prices().counters();
        assert!(counters.accepted >= 3 && counters.rejected.values().sum::<u64>() >= 3, "{counters:?}");
        assert_eq!(node.layer.price_tally().bad_snapshots, 0);
    }
}
