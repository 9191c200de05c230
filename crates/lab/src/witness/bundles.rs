//! Follows each bundle from its Prepare to its answer.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tallow_engine::frame::{Bundle, BundleId, Handover, Proof};
use tallow_engine::{LONGEST_EXPIRY, LONGEST_SWAP_EXPIRY, Limits, MARGIN, MESH_PREFIX};
use tallow_money::{Amount, Method, Ppm, Total};
use tallow_wire::{NodeId, Now, PublicKey, Time, sha256};

use super::clock::Expiry;
use super::lag::Lag;
use super::prices::PriceWatch;
use super::record::{Key, Mark, Record, Way};

/// How far the node's own idea of an expiry may lie from the one that its frames show.
const GRACE: Duration = Duration::from_millis(100);
/// The deadline of a question that only the next hop may answer. Any other question has zero.
const PASSED_FOR_RELAYS: Time = Time(1);
/// What a sender gives the last hop of its route.
const LAST_HOP_EXPIRY: Duration = Duration::from_secs(4);
/// The most that a node takes off its wait, for the round trip of its commit.
const FARTHEST_MIRROR: Duration = Duration::from_secs(1);
/// A bundle that nothing has been said about for this long is no longer followed.
const PATIENCE: Duration = Duration::from_secs(60);
/// How far ahead expiries are listed. Nearly every bundle has ended before it comes this near to its own.
const HORIZON: Duration = Duration::from_secs(1);

pub struct Lane {
    pub peer: PublicKey,
    pub method: Method,
    /// Of the hold that the node pays into, once the hub has reported it in this life. Releases are left out:
    /// one may come between a bundle's check and its leaving.
    pub funded: Option<Total>,
    pub lag: Lag,
    is_honest: bool,
    limits: Limits,
    flying_out: Total,
    /// Only what was forwarded: the wire does not show when the node admits a bundle that ends there.
    flying_in: Total,
}

pub struct Bundles {
    pub lanes: Vec<Lane>,
    pub record: Record,
    pub prices: PriceWatch,
    first_fee: Ppm,
    /// Honest peers pass on a hostile node's replays, so with one anywhere, no `Forget` can be believed.
    expects_replays: bool,
    received: FxHashMap<Key, Received>,
    sent: FxHashMap<Key, Sent>,
    /// Those of flying bundles, up to `listed_until`. An overspender breaches with each bundle, so no scan will do.
    expiries: BinaryHeap<Reverse<(Time, Key)>>,
    listed_until: Time,
    /// A forward that does not wait is of the bundle that the node is dealing with.
    last_received: Option<(Key, Received)>,
    /// Forwards that wait for the node's disk, by the id that the node says they will leave under.
    waiting: FxHashMap<BundleId, (Key, Received)>,
    /// The node's first round.
    pub started: Option<Time>,
    /// The node has fired every timer up to here.
    last_round: Now,
    next_sweep: Time,
}

#[derive(Clone, Copy)]
struct Received {
    lane: usize,
    value: Amount,
    conditions: Conditions,
    at: Time,
    deadline: Time,
    forward: Option<Key>,
    had_stale_prices: bool,
    /// The node asked about this value in place of the one that came last, and so may count no other.
    is_earlier_copy: bool,
}

struct Sent {
    lane: usize,
    value: Amount,
    conditions: Conditions,
    expiry: Expiry,
    /// The lane and value of the bundle that this one forwards.
    cause: Option<(usize, Amount)>,
    stage: Stage,
    /// It asks with no live price. A Fulfill for more than this, which a priced copy offered, would make a new swap.
    stale_above: Option<Amount>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Flying,
    /// The node may have given up on it, and freed its room.
    Doubtful,
    Fulfilled,
}

/// Stands for a bundle's conditions, in order, without keeping them.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Conditions(u64);

impl Conditions {
    fn new(hashes: impl Iterator<Item = [u8; 32]>) -> Self {
        let word = |hash: [u8; 32]| u64::from_le_bytes(*hash.first_chunk().expect("32 bytes hold 8"));
        Self(hashes.fold(0, |sum, hash| sum.wrapping_mul(31).wrapping_add(word(hash))))
    }

    fn of(bundle: &Bundle<'_>) -> Self {
        Self::new(bundle.parts.iter().map(|part| part.condition))
    }

