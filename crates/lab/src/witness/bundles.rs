//! Ties what a node is sent to what it sends, and judges each forward's fee and price.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tallow_engine::frame::{Bundle, BundleId, Grant, Handover, Proof, Timing, Wait};
use tallow_engine::{LONGEST_EXPIRY, LONGEST_SWAP_EXPIRY, MARGIN, PAYMENT_MARK, Ticket};
use tallow_money::{Amount, Method, Ppm, Total};
use tallow_wire::{Now, Time};

use super::arrivals::{Arrival, Arrivals, Conditions, Likeness, Trail, Waiting};
use super::clock::Expiry;
use super::flights::{Books, Delay, Flight, Flights, GRACE, Source, Stage};
use super::lane::Lane;
use super::prices::PriceWatch;
use super::record::{Key, Record};
use super::silences::Silences;

/// A bundle that has had its answer is followed for this much longer, since a crash may undo that.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Bundles {
    pub lanes: Vec<Lane>,
    pub record: Record,
    pub prices: PriceWatch,
    pub silences: Silences,
    first_fee: Ppm,
    arrivals: Arrivals,
    flights: Flights,
    /// Honest peers' early bundles, until their marks come.
    unmarked: FxHashSet<Key>,
    /// This life's orders of a fee, and the fees that their confirmations have put out of force.
    fee_orders: Vec<Ticket>,
    replaced_fees: Vec<Ppm>,
    /// Until this life's first order, the record's fees are only those that the node may have.
    is_fee_unknown: bool,
    /// `None` until the node's first step with this record.
    next_sweep: Option<Time>,
}

impl Bundles {
    pub fn new(lanes: Vec<Lane>, prices: PriceWatch, first_fee: Ppm) -> Self {
        let (arrivals, flights, unmarked, fee_orders, replaced_fees, next_sweep) = Default::default();
        Self {
            record: Record::new(lanes.len()),
            lanes,
            prices,
            silences: Silences::default(),
            first_fee,
            arrivals,
            flights,
            unmarked,
            fee_orders,
            replaced_fees,
            is_fee_unknown: false,
            next_sweep,
        }
    }

    /// The record is now that of an earlier life.
    pub fn restart(&mut self) {
        self.next_sweep = None;
    }

    /// Comes before each step.
    pub fn wake(&mut self, now: Now) {
        if self.next_sweep.is_none() {
            (self.next_sweep, self.arrivals) = (Some(now.time + PATIENCE), Arrivals::default());
            self.flights = Flights::revive(now, &mut self.split().1);
            self.silences = Silences::default();
        }
        let silent = self.silences.look(now.time);
        let (flights, books) = &mut self.split();
        flights.wake(now.time, &silent, books);
    }

    fn split(&mut self) -> (&mut Flights, Books<'_>) {
        (&mut self.flights, Books { lanes: &mut self.lanes, record: &mut self.record })
    }

    pub fn connect(&mut self, peer: usize) {
        self.arrivals.connect(peer);
        let (flights, books) = &mut self.split();
        flights.connect(peer, books);
    }

    /// A broken link stands for a `Delayed` about all that the peer has.
    pub fn disconnect(&mut self, peer: usize) {
        let keys = Vec::from_iter(self.record.flights().map(|(key, _)| key).filter(|key| key.peer == peer));
        keys.into_iter().for_each(|key| self.hear_delayed(key));
        self.silences.end(peer);
    }

    pub fn receive(&mut self, now: Time, key: Key, lane: usize, bundle: &Bundle<'_>) {
        if let Some(value) = money_in(bundle) {
            let (source, is_stale) = (
                Source { key, lane, value, least: value, is_certain: true, is_named: false },
                self.prices.is_stale(now),
            );
            let fee = *fees(&self.record, &self.first_fee).last().expect("there is always one");
            let terms = (is_stale, fee, self.replaced_fees.len());
            self.arrivals.receive(now, source, bundle, terms, &mut self.record);
            self.unmarked
                .extend((bundle.timing == Timing::Early && self.lanes[lane].is_honest).then_some(key));
        }
    }