    fn met_by(proofs: &[Proof<'_>]) -> Self {
        Self::new(proofs.iter().map(|proof| sha256(&proof.preimage)))
    }
}

impl Lane {
    pub fn new(peer: PublicKey, is_honest: bool, method: Method, limits: Limits) -> Self {
        Self {
            peer,
            is_honest,
            method,
            funded: None,
            lag: Lag::default(),
            limits,
            flying_out: Total::ZERO,
            flying_in: Total::ZERO,
        }
    }
}

impl Sent {
    /// The cause, if the node converted it.
    fn conversion(&self, lanes: &[Lane]) -> Option<(usize, Amount)> {
        self.cause.filter(|(lane, value)| lanes[*lane].method != lanes[self.lane].method && value.0 > 0)
    }

    /// The tally that holds it until it is seen to end, and its value there.
    fn unended<'a>(&self, lanes: &[Lane], record: &'a mut Record) -> (&'a mut Total, Total) {
        match self.cause.filter(|(lane, _)| !lanes[*lane].is_honest) {
            Some((lane, taken)) => (&mut record.tally_mut(lane).left_unended, taken.total()),
            None => (&mut record.tally_mut(self.lane).honestly_unended, self.value.total()),
        }
    }

    fn count_end(&self, lanes: &[Lane], record: &mut Record) {
        let (unended, value) = self.unended(lanes, record);
        *unended = unended.saturating_sub(value);
    }

    fn is_due(&self, by: Time) -> bool {
        self.stage == Stage::Flying && self.expiry.earliest <= by
    }

    fn leave_flight(&mut self, lanes: &mut [Lane], stage: Stage) {
        if std::mem::replace(&mut self.stage, stage) == Stage::Flying {
            lanes[self.lane].flying_out -= self.value;
            if let Some((lane, value)) = self.cause {
                lanes[lane].flying_in -= value;
            }
        }
    }
}

impl Bundles {
    pub fn new(lanes: Vec<Lane>, prices: PriceWatch, fee: Ppm, expects_replays: bool) -> Self {
        Self {
            record: Record::new(lanes.len()),
            lanes,
            prices,
            first_fee: fee,
            expects_replays,
            received: FxHashMap::default(),
            sent: FxHashMap::default(),
            expiries: BinaryHeap::new(),
            listed_until: Time(0),
            last_received: None,
            waiting: FxHashMap::default(),
            started: None,
            last_round: Now::default(),
            next_sweep: Time(0),
        }
    }

    pub fn receive(&mut self, now: Time, key: Key, lane: usize, bundle: &Bundle<'_>) {
        let Ok(value) = bundle.value() else { return };
        // A node forgets old Fulfills, so it may be paid again for a bundle that it has had before.
        self.record.tally_mut(lane).unanswered += value;
        let (least, most) = match self.record.mark(&key) {
            Some(Mark::Fulfilled) => return,
            Some(Mark::Received { least, most }) => (least.min(value), most.max(value)),
            Some(Mark::Sent { .. }) | None => (value, value),
        };
        self.record.set_mark(key, Some(Mark::Received { least, most }));
        let received = Received {
            lane,
            value,
            conditions: Conditions::of(bundle),
            at: now,
            deadline: bundle.deadline,
            forward: None,
            had_stale_prices: self.prices.is_stale(now),
            is_earlier_copy: false,
        };
        self.received.entry(key).or_insert(received);
        self.last_received = Some((key, received));
    }

    pub fn handled(&mut self, forwards_as: impl Fn(NodeId, BundleId) -> Option<BundleId>) {
        if let Some((key, copy)) = self.last_received.take()
            && self.received.get(&key).is_some_and(|received| received.forward.is_none())
            && let Some(id) = forwards_as(self.lanes[copy.lane].peer.node_id(), key.id)
        {
            // A duplicate changes nothing of a forward that waits.
            if self.waiting.get(&id).is_none_or(|(_, first)| first.at < self.received[&key].at) {
                self.waiting.insert(id, (key, copy));
            }
        }
    }

    /// The bundle that the one which leaves under `id` forwards.
    fn take_cause(&mut self, id: BundleId, conditions: Conditions) -> Option<(Key, Received)> {
        // A copy from before the node's last answer has ended, and its deadline with it.
        let is_open =
            |(key, copy): &(Key, Received)| self.received.get(key).is_some_and(|it| it.at <= copy.at);
        let waited = self.waiting.remove(&id).filter(is_open);
        let at_once = self.last_received.take_if(|(_, received)| received.conditions == conditions);
        at_once.or(waited.filter(|(_, received)| received.conditions == conditions))
    }

    pub fn send(&mut self, now: Time, key: Key, lane: usize, bundle: &Bundle<'_>, mut expiry: Expiry) {
        let Ok(value) = bundle.value() else { return };
        let conditions = Conditions::of(bundle);
        // Such a repeat asks for its first copy's answer. Its sender waits as long as for a new bundle, from a moment
        // that the wire does not show. A relay waits as long as the hop before it.
        let only_asks = bundle.resent && bundle.deadline <= PASSED_FOR_RELAYS;
        if only_asks {
            let wait = LAST_HOP_EXPIRY + MARGIN * (bundle.route.len() as u32 + 1);
            expiry = Expiry { earliest: now, latest: now + wait };
        }
        self.doubt(now - GRACE);
        // A witness outlives a node that starts again within its process.
        let offered = self.most_offered(&key).filter(|_| bundle.resent || self.expects_replays);
        if let Some(first) = self.sent.get_mut(&key) {
            if (first.stage, first.value, first.conditions) == (Stage::Flying, value, conditions) {
                if !only_asks {
                    first.expiry = expiry;
                    self.list(key, expiry);
                }
                return;
            }
            // A new bundle under an old id.
            self.end(key);
        }
        let mut forwarded = self.take_cause(key.id, conditions);
        if let Some((cause, received)) = forwarded.as_mut().filter(|_| only_asks)
            && let Some(value) = self.earlier_copy(cause, received, lane, value)
        {
            *received = Received { value, deadline: Time(0), is_earlier_copy: true, ..*received };
        }
        // Its own question about a packet for an ILP client lasts until the next hop answers.
        if only_asks
            && forwarded.is_none()
            && (bundle.handover != Handover::Repeatable || !bundle.destination.starts_with(MESH_PREFIX))
        {
            expiry.latest = now + PATIENCE;
        }
        if let Some((_, received)) = forwarded.filter(|_| only_asks) {
            // A question that it passes on brought no time. It waits until all from before its start has expired, and
            // a margin longer than the next hop will.
            let until =
                self.started.unwrap_or(now) + LONGEST_EXPIRY + MARGIN * (bundle.route.len() as u32 + 3);
            let (earliest, latest) = match received.deadline {
                Time(0) => (until, until.min(now + LONGEST_EXPIRY)),
                deadline => (deadline - MARGIN, deadline.min(now + LONGEST_EXPIRY)),
            };
            let earliest = (earliest - FARTHEST_MIRROR).min(received.at + LONGEST_SWAP_EXPIRY);
            expiry = Expiry { earliest, latest };
        }
        self.list(key, expiry);
        let is_stale = forwarded.is_some_and(|(_, it)| it.had_stale_prices);
        let cause = forwarded.map(|(cause, received)| {
            self.received.insert(cause, Received { forward: Some(key), ..received });
            self.lanes[received.lane].flying_in += received.value;
            (received.lane, received.value)
        });
        self.lanes[lane].flying_out += value;
        let mut sent =
            Sent { lane, value, conditions, expiry, cause, stage: Stage::Flying, stale_above: None };
        if sent.conversion(&self.lanes).is_some() && is_stale {
            if only_asks {
                sent.stale_above = Some(offered.unwrap_or_default());
            } else {
                self.record.count_prices(|tally| tally.stale_swaps += 1);
            }
        }
        // The wire does not show which of a maker's own bundles it has converted.
        let may_be_swap =
            sent.conversion(&self.lanes).is_some() || (cause.is_none() && self.prices.is_maker());
        let most = sent.stale_above.unwrap_or(value.max(offered.unwrap_or_default()));
        self.record.set_mark(key, may_be_swap.then_some(Mark::Sent { most }));
        if let Some((from, taken)) = cause
            && self.lanes[from].method == self.lanes[lane].method
            && !self.keeps_fee(taken, value)
        {
            self.record.tally_mut(lane).wrong_fee += 1;
        }
        let (unended, value) = sent.unended(&self.lanes, &mut self.record);
        *unended += value;
        self.sent.insert(key, sent);
        self.check_room(now, lane, cause.map(|(lane, _)| lane));
    }

    /// The fee that the node was last seen to keep, and then those that were ordered since. A crash may undo an order.
    fn fees(&self) -> &[Ppm] {
        if self.record.fees().is_empty() { std::slice::from_ref(&self.first_fee) } else { self.record.fees() }
    }

    pub fn order_fee(&mut self, fee: Ppm) {
        self.record.set_fees([self.fees(), &[fee]].concat());
    }