    pub fn send(&mut self, now: Time, key: Key, lane: usize, bundle: &Bundle<'_>, expiry: Expiry) {
        let Some(value) = money_in(bundle) else { return };
        let Self { lanes, record, first_fee, replaced_fees, arrivals, .. } = self;
        let is_swap = |source: Source| lanes[source.lane].method != lanes[lane].method;
        let fee_kept = |it: &Waiting| {
            let was_kept = |fee: &Ppm| fee.take_from(it.source.value) == value;
            let is_from_before = replaced_fees[it.fees_replaced..].iter().chain([&it.fee]).any(was_kept);
            fees(record, first_fee).iter().position(was_kept).or(is_from_before.then_some(0))
        };
        let is_wrong = |it: &Waiting| {
            if is_swap(it.source) { it.had_stale_prices } else { fee_kept(it).is_none() }
        };
        // One whose Reject a broken link has swallowed still seems to wait. It is older than its like.
        let is_old = |it: &Waiting| it.deadline + GRACE < expiry.earliest + MARGIN;
        // The node ignores a copy of one that it has in flight.
        let is_copy = |it: &Waiting| matches!(record.arrival(&it.source.key), Some(Arrival::Open(first)) if first.flight.is_some());
        let is_other = |it: &Waiting| (it.leaves_as != Some(key.id), it.leaves_as.is_some());
        let misfit = |it: &Waiting| (is_other(it), is_wrong(it), is_old(it), is_swap(it.source), is_copy(it));
        let trail = Trail::of_forward(bundle, lanes[lane].peer.node_id());
        // An early bundle leaves before the node can be asked.
        if arrivals.entering == Some(trail) {
            arrivals.name(key.id);
        }
        let (waiting, likeness) = (arrivals.take(trail, misfit), arrivals.likeness(&trail));
        let is_named = waiting.is_some_and(|it| it.leaves_as == Some(key.id));
        let likeness = likeness.filter(|_| !is_named);
        match waiting.map(|it| (is_swap(it.source), it.had_stale_prices, fee_kept(&it))) {
            Some((true, true, _)) => record.count_prices(|tally| tally.stale_swaps += 1),
            Some((false, _, None)) => record.tally_mut(lane).wrong_fee += 1,
            // Once it has kept a newer fee, it may not go back to an older one.
            Some((false, _, Some(newer @ 1..))) => record.set_fees(record.fees()[newer..].to_vec()),
            _ => {}
        }
        let source = waiting.map(|Waiting { source, .. }| match likeness {
            None => Source { is_named, ..source },
            Some(Likeness { lane: None, .. }) => Source { least: Amount::ZERO, ..source },
            Some(Likeness { least, .. }) => {
                Source { least: if is_swap(source) { least } else { least.max(value) }, ..source }
            }
        });
        source.into_iter().for_each(|source| Arrivals::tie(source, key, record));
        let is_early = bundle.timing == Timing::Early;
        self.vouch_for(source.filter(|_| !is_early));
        let (conditions, life) = (Conditions::of(bundle), expiry.earliest.since(now));
        let expiry = if is_early && likeness.is_some_and(|it| it.has_early) {
            Expiry { earliest: now, ..expiry }
        } else {
            expiry
        };
        let converts = source.is_some_and(|it| it.is_known() && self.lanes[it.lane].method != bundle.method);
        let longest = now + if converts { LONGEST_SWAP_EXPIRY } else { LONGEST_EXPIRY };
        let is_payment = bundle.destination.contains(PAYMENT_MARK);
        let (stage, is_heard, is_forgotten) = (Stage::Flying, false, false);
        let flight = Flight {
            lane,
            value,
            conditions,
            source,
            expiry,
            life,
            stage,
            is_heard,
            is_forgotten,
            is_early,
            is_noticed: false,
            had_notice: false,
            is_payment: is_payment || matches!(bundle.handover, Handover::Owed { .. }),
            longest: is_payment.then_some(longest),
            delay: Delay::None,
            may_linger: false,
            is_given_up: false,
            is_proved: false,
            is_cut_off: false,
            was_called_overdue: false,
        };
        let (flights, books) = &mut self.split();
        flights.send(now, key, flight, books);
    }

    /// The node has dealt with the last bundle that it was sent, and has made this flight of it, if any.
    pub fn name_forward(&mut self, flight: Option<BundleId>) {
        flight.into_iter().for_each(|it| self.arrivals.name(it));
        self.arrivals.entering = None;
    }

    pub fn set_closed(&mut self, lane: usize, is_closed: bool) {
        self.lanes[lane].is_closed = is_closed;
        if is_closed {
            self.split().1.close(lane);
        }
    }

    pub fn mark(&mut self, key: Key) {
        let source = Flights::mark(key, &mut self.record);
        self.vouch_for(source);
    }

    /// The node has said that a forward is durable all the way back.
    fn vouch_for(&mut self, source: Option<Source>) {
        if let Some(source) = source.filter(|it| it.is_certain && self.unmarked.contains(&it.key)) {
            self.record.tally_mut(source.lane).passed_unmarked += 1;
        }
    }

    pub fn hear_mark(&mut self, now: Time, key: Key, deadline: Time) {
        if !self.unmarked.remove(&key)
            && let Some(arrival) = self.record.arrival(&key)
        {
            self.wait(now, arrival.flight().filter(|it| self.flights.is_revived(it)), Wait::Until(deadline));
        }
    }

    pub fn presume_fees(&mut self, fees: Vec<Ppm>) {
        self.is_fee_unknown = true;
        self.record.set_fees(fees);
    }

    pub fn order_fee(&mut self, ticket: Ticket, fee: Ppm) {
        if std::mem::take(&mut self.is_fee_unknown) {
            self.replaced_fees.extend(self.record.fees());
        }
        self.fee_orders.push(ticket);
        self.record.set_fees([fees(&self.record, &self.first_fee), &[fee]].concat());
    }