    fn fee_between(&self, taken: Amount, given: Amount) -> Option<usize> {
        self.fees().iter().position(|fee| fee.take_from(taken) == given)
    }

    /// Once it has kept a newer fee, it may not go back to an older one.
    fn keeps_fee(&mut self, taken: Amount, given: Amount) -> bool {
        let kept = self.fee_between(taken, given);
        if let Some(place @ 1..) = kept {
            self.record.set_fees(self.fees()[place..].to_vec());
        }
        kept.is_some()
    }

    /// The value of another copy of `received`, if that is the one for which the node would give `given` on `lane`.
    fn earlier_copy(&self, key: &Key, received: &Received, lane: usize, given: Amount) -> Option<Amount> {
        let Some(Mark::Received { least, most }) = self.record.mark(key) else { return None };
        let is_relayed = self.lanes[received.lane].method == self.lanes[lane].method;
        let taken =
            [received.value, least, most].into_iter().find(|it| self.fee_between(*it, given).is_some());
        taken.filter(|taken| is_relayed && *taken != received.value)
    }

    fn most_offered(&self, key: &Key) -> Option<Amount> {
        if let Some(Mark::Sent { most }) = self.record.mark(key) { Some(most) } else { None }
    }

    /// A replay brings a swap back after its answer, and the next hop may then give that answer again.
    fn forget_offer(&mut self, key: Key) {
        if !self.expects_replays {
            self.record.set_mark(key, None);
        }
    }

    fn list(&mut self, key: Key, expiry: Expiry) {
        if expiry.earliest <= self.listed_until {
            self.expiries.push(Reverse((expiry.earliest, key)));
        }
    }

    /// Rules 2 and 3.
    fn check_room(&mut self, now: Time, out: usize, cause: Option<usize>) {
        if self.breaches(out, cause) == [false; 3] {
            return;
        }
        self.doubt(now + GRACE);
        let [over_credit, over_cap, over_cap_in] = self.breaches(out, cause);
        self.record.tally_mut(out).over_credit += u32::from(over_credit);
        self.record.tally_mut(out).over_cap += u32::from(over_cap);
        self.record.tally_mut(cause.unwrap_or(out)).over_cap += u32::from(over_cap_in);
    }

    /// Takes out of flight whatever expires by `until`.
    fn doubt(&mut self, until: Time) {
        if until > self.listed_until {
            self.listed_until = until + HORIZON;
            let near = self.sent.iter().filter(|(_, sent)| sent.is_due(self.listed_until));
            self.expiries = near.map(|(key, sent)| Reverse((sent.expiry.earliest, *key))).collect();
        }
        while let Some(&Reverse((expiry, key))) = self.expiries.peek()
            && expiry <= until
        {
            self.expiries.pop();
            if let Some(sent) = self.sent.get_mut(&key).filter(|sent| sent.is_due(until)) {
                sent.leave_flight(&mut self.lanes, Stage::Doubtful);
            }
        }
    }

    fn breaches(&self, out: usize, cause: Option<usize>) -> [bool; 3] {
        let Lane { funded, limits, flying_out, .. } = self.lanes[out];
        let over_cap_in = |lane: &Lane| lane.flying_in > lane.limits.cap_in.unwrap_or(lane.limits.cap);
        [
            funded.is_some_and(|funded| self.record.tally(out).acknowledged + flying_out > funded),
            flying_out > limits.cap,
            cause.is_some_and(|lane| over_cap_in(&self.lanes[lane])),
        ]
    }

    pub fn fulfil(&mut self, key: Key, counted: Amount, proofs: &[Proof<'_>]) {
        match key.way {
            Way::In => self.answer(key, counted, proofs),
            Way::Out => self.hear(key, counted, proofs),
        }
    }

    fn hear(&mut self, key: Key, counted: Amount, proofs: &[Proof<'_>]) {
        let most_offered = self.most_offered(&key);
        let Some(sent) = self.sent.get_mut(&key).filter(|sent| sent.stage != Stage::Fulfilled) else {
            return;
        };
        let counts = self.last_round.time <= sent.expiry.latest + GRACE
            && Conditions::met_by(proofs) == sent.conditions;
        sent.leave_flight(&mut self.lanes, if counts { Stage::Fulfilled } else { Stage::Doubtful });
        if counts {
            if sent.stale_above.is_some_and(|priced| sent.value.min(counted) > priced) {
                self.record.count_prices(|tally| tally.stale_swaps += 1);
            }
            if let Some((lane, taken)) = sent.conversion(&self.lanes) {
                self.record.swap(self.last_round.wall, lane, taken.0.into());
                self.record.swap(self.last_round.wall, sent.lane, -i128::from(sent.value.0));
            }
            self.record.tally_mut(sent.lane).heard +=
                most_offered.unwrap_or_default().max(sent.value).min(counted);
            sent.value = sent.value.min(counted);
        }
    }

    fn answer(&mut self, key: Key, counted: Amount, proofs: &[Proof<'_>]) {
        let mark = self.record.mark(&key);
        self.record.set_mark(key, Some(Mark::Fulfilled));
        if let Some(received) = self.received.remove(&key)
            && let Some(Mark::Received { least, most }) = mark
            && Conditions::met_by(proofs) == received.conditions
        {
            // If copies of the bundle differed, the Fulfill says which of them the node counted.
            let value = counted.clamp(least, most);
            let tally = self.record.tally_mut(received.lane);
            tally.wrong_fee += u32::from(received.is_earlier_copy && counted != received.value);
            tally.unanswered = tally.unanswered.saturating_sub(value.total());
            tally.answered += value;
            self.lanes[received.lane].lag.earn(self.last_round.time);
            received.forward.into_iter().for_each(|forward| self.acknowledge(forward));
        }
    }

    fn acknowledge(&mut self, key: Key) {
        if let Entry::Occupied(entry) = self.sent.entry(key)
            && entry.get().stage == Stage::Fulfilled
        {
            let sent = entry.remove();
            self.forget_offer(key);
            self.record.tally_mut(sent.lane).acknowledged += sent.value;
            sent.count_end(&self.lanes, &mut self.record);
        }
    }

    pub fn reject(&mut self, key: Key) {
        if let Some(received) = self.received.remove(&key) {
            if let Some(Mark::Received { least: value, .. }) = self.record.mark(&key) {
                self.record.set_mark(key, None);
                let tally = self.record.tally_mut(received.lane);
                tally.unanswered = tally.unanswered.saturating_sub(value.total());
            }
            received.forward.into_iter().for_each(|forward| self.end(forward));
        } else if let Some(sent) = self.sent.get(&key).filter(|sent| sent.stage != Stage::Fulfilled) {
            sent.count_end(&self.lanes, &mut self.record);
            self.forget_offer(key);
            self.end(key);
        }
    }

    pub fn forget(&mut self, key: Key) {
        match key.way {
            Way::In if self.expects_replays => {}
            Way::In => self.record.set_mark(key, None),
            Way::Out => self.acknowledge(key),
        }
    }

    /// Its mark stays: a Reject to the previous hop may be lost, and the bundle sent again.
    fn end(&mut self, key: Key) {
        if let Some(mut sent) = self.sent.remove(&key) {
            sent.leave_flight(&mut self.lanes, Stage::Doubtful);
        }
    }

    pub fn end_round(&mut self, round: Now) {
        self.last_round = round;
        let now = round.time;
        self.started.get_or_insert(now);
        if now >= self.next_sweep {
            self.next_sweep = now + PATIENCE;
            self.received.retain(|_, received| now < received.at + PATIENCE);
            self.waiting.retain(|_, (key, _)| self.received.contains_key(key));
            for (_, mut sent) in self.sent.extract_if(|_, sent| now >= sent.expiry.latest + PATIENCE) {
                sent.leave_flight(&mut self.lanes, Stage::Doubtful);
            }
        }
    }

    pub fn in_flight(&self) -> impl Iterator<Item = (Method, Total)> {
        let mut values: Vec<_> = self.lanes.iter().map(|lane| (lane.method, lane.flying_out)).collect();
        let ending_here = self.received.values().filter(|received| received.forward.is_none());
        ending_here.for_each(|received| values[received.lane].1 += received.value);
        values.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use tallow_engine::frame::{Handover, Part};
    use tallow_wire::SecretKey;

    use super::*;

    const PREIMAGE: [u8; 32] = [1; 32];

    /// A node with no prices, and a lane in each of these methods.
    fn between(methods: [&str; 2]) -> Bundles {
        let limits = Limits::for_hold(Total::whole(2));
        let lane = |place: usize| {
            let peer = SecretKey::from_seed([place as u8; 32]).public();
            Lane::new(peer, true, methods[place].parse().unwrap(), limits)
        };
        Bundles::new(vec![lane(0), lane(1)], PriceWatch::new(None), Ppm(0), false)
    }

    fn key(peer: usize, way: Way, id: u64) -> Key {
        Key { peer, way, id: BundleId(id) }
    }

    fn repeat(amount: Amount, deadline: Time) -> Bundle<'static> {
        Bundle {
            id: BundleId(1),
            deadline,
            resent: true,
            handover: Handover::Repeatable,
            method: "USD@hub".parse().unwrap(),
            route: Vec::new(),
            destination: "",
            parts: vec![Part { amount, condition: sha256(&PREIMAGE), data: &[] }],
        }
    }

    /// A relay passes on a repeat that only asks, and that fills the cap. So much later it sends a billionth more.
    fn is_over_the_cap(deadline: Time, later: Duration) -> bool {
        let mut bundles = between(["USD@hub"; 2]);
        let (now, cap) = (Time(1), bundles.lanes[1].limits.cap.saturating_amount());
        let (passed, far) = (Expiry { earliest: Time(0), latest: Time(0) }, now + PATIENCE);
        bundles.receive(now, key(0, Way::In, 1), 0, &repeat(cap, deadline));
        bundles.send(now, key(1, Way::Out, 1), 1, &repeat(cap, Time(0)), passed);
        let expiry = Expiry { earliest: far, latest: far };
        bundles.send(now + later, key(1, Way::Out, 2), 1, &repeat(Amount(1), far), expiry);
        bundles.record.tally(1).over_cap > 0
    }

    #[test]
    fn a_repeat_that_only_asks_counts_against_the_cap_for_the_least_that_its_relay_can_wait() {
        let second = Duration::from_secs(1);
        for (deadline, least) in [(Time(1) + second * 5, second * 7 / 2), (Time(0), LONGEST_SWAP_EXPIRY)] {
            assert!(is_over_the_cap(deadline, least - GRACE - Duration::from_millis(1)));
            assert!(!is_over_the_cap(deadline, least));
        }
    }

    #[test]
    fn a_question_with_no_live_price_may_be_met_only_for_what_a_priced_copy_offered() {
        for (priced, counted, stale_swaps) in [(Some(100), 100, 0), (Some(100), 101, 1), (None, 100, 1)] {
            let mut bundles = between(["USD@hub", "EUR@hub"]);
            let (now, out) = (Time(1), key(1, Way::Out, 1));
            bundles.record.set_mark(out, priced.map(|most| Mark::Sent { most: Amount(most) }));
            bundles.receive(now, key(0, Way::In, 1), 0, &repeat(Amount(125), now + LONGEST_EXPIRY));
            bundles.send(now, out, 1, &repeat(Amount(110), Time(0)), Expiry { earliest: now, latest: now });
            bundles.fulfil(out, Amount(counted), &[Proof { preimage: PREIMAGE, data: &[] }]);
            assert_eq!(bundles.record.prices.stale_swaps, stale_swaps, "{priced:?}, {counted}");
        }
    }

    #[test]
    fn a_relay_may_keep_a_new_fee_only_once_it_is_ordered_and_never_goes_back() {
        let (mut bundles, taken, lessened) = (between(["USD@hub"; 2]), Amount(1000), Amount(999));
        assert!(!bundles.keeps_fee(taken, lessened));
        bundles.order_fee(Ppm(1000));
        assert_eq!(
            [taken, lessened, taken].map(|given| bundles.keeps_fee(taken, given)),
            [true, true, false]
        );
    }

    #[test]
    fn a_relay_may_ask_about_an_earlier_copy_only_if_it_counts_that_copy() {
        for (asked, counted, wrong_fees) in [(100, 100, 0), (100, 110, 1), (105, 105, 1)] {
            let mut bundles = between(["USD@hub"; 2]);
            let (now, from, out) = (Time(1), key(0, Way::In, 1), key(1, Way::Out, 1));
            for value in [100, 110] {
                bundles.receive(now, from, 0, &repeat(Amount(value), now + LONGEST_EXPIRY));
            }
            bundles.send(now, out, 1, &repeat(Amount(asked), Time(0)), Expiry { earliest: now, latest: now });
            bundles.fulfil(from, Amount(counted), &[Proof { preimage: PREIMAGE, data: &[] }]);
            let found: u32 = [0, 1].map(|lane| bundles.record.tally(lane).wrong_fee).iter().sum();
            assert_eq!(found, wrong_fees, "{asked}, {counted}");
        }
    }
}