    /// The node has carried out a request. If that set a fee, no bundle that comes from now on may pay an earlier one.
    pub fn confirm(&mut self, ticket: Ticket) {
        let Some(later) = self.fee_orders.iter().rev().position(|it| *it == ticket) else { return };
        self.fee_orders.drain(..self.fee_orders.len() - later);
        let mut fees = self.record.fees().to_vec();
        self.replaced_fees.extend(fees.drain(..fees.len().saturating_sub(later + 1)));
        self.record.set_fees(fees);
    }

    pub fn hear_fulfill(&mut self, now: Now, key: Key, proofs: &[Proof<'_>], is_notice: bool) {
        let (flights, books) = &mut self.split();
        let heard = flights.fulfil(now.time, key, proofs, is_notice, books);
        self.count_swap(now, heard);
    }

    fn count_swap(&mut self, now: Now, heard: Option<Flight>) {
        if let Some(Flight { lane, value, source: Some(source), .. }) = heard
            && self.lanes[source.lane].method != self.lanes[lane].method
        {
            self.record.swap(now.wall, source.lane, source.value.0.into());
            self.record.swap(now.wall, lane, -i128::from(value.0));
        }
    }

    /// The node had sent a second copy.
    pub fn drop_notice(&mut self, key: Key) {
        self.flights.drop_notice(key);
    }

    pub fn hear_delayed(&mut self, key: Key) {
        let (flights, books) = &mut self.split();
        flights.delay(key, books);
    }

    pub fn hear_extended(&mut self, now: Now, peer: usize, grants: &[Grant]) {
        // The first for each id counts.
        let offers = FxHashMap::from_iter(grants.iter().rev().map(|it| (Key { peer, id: it.id }, *it)));
        let most = offers.values().max_by_key(|it| it.extra_ms);
        let offer = |source: Source| if source.is_known() { offers.get(&source.key) } else { most };
        let offered = self.record.flights().filter_map(|(key, it)| Some((key, *offer(it.source?)?)));
        for (key, Grant { extra_ms, deadline, .. }) in Vec::from_iter(offered) {
            let (flights, books) = &mut self.split();
            let heard = flights.extend(key, Duration::from_millis(extra_ms.into()), deadline, books);
            self.count_swap(now, heard);
        }
    }

    /// The node's own `Extended`.
    pub fn extend(&mut self, key: Key, ms: u16, deadline: Time) {
        let (flights, books) = &mut self.split();
        flights.promise(key, Duration::from_millis(ms.into()), deadline, books);
    }

    pub fn hear_reject(&mut self, key: Key) {
        let (flights, books) = &mut self.split();
        flights.reject(key, books);
    }

    pub fn fulfil(&mut self, now: Time, key: Key, counted: Amount, proofs: &[Proof<'_>]) {
        if counted > Amount::ZERO
            && let Some(received) = self.arrivals.fulfil(key, counted, proofs, &mut self.record)
        {
            self.lanes[received.lane].lag.earn(now);
            let (flights, books) = &mut self.split();
            received.flight.into_iter().for_each(|flight| flights.pass_on(flight, books));
        }
    }

    pub fn reject(&mut self, now: Time, key: Key) {
        self.unmarked.remove(&key);
        let Some(received) = self.arrivals.reject(key, &mut self.record) else { return };
        // Otherwise the Reject may be that of another copy.
        if let Some(flight) = received.flight.filter(|_| !received.is_muddled) {
            Flights::give_up(flight, &mut self.record);
        }
        self.wait(now, received.flight, Wait::Overdue);
    }

    fn wait(&mut self, now: Time, flight: Option<Key>, wait: Wait) {
        let (flights, books) = &mut self.split();
        flight.into_iter().for_each(|flight| flights.hear_source(now, flight, wait, books));
    }

    /// The node's own `Forget`.
    pub fn forget(&mut self, key: Key) {
        let (flights, books) = &mut self.split();
        flights.forget(key, books);
    }

    pub fn hear_forget(&mut self, key: Key, is_honest: bool) {
        Arrivals::forget(key, is_honest, &mut self.record);
    }

    /// A page of the node's own `Open`.
    pub fn ask(&mut self, peer: usize, page: impl IntoIterator<Item = BundleId>, is_last: bool) {
        let (flights, books) = &mut self.split();
        page.into_iter().for_each(|id| flights.ask(Key { peer, id }, books));
        if is_last {
            flights.end_asking(peer, books);
        }
    }

    pub fn call_overdue(&mut self, key: Key) {
        if let Some(flight) = self.record.flight(&key) {
            self.record.set_flight(key, Some(Flight { was_called_overdue: true, ..flight }));
        }
    }

    pub fn hear_open(&mut self, now: Time, peer: usize, page: &[(BundleId, Wait)]) {
        for &(id, wait) in page {
            if wait != Wait::Unmarked {
                self.unmarked.remove(&Key { peer, id });
            }
            let flight = self.arrivals.ask(now, Key { peer, id }, &mut self.record);
            self.wait(now, flight, wait);
        }
    }

    pub fn hear_last_page(&mut self, now: Time, peer: usize, is_honest: bool) {
        for (key, arrival) in self.arrivals.unnamed(peer, &self.record) {
            self.unmarked.remove(&key);
            self.hear_forget(key, is_honest);
            self.wait(now, arrival.flight(), Wait::Overdue);
        }
    }

    pub fn end_round(&mut self, now: Now) {
        let sweeps = self.next_sweep.take_if(|at| now.time >= *at).is_some();
        self.next_sweep.get_or_insert(now.time + PATIENCE);
        let (flights, books) = &mut self.split();
        flights.end_round(now, books);
        if sweeps {
            flights.sweep(now.time - PATIENCE, books);
            self.arrivals.sweep(now.time - PATIENCE, &mut self.record);
        }
    }

    pub fn in_flight(&self) -> impl Iterator<Item = (Method, Total)> {
        let mut values: Vec<_> = self.lanes.iter().map(|lane| (lane.method, lane.flying_out)).collect();
        for (_, arrival) in self.record.arrivals() {
            if let Arrival::Open(received) = arrival {
                values[received.lane].1 += received.ending_here().unwrap_or_default();
            }
        }
        values.into_iter()
    }
}

/// A bundle of nothing moves no counter, and has no flight.
fn money_in(bundle: &Bundle<'_>) -> Option<Amount> {
    bundle.value().ok().filter(|value| *value > Amount::ZERO)
}

/// The fee that the node was last seen to keep, and then those that were ordered since. A crash may undo an order.
fn fees<'a>(record: &'a Record, first: &'a Ppm) -> &'a [Ppm] {
    if record.fees().is_empty() { std::slice::from_ref(first) } else { record.fees() }
}

#[cfg(test)]
mod tests {
    use tallow_engine::Limits;
    use tallow_engine::frame::{Hop, PacketId, Part};
    use tallow_wire::{SecretKey, WallTime, sha256};

    use super::super::record::LaneTally;
    use super::*;

    const PREIMAGE: [u8; 32] = [1; 32];
    const PROOFS: [Proof<'static>; 1] = [Proof { preimage: PREIMAGE, data: &[] }];
    const CAP: u64 = 1000;

    /// A node with no prices, between peer 0 and peer 1.
    struct Relay(Bundles);

    fn at(second: u64) -> Now {
        Now { time: Time(second * 1_000_000), wall: WallTime(second * 1000) }
    }

    fn key(peer: usize, id: u64) -> Key {
        Key { peer, id: BundleId(id) }
    }

    impl Relay {
        fn new(methods: [&str; 2]) -> Self {
            let limits = Limits { cap: Total(CAP.into()), cap_in: None, ..Limits::for_hold(Total::whole(2)) };
            let lane = |place: usize| {
                let peer = SecretKey::from_seed([place as u8; 32]).public();
                Lane::new(peer, true, methods[place].parse().unwrap(), limits)
            };
            let mut relay = Self(Bundles::new(vec![lane(0), lane(1)], PriceWatch::new(None), Ppm(0)));
            relay.0.wake(at(1));
            relay
        }

        fn bundle(&self, amount: u64, route: Vec<Hop>) -> Bundle<'static> {
            Bundle {
                id: BundleId(0),
                deadline: Time(0),
                timing: Timing::Durable,
                handover: Handover::Repeatable,
                method: self.0.lanes[1].method,
                route,
                destination: "",
                parts: vec![Part { amount: Amount(amount), condition: sha256(&PREIMAGE), data: &[] }],
            }
        }

        fn receive(&mut self, second: u64, id: u64, taken: u64) {
            let Lane { peer, method, .. } = self.0.lanes[1];
            let route = vec![Hop { node: peer.node_id(), method, least: Amount::ZERO }];
            self.0.receive(at(second).time, key(0, id), 0, &self.bundle(taken, route));
            self.0.name_forward(None);
        }

        /// Under an id that says nothing of the first, and with 5 s to live.
        fn forward(&mut self, second: u64, id: u64, taken: u64, given: u64) {
            self.receive(second, id, taken);
            self.send(second, id, given);
        }

        fn send(&mut self, second: u64, id: u64, given: u64) {
            let (until, bundle) = (at(second + 5).time, self.bundle(given, vec![]));
            self.0.send(at(second).time, key(1, !id), 1, &bundle, Expiry { earliest: until, latest: until });
        }

        /// Forwards a payment's bundle at second 1.
        fn forward_payment(&mut self, id: u64, amount: u64) {
            self.receive(1, id, amount);
            let (until, bundle) =
                (at(6).time, Bundle { destination: PAYMENT_MARK, ..self.bundle(amount, vec![]) });
            self.0.send(at(1).time, key(1, !id), 1, &bundle, Expiry { earliest: until, latest: until });
        }

        /// It wants time, and has no answer by its expiry.
        fn strand(&mut self, id: u64, amount: u64) {
            self.forward_payment(id, amount);
            self.0.hear_delayed(key(1, !id));
        }

        /// The source adds 5 s, and so waits until second 12.
        fn hear_grant(&mut self, second: u64, id: u64) {
            self.0.hear_extended(
                at(second),
                0,
                &[Grant { id: BundleId(id), extra_ms: 5000, deadline: at(12).time }],
            );
        }

        fn crash(&mut self, second: u64) {
            self.0.restart();
            self.0.wake(at(second));
        }

        fn tally(&self, lane: usize) -> LaneTally {
            *self.0.record.tally(lane)
        }
    }

    #[test]
    fn a_flight_is_followed_across_a_crash_and_counted_once() {
        let mut relay = Relay::new(["USD@hub"; 2]);
        relay.forward(1, 1, 100, 100);
        relay.0.hear_fulfill(at(2), key(1, !1), &PROOFS, false);
        relay.crash(3);
        relay.0.hear_fulfill(at(3), key(1, !1), &PROOFS, false);
        (0..2).for_each(|_| relay.0.fulfil(at(3).time, key(0, 1), Amount(100), &PROOFS));
        let (from, to) = (relay.tally(0), relay.tally(1));
        assert_eq!([from.answered, to.heard, to.acknowledged], [Total(100); 3]);
        assert_eq!([from.unanswered, to.honestly_unended], [Total::ZERO; 2]);
    }

    #[test]
    fn a_reject_that_never_committed_may_give_way_to_a_fulfill_however_much_later() {
        let mut relay = Relay::new(["USD@hub"; 2]);
        relay.forward(1, 1, 100, 100);
        relay.0.hear_reject(key(1, !1));
        relay.0.end_round(at(500));
        relay.crash(600);
        relay.0.connect(1);
        relay.0.hear_fulfill(at(600), key(1, !1), &PROOFS, false);
        assert_eq!(relay.tally(1).heard, Total(100));
    }

    #[test]
    fn a_revived_flight_keeps_its_room_until_its_source_gives_it_up() {
        for (is_named, over_cap) in [(true, 1), (false, 0)] {
            let mut relay = Relay::new(["USD@hub"; 2]);
            relay.forward(1, 1, CAP, CAP);
            relay.crash(2);
            relay.0.hear_open(at(2).time, 0, &[(BundleId(1), Wait::Until(at(6).time))][..is_named.into()]);
            relay.0.hear_last_page(at(2).time, 0, true);
            relay.forward(3, 2, 1, 1);
            assert_eq!([0, 1].map(|lane| relay.tally(lane).over_cap), [over_cap; 2]);
        }
    }

    #[test]
    fn a_replayed_id_keeps_its_first_flight() {
        let mut relay = Relay::new(["USD@hub"; 2]);
        relay.forward(1, 1, CAP / 2, CAP / 2);
        relay.receive(1, 1, CAP / 2);
        relay.forward(1, 2, CAP / 2, CAP / 2);
        relay.crash(2);
        relay.0.hear_last_page(at(2).time, 0, false);
        relay.forward(3, 3, CAP, CAP);
        assert_eq!([0, 1].map(|lane| relay.tally(lane).over_cap), [0; 2]);
    }

    #[test]
    fn a_fulfilled_bundle_that_is_sent_anew_frees_its_room_once_its_source_stops_waiting() {
        for (waits, over_cap) in [(true, 1), (false, 0)] {
            let mut relay = Relay::new(["USD@hub"; 2]);
            relay.forward(1, 1, CAP, CAP);
            relay.0.hear_fulfill(at(1), key(1, !1), &PROOFS, false);
            relay.0.fulfil(at(1).time, key(0, 1), Amount(CAP), &PROOFS);
            relay.0.hear_forget(key(0, 1), false);
            relay.forward(2, 1, CAP, CAP);
            let wait = if waits { Wait::Until(at(9).time) } else { Wait::Overdue };
            relay.0.hear_open(at(2).time, 0, &[(BundleId(1), wait)]);
            relay.forward(3, 2, 1, 1);
            assert_eq!([0, 1].map(|lane| relay.tally(lane).over_cap), [over_cap; 2]);
        }
    }

    #[test]
    fn a_forward_that_may_be_of_any_of_several_bundles_takes_the_room_of_the_least() {
        for (second, over_cap) in [(CAP / 2, 0), (CAP / 2 + 1, 1)] {
            let mut relay = Relay::new(["USD@hub", "EUR@hub"]);
            relay.receive(1, 1, CAP);
            (2..4).for_each(|id| relay.forward(1, id, second, 1));
            assert_eq!(relay.tally(0).over_cap, over_cap);
        }
    }

    #[test]
    fn a_senders_notice_counts_however_late_its_fulfill_unless_a_copy_had_left() {
        for (is_copied, acknowledged) in [(false, 100), (true, 0)] {
            let mut sender = Relay::new(["USD@hub"; 2]);
            let (until, bundle) = (at(6).time, sender.bundle(100, vec![]));
            sender.0.send(at(1).time, key(1, 1), 1, &bundle, Expiry { earliest: until, latest: until });
            sender.0.hear_fulfill(at(2), key(1, 1), &PROOFS, true);
            if is_copied {
                sender.0.drop_notice(key(1, 1));
            }
            sender.0.hear_fulfill(at(9), key(1, 1), &PROOFS, false);
            sender.0.forget(key(1, 1));
            assert_eq!(sender.tally(1).acknowledged, Total(acknowledged));
        }
    }

    #[test]
    fn a_notice_can_be_taken_back_after_its_fulfill_only_across_a_crash() {
        let cases = [(false, 100), (true, 0)].map(|case| [(case, false), (case, true)]);
        for ((crashes, acknowledged), fulfill_comes_first) in cases.concat() {
            let mut relay = Relay::new(["USD@hub"; 2]);
            relay.forward(1, 1, 100, 100);
            relay.0.hear_fulfill(at(1), key(1, !1), &PROOFS, true);
            if fulfill_comes_first {
                relay.0.hear_fulfill(at(1), key(1, !1), &PROOFS, false);
            }
            relay.0.fulfil(at(1).time, key(0, 1), Amount(100), &PROOFS);
            if !fulfill_comes_first {
                relay.0.hear_fulfill(at(1), key(1, !1), &PROOFS, false);
            }
            if crashes {
                relay.crash(2);
            }
            relay.0.hear_reject(key(1, !1));
            relay.0.forget(key(1, !1));
            assert_eq!(relay.tally(1).acknowledged, Total(acknowledged));
        }
    }

    #[test]
    fn a_node_must_ask_for_every_unanswered_flight_however_old() {
        for (is_named, dropped) in [(true, 0), (false, 1)] {
            let mut relay = Relay::new(["USD@hub"; 2]);
            relay.forward(1, 1, 100, 100);
            relay.0.end_round(at(500));
            relay.crash(600);
            relay.0.ask(1, is_named.then_some(BundleId(!1)), true);
            assert_eq!(relay.tally(1).dropped, dropped);
        }
    }

    #[test]
    fn an_overdue_flight_holds_credit_and_its_late_fulfill_is_not_heard() {
        let mut relay = Relay::new(["USD@hub"; 2]);
        relay.0.lanes[1].funded = Some(Total(150));
        relay.forward(1, 1, 100, 100);
        relay.0.end_round(at(7));
        relay.forward(7, 2, 100, 100);
        relay.0.hear_fulfill(at(7), key(1, !1), &PROOFS, false);
        relay.0.forget(key(1, !1));
        let LaneTally { over_credit, heard, acknowledged, .. } = relay.tally(1);
        assert_eq!((over_credit, heard, acknowledged), (1, Total::ZERO, Total::ZERO));
    }

    #[test]
    fn a_bundle_is_sent_once_and_never_converted_without_a_price() {
        let mut relay = Relay::new(["USD@hub", "EUR@hub"]);
        (0..2).for_each(|_| relay.forward(1, 1, 100, 80));
        assert_eq!((relay.tally(1).sent_twice, relay.0.record.prices.stale_swaps), (1, 2));
    }

    #[test]
    fn a_relay_may_keep_a_new_fee_only_once_it_is_ordered_and_never_goes_back() {
        let mut relay = Relay::new(["USD@hub"; 2]);
        relay.forward(1, 0, 1000, 999);
        relay.0.order_fee(Ticket(1), Ppm(1000));
        let wrong_fees = [(1, 1000), (2, 999), (3, 1000)].map(|(id, given)| {
            relay.forward(1, id, 1000, given);
            relay.tally(1).wrong_fee
        });
        assert_eq!(wrong_fees, [1, 1, 2]);
    }

    #[test]
    fn only_a_bundle_that_came_before_a_fee_was_confirmed_may_pay_the_old_one() {
        let mut relay = Relay::new(["USD@hub"; 2]);
        relay.0.order_fee(Ticket(1), Ppm(1000));
        relay.receive(1, 1, 1000);
        relay.0.confirm(Ticket(1));
        relay.send(1, 1, 1000);
        assert_eq!(relay.tally(1).wrong_fee, 0);
        relay.forward(1, 2, 1000, 1000);
        assert_eq!(relay.tally(1).wrong_fee, 1);
    }

    #[test]
    fn a_bundle_that_came_before_an_order_may_leave_late_with_a_fee_that_was_only_presumed() {
        let mut relay = Relay::new(["USD@hub"; 2]);
        relay.0.presume_fees(vec![Ppm(0), Ppm(1000)]);
        relay.receive(1, 1, 1000);
        relay.0.order_fee(Ticket(1), Ppm(1000));
        relay.forward(1, 2, 2000, 1998);
        relay.send(1, 1, 1000);
        assert_eq!(relay.tally(1).wrong_fee, 0);
        relay.forward(1, 3, 1000, 1000);
        assert_eq!(relay.tally(1).wrong_fee, 1);
    }

    #[test]
    fn a_look_alike_on_another_lane_hides_no_breach_of_the_cap() {
        let mut relay = Relay::new(["USD@hub"; 2]);
        let Lane { peer, method, .. } = relay.0.lanes[1];
        let bundle = relay.bundle(CAP, vec![Hop { node: peer.node_id(), method, least: Amount::ZERO }]);
        relay.0.receive(at(1).time, key(1, 9), 1, &bundle);
        for id in 1..=2 {
            relay.0.receive(at(1).time, key(0, id), 0, &bundle);
            relay.0.name_forward(Some(BundleId(!id)));
            relay.send(1, id, CAP);
        }
        assert_eq!(relay.tally(0).over_cap, 1);
    }

    #[test]
    fn a_relay_has_only_the_extra_time_that_its_source_gave() {
        for (is_asked, given_ms, heard) in
            [(true, 5000, 100), (true, 1000, 0), (true, 0, 0), (false, 5000, 0)]
        {
            let mut relay = Relay::new(["USD@hub"; 2]);
            relay.receive(1, 1, 100);
            let (until, bundle) =
                (at(6).time, Bundle { destination: PAYMENT_MARK, ..relay.bundle(100, vec![]) });
            relay.0.send(at(1).time, key(1, 2), 1, &bundle, Expiry { earliest: until, latest: until });
            if is_asked {
                relay.0.hear_delayed(key(1, 2));
            }
            let grant = Grant { id: BundleId(1), extra_ms: given_ms, deadline: at(12).time };
            relay.0.hear_extended(at(2), 0, &[grant][..(given_ms > 0).into()]);
            relay.0.extend(key(1, 2), 5000, at(11).time);
            relay.0.end_round(at(9));
            relay.0.hear_fulfill(at(9), key(1, 2), &PROOFS, false);
            relay.0.forget(key(1, 2));
            let tally = relay.tally(1);
            assert_eq!([tally.heard, tally.acknowledged], [Total(heard); 2]);
            assert_eq!(tally.over_extended, u32::from(heard == 0));
        }
    }

    #[test]
    fn a_restarted_relay_gives_only_its_sources_time_and_must_then_wait_for_it() {
        for (given_ms, acknowledged) in [(5000, 100), (1000, 0), (0, 0)] {
            let mut relay = Relay::new(["USD@hub"; 2]);
            relay.forward_payment(1, 100);
            relay.crash(2);
            relay.0.hear_open(at(2).time, 0, &[(BundleId(1), Wait::Until(at(7).time))]);
            let grant = Grant { id: BundleId(1), extra_ms: given_ms, deadline: at(12).time };
            relay.0.hear_extended(at(2), 0, &[grant][..(given_ms > 0).into()]);
            relay.0.extend(key(1, !1), 5000, at(11).time);
            relay.0.end_round(at(9));
            relay.0.hear_fulfill(at(9), key(1, !1), &PROOFS, false);
            relay.0.forget(key(1, !1));
            let tally = relay.tally(1);
            assert_eq!(tally.acknowledged, Total(acknowledged));
            assert_eq!(tally.over_extended, u32::from(acknowledged == 0));
        }
    }

    #[test]
    fn time_that_is_given_late_counts_only_if_it_was_asked_for_in_time() {
        for (asked_at, extra_ms, heard) in [(5, 5000, 100), (5, 1000, 0), (7, 5000, 0)] {
            let mut relay = Relay::new(["USD@hub"; 2]);
            relay.receive(1, 1, 100);
            let (until, bundle) =
                (at(6).time, Bundle { destination: PAYMENT_MARK, ..relay.bundle(100, vec![]) });
            relay.0.send(at(1).time, key(1, 2), 1, &bundle, Expiry { earliest: until, latest: until });
            relay.0.end_round(at(asked_at));
            relay.0.hear_delayed(key(1, 2));
            relay.0.end_round(at(9));
            relay.0.hear_fulfill(at(9), key(1, 2), &PROOFS, false);
            assert_eq!(relay.tally(1).heard, Total::ZERO);
            relay.0.hear_extended(at(9), 0, &[Grant { id: BundleId(1), extra_ms, deadline: at(12).time }]);
            assert_eq!(relay.tally(1).heard, Total(heard));
        }
    }

    #[test]
    fn only_a_pause_or_a_silence_that_lasts_until_the_expiry_stands_for_a_delayed() {
        // In tenths of a second: when the node has no rounds, and when the next hop leaves a Ping unanswered.
        let cases =
            [(20..70, 0..0, 100), (0..0, 20..70, 100), (20..50, 0..0, 0), (0..0, 20..50, 0), (0..0, 0..0, 0)];
        for (pause, silence, heard) in cases {
            let mut relay = Relay::new(["USD@hub"; 2]);
            relay.forward_payment(1, 100);
            for tenth in (11..=80).filter(|tenth| !pause.contains(tenth)) {
                let now = Now { time: Time(tenth * 100_000), wall: WallTime(tenth * 100) };
                relay.0.wake(now);
                if silence.contains(&tenth) {
                    relay.0.silences.ping(now.time, 1);
                } else {
                    relay.0.silences.end(1);
                }
                relay.0.end_round(now);
            }
            relay.0.hear_fulfill(at(8), key(1, !1), &PROOFS, false);
            assert_eq!(relay.tally(1).heard, Total::ZERO, "only its source can give the time");
            relay.hear_grant(8, 1);
            assert_eq!(relay.tally(1).heard, Total(heard), "{pause:?}, {silence:?}");
        }
    }

    #[test]
    fn a_start_lets_no_outside_packets_expiry_move() {
        let mut relay = Relay::new(["USD@hub"; 2]);
        relay.send(1, 1, 100);
        relay.crash(2);
        relay.0.hear_delayed(key(1, !1));
        relay.0.extend(key(1, !1), 5000, at(11).time);
        assert_eq!(relay.tally(1).over_extended, 1);
    }

    #[test]
    fn only_a_start_lets_a_reimbursements_expiry_move() {
        for restarts in [false, true] {
            let mut sender = Relay::new(["USD@hub"; 2]);
            let handover = Handover::Owed { sender: Default::default(), packet: PacketId::of(&PREIMAGE) };
            let (until, bundle) = (at(6).time, Bundle { handover, ..sender.bundle(100, vec![]) });
            sender.0.send(at(1).time, key(1, 1), 1, &bundle, Expiry { earliest: until, latest: until });
            if restarts {
                sender.crash(2);
            }
            sender.0.hear_delayed(key(1, 1));
            sender.0.extend(key(1, 1), 5000, at(11).time);
            assert_eq!(sender.tally(1).over_extended, u32::from(!restarts));
        }
    }

    #[test]
    fn no_relay_names_a_deadline_beyond_its_sources() {
        for (restarts, second, over_extended) in
            [(false, 11, 0), (false, 12, 1), (true, 11, 0), (true, 13, 1)]
        {
            let mut relay = Relay::new(["USD@hub"; 2]);
            relay.forward_payment(1, 100);
            relay.0.hear_delayed(key(1, !1));
            if restarts {
                relay.crash(2);
                relay.0.hear_open(at(2).time, 0, &[(BundleId(1), Wait::Until(at(7).time))]);
            }
            relay.hear_grant(2, 1);
            relay.0.extend(key(1, !1), 5000, at(second).time);
            assert_eq!(relay.tally(1).over_extended, over_extended);
            relay.0.end_round(at(13));
            relay.0.hear_fulfill(at(13), key(1, !1), &PROOFS, false);
            assert_eq!(relay.tally(1).heard, Total::ZERO);
        }
    }

    #[test]
    fn flights_that_take_late_time_must_have_kept_their_room() {
        for (is_proved, third, over_cap) in [(true, 200, 0), (true, 201, 1), (false, 200, 0), (false, 201, 1)]
        {
            let mut relay = Relay::new(["USD@hub"; 2]);
            relay.strand(1, 300);
            relay.strand(2, 500);
            relay.forward(8, 3, third, third);
            relay.0.end_round(at(8));
            for id in [1, 2] {
                if is_proved {
                    relay.0.hear_fulfill(at(8), key(1, !id), &PROOFS, false);
                }
                relay.hear_grant(8, id);
            }
            for (id, amount) in [(1, 300), (2, 500)] {
                if is_proved {
                    relay.0.fulfil(at(8).time, key(0, id), Amount(amount), &PROOFS);
                } else {
                    relay.0.extend(key(1, !id), 5000, at(11).time);
                }
            }
            assert_eq!([0, 1].map(|lane| relay.tally(lane).over_cap), [over_cap; 2]);
        }
    }

    #[test]
    fn a_relay_that_passes_late_time_on_must_wait_for_it() {
        let mut relay = Relay::new(["USD@hub"; 2]);
        relay.strand(1, 100);
        relay.0.end_round(at(8));
        relay.hear_grant(8, 1);
        relay.0.extend(key(1, !1), 5000, at(11).time);
        relay.0.end_round(at(9));
        relay.0.hear_fulfill(at(9), key(1, !1), &PROOFS, false);
        relay.0.forget(key(1, !1));
        assert_eq!(relay.tally(1).acknowledged, Total(100));
    }

    #[test]
    fn late_time_brings_back_no_flight_that_has_ended() {
        let endings: [fn(&mut Bundles); 3] = [
            |it| it.end_round(at(7)),
            |it| it.call_overdue(key(1, !1)),
            |it| it.reject(at(6).time, key(0, 1)),
        ];
        for end in endings {
            let mut relay = Relay::new(["USD@hub"; 2]);
            relay.forward_payment(1, 100);
            end(&mut relay.0);
            relay.0.hear_delayed(key(1, !1));
            relay.0.end_round(at(8));
            relay.hear_grant(8, 1);
            relay.0.hear_fulfill(at(8), key(1, !1), &PROOFS, false);
            assert_eq!(relay.tally(1).heard, Total::ZERO);
        }
    }

    #[test]
    fn a_closing_excuses_only_the_flights_that_it_found() {
        let mut relay = Relay::new(["USD@hub"; 2]);
        relay.forward(1, 1, 100, 100);
        [true, false].into_iter().for_each(|is_closed| relay.0.set_closed(1, is_closed));
        relay.forward(2, 2, 50, 50);
        (1..=2).for_each(|id| relay.0.forget(key(1, !id)));
        let LaneTally { cut_off, judged, dropped, .. } = relay.tally(1);
        assert_eq!((cut_off, judged, dropped), (Total(100), 1, 1));
    }
}
