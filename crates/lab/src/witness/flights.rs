//! The bundles with money that a node has sent, each from its Prepare until the node has no more to ask about it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use tallow_engine::frame::{Proof, Wait};
use tallow_engine::{EXTRA_TIME, LONGEST_EXPIRY, MARGIN};
use tallow_money::{Amount, Total};
use tallow_wire::{Now, Time};

use super::arrivals::Conditions;
use super::clock::Expiry;
use super::lane::Lane;
use super::lingering::Lingering;
use super::record::{Key, LaneTally, Record};

/// How far the node's own idea of an expiry may lie from the one that its frames show.
pub const GRACE: Duration = Duration::from_millis(100);
/// The most that a node takes off its wait, for the round trip of its commit.
const FARTHEST_MIRROR: Duration = Duration::from_secs(1);
/// The least that a node waits for a bundle of its own after a start.
const OWN_WAIT: Duration = Duration::from_secs(7);
/// After a start a relay may wait for its source's word, and then for the Fulfill.
const LONGEST_REVIVAL: Duration = LONGEST_EXPIRY.saturating_mul(2);
/// How far ahead expiries are listed. Nearly every flight has ended before it comes this near to its own.
const HORIZON: Duration = Duration::from_secs(1);
const NEVER: Time = Time(u64::MAX / 2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flight {
    pub lane: usize,
    pub value: Amount,
    pub conditions: Conditions,
    /// `None` for a bundle of the node's own customer.
    pub source: Option<Source>,
    /// When its source stops waiting.
    pub expiry: Expiry,
    /// From its Prepare to its first deadline.
    pub life: Duration,
    pub stage: Stage,
    /// A timely Fulfill is in the lane's tally.
    pub is_heard: bool,
    /// It has left ahead of its record, and the node has not shown since that this is durable.
    pub is_early: bool,
    /// Only a notice has come, so the next hop may still reject it.
    pub is_noticed: bool,
    /// A notice came first. The node may then answer its source on that, though the Fulfill has followed.
    pub had_notice: bool,
    /// It is of a payment between Tallow nodes, or a reimbursement, which a start makes look like one. No other's expiry
    /// can move.
    pub is_payment: bool,
    /// How far its expiry may be put off, if it still may.
    pub longest: Option<Time>,
    pub delay: Delay,
    /// It wanted time before its expiry, so its source may give that afterwards.
    pub may_linger: bool,
    /// The node has sent its source a Reject.
    pub is_given_up: bool,
    /// The right preimages have come, in time or not.
    pub is_proved: bool,
    /// It is in its lane's `cut_off`, so the node may give it up.
    pub is_cut_off: bool,
    /// The node has said so in an `Open`, which waits for the disk. So no start gives it more time.
    pub was_called_overdue: bool,
    /// The node has shown that its end is durable. Until then a crash can bring it back, however old it is.
    pub is_forgotten: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delay {
    None,
    /// The next hop has asked for more time, which only the source can give.
    Asked,
    /// The most that the node may yet offer the next hop.
    Granted(Duration),
    /// What it has given the next hop. It may say that again, which adds nothing.
    Given(Duration),
}

/// The bundle that a flight forwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub key: Key,
    pub lane: usize,
    pub value: Amount,
    /// What it surely takes of that lane's cap, whichever bundle it really is.
    pub least: Amount,
    /// No other bundle has looked like it. Otherwise its answer may be that of another flight.
    pub is_certain: bool,
    /// The node has shown that it forwarded this one, whatever looked like it.
    pub is_named: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    Flying,
    /// Its source may have stopped waiting. The next hop has yet to answer.
    Overdue,
    /// `surely_counts` unless it was too close to call, or waits for the word of its source.
    Fulfilled {
        surely_counts: bool,
    },
    Rejected,
    /// It was rejected on an earlier connection, which the node may have missed or a crash undone.
    Unsure,
    /// It was early when the node crashed, so there may be no record of it.
    Unrecorded,
    /// The node has acknowledged it on a notice.
    Due,
}

#[derive(Default)]
pub struct Flights {
    /// Those of flying flights, up to `listed_until`. An overspender breaches with each bundle, so no scan will do.
    expiries: BinaryHeap<Reverse<(Time, Key)>>,
    listed_until: Time,
    /// What the pages of the node's own `Open` have named so far.
    asked: FxHashSet<Key>,
    /// Those from before the node's start whose sources have not said since that they still wait.
    revived: FxHashSet<Key>,
    /// All from before the start, each with the time up to which its source's `Extended` surely lets it wait.
    of_last_run: FxHashMap<Key, Time>,
    started: Time,
    lingering: Lingering,
    /// Those whose notices came after a second copy had left, until their answers.
    overtaken: FxHashSet<Key>,
    /// The node has fired every timer up to here.
    last_round: Now,
    last_step: Time,
}

/// What a flight's steps change, beside the flight.
pub struct Books<'a> {
    pub lanes: &'a mut [Lane],
    pub record: &'a mut Record,
}

impl Source {
    /// Otherwise it is a guess among bundles that looked alike.
    pub fn is_known(&self) -> bool {
        self.is_certain || self.is_named
    }
}

impl Flight {
    fn is_unanswered(&self) -> bool {
        matches!(self.stage, Stage::Flying | Stage::Overdue)
    }

    pub fn surely_counts(&self) -> bool {
        self.stage == Stage::Fulfilled { surely_counts: true }
    }

    /// Its end will not be seen. A Fulfill may yet count, and a notice be taken back.
    pub fn leave_open(&self, tally: &mut LaneTally) {
        if !self.is_heard {
            tally.heard += self.value;
        }
        if self.stage == Stage::Due {
            tally.acknowledged -= self.value;
        }
        if !self.is_at_stake() {
            tally.honestly_unended += self.value;
        }
    }

    fn is_at_stake(&self) -> bool {
        !matches!(self.stage, Stage::Rejected | Stage::Unsure | Stage::Unrecorded | Stage::Due)
    }

    fn has_certain_source(&self) -> bool {
        self.source.is_some_and(|source| source.is_certain)
    }

    fn is_due(&self, by: Time) -> bool {
        self.stage == Stage::Flying && self.expiry.earliest <= by
    }
}

impl Books<'_> {
    /// Adds a flight to the lanes' sums or takes it out of them, by `step`.
    fn weigh(&mut self, flight: &Flight, step: fn(&mut Total, Amount)) {
        match flight.stage {
            Stage::Flying => {
                step(&mut self.lanes[flight.lane].flying_out, flight.value);
                flight.source.into_iter().for_each(|it| step(&mut self.lanes[it.lane].flying_in, it.least));
            }
            Stage::Overdue => step(&mut self.lanes[flight.lane].overdue, flight.value),
            _ => {}
        }
    }

    /// A flight may cost the node its value unless it is rejected or counted. That is put down to a hostile source.
    fn stake(&mut self, flight: &Flight, step: fn(&mut Total, Amount)) {
        if !flight.is_at_stake() {
            return;
        }
        match flight.source.filter(|source| !self.lanes[source.lane].is_honest) {
            Some(source) => step(&mut self.record.tally_mut(source.lane).left_unended, source.value),
            None => step(&mut self.record.tally_mut(flight.lane).honestly_unended, flight.value),
        }
    }

    /// Every change of a flight's stage goes through here, so that the sums follow it.
    fn put(&mut self, key: Key, flight: Option<Flight>) {
        if let Some(before) = self.record.set_flight(key, flight) {
            self.weigh(&before, take);
            self.stake(&before, take);
        }
        if let Some(flight) = flight {
            self.weigh(&flight, add);
            self.stake(&flight, add);
        }
    }

    fn set_stage(&mut self, key: Key, flight: Flight, stage: Stage) {
        self.put(key, Some(Flight { stage, ..flight }));
    }

    /// The node has shown that it counted the flight's Fulfill.
    fn acknowledge(&mut self, key: Key) {
        if let Some(flight) =
            self.record.flight(&key).filter(|flight| flight.is_heard && flight.stage != Stage::Due)
        {
            self.record.tally_mut(flight.lane).acknowledged += flight.value;
            let flight = self.set_cut_off(flight, false);
            let is_due = flight.is_noticed || (flight.had_notice && !flight.is_forgotten);
            self.put(key, is_due.then_some(Flight { stage: Stage::Due, ..flight }));
        }
    }

    fn set_cut_off(&mut self, flight: Flight, is_cut_off: bool) -> Flight {
        if flight.is_cut_off != is_cut_off {
            let step = if is_cut_off { add } else { take };
            step(&mut self.record.tally_mut(flight.lane).cut_off, flight.value);
        }
        Flight { is_cut_off, ..flight }
    }

    /// The node will judge the lane's overdue flights by its hub.
    pub fn close(&mut self, lane: usize) {
        let is_open = |flight: &Flight| flight.lane == lane && !flight.is_forgotten;
        for (key, flight) in Vec::from_iter(self.record.flights().filter(|(_, it)| is_open(it))) {
            let flight = self.set_cut_off(flight, true);
            self.record.set_flight(key, Some(flight));
        }
    }

    fn judge(&mut self, flight: &Flight) {
        let tally = self.record.tally_mut(flight.lane);
        tally.judged += 1;
        tally.judged_value += flight.value;
    }

    fn flights_to(&self, peer: usize) -> Vec<(Key, Flight)> {
        self.record.flights().filter(|(key, _)| key.peer == peer).collect()
    }
}

/// How long a relay waits at least, if its source does until `deadline`.
fn surely_ahead_of(deadline: Time) -> Time {
    deadline - MARGIN - FARTHEST_MIRROR
}

fn add(sum: &mut Total, value: Amount) {
    *sum += value;
}

fn take(sum: &mut Total, value: Amount) {
    *sum -= value;
}

impl Flights {
    /// A start voids every deadline. What was in flight keeps its room until its source has had its say.
    pub fn revive(now: Now, books: &mut Books<'_>) -> Self {
        let mut flights = Self { last_round: now, started: now.time, ..Self::default() };
        books.lanes.iter_mut().for_each(Lane::empty);
        for (key, mut flight) in Vec::from_iter(books.record.flights()) {
            flight.expiry = match flight.source {
                Some(Source { is_certain: false, is_named: false, .. }) => {
                    Expiry { earliest: now.time, latest: now.time + LONGEST_REVIVAL }
                }
                Some(_) => Expiry {
                    earliest: now.time + LONGEST_EXPIRY - FARTHEST_MIRROR,
                    latest: now.time + LONGEST_REVIVAL,
                },
                None => Expiry { earliest: now.time + OWN_WAIT, latest: NEVER },
            };
            if let Stage::Fulfilled { surely_counts } = &mut flight.stage {
                *surely_counts = false;
            }
            // The crash may have taken the Fulfill that followed a notice.
            flight.is_noticed |= flight.stage == Stage::Due;
            // The start has broken a relay's link ahead. Whatever time it had, its source must give again.
            flight.delay = if flight.source.is_some() { Delay::Asked } else { Delay::None };
            flight.may_linger = flight.source.is_some();
            flight.longest = flight.is_payment.then_some(flight.expiry.latest);
            flights.of_last_run.insert(key, now.time);
            flights.revived.extend(flight.source.map(|_| key));
            books.record.set_flight(key, Some(flight));
            books.weigh(&flight, add);
            if flight.is_early && flight.is_unanswered() {
                books.set_stage(key, flight, Stage::Unrecorded);
            }
        }
        flights
    }

    /// Rules 2 and 3. A bundle that is sent again would be a second flight, which the next hop may fulfil too.
    pub fn send(&mut self, now: Time, key: Key, flight: Flight, books: &mut Books<'_>) {
        if books.record.flight(&key).is_some() {
            books.record.tally_mut(flight.lane).sent_twice += 1;
        }
        self.of_last_run.remove(&key);
        self.lingering.note_sent(key);
        self.expire(now + GRACE, books);
        let flight = books.set_cut_off(flight, books.lanes[flight.lane].is_closed);
        books.put(key, Some(flight));
        self.list(key, flight.expiry);
        let (lane, tally) = (&books.lanes[flight.lane], books.record.tally(flight.lane));
        let overdue = lane.overdue.saturating_sub(tally.cut_off);
        let over_credit =
            lane.funded.is_some_and(|funded| tally.acknowledged + lane.flying_out + overdue > funded);
        let is_over_cap_in = flight.source.is_some_and(|source| books.lanes[source.lane].is_over_cap_in());
        if over_credit || lane.is_over_cap() || is_over_cap_in {
            let shares_lane = |it: &Flight| {
                it.lane == flight.lane || it.source.zip(flight.source).is_some_and(|(a, b)| a.lane == b.lane)
            };
            let beside = || books.record.flights().filter(|(_, it)| it.is_unanswered() && shares_lane(it));
            tracing::debug!(?key, over_credit, is_over_cap_in, flights = ?Vec::from_iter(beside()), "a flight left without room");
        }
        let tally = books.record.tally_mut(flight.lane);
        tally.over_credit += u32::from(over_credit);
        tally.over_cap += u32::from(lane.is_over_cap());
        if let Some(source) = flight.source.filter(|_| is_over_cap_in) {
            books.record.tally_mut(source.lane).over_cap += 1;
        }
    }

    fn list(&mut self, key: Key, expiry: Expiry) {
        if expiry.earliest <= self.listed_until {
            self.expiries.push(Reverse((expiry.earliest, key)));
        }
    }

    fn expire(&mut self, until: Time, books: &mut Books<'_>) {
        if until > self.listed_until {
            self.listed_until = until + HORIZON;
            let near = books.record.flights().filter(|(_, flight)| flight.is_due(self.listed_until));
            self.expiries = near.map(|(key, flight)| Reverse((flight.expiry.earliest, key))).collect();
        }
        while let Some(&Reverse((expiry, key))) = self.expiries.peek()
            && expiry <= until
        {
            self.expiries.pop();
            if let Some(flight) = books.record.flight(&key).filter(|flight| flight.is_due(until)) {
                books.set_stage(key, flight, Stage::Overdue);
            }
        }
    }

    /// Rule 4. Gives the flight the first time that it has a timely Fulfill.
    pub fn fulfil(
        &mut self,
        now: Time,
        key: Key,
        proofs: &[Proof<'_>],
        is_notice: bool,
        books: &mut Books<'_>,
    ) -> Option<Flight> {
        let flight = books.record.flight(&key).filter(|flight| flight.stage != Stage::Rejected)?;
        let is_noticed = is_notice && (flight.is_noticed || !flight.is_heard);
        let flight = Flight { is_noticed, had_notice: flight.had_notice || is_noticed, ..flight };
        if flight.stage == Stage::Due {
            books.put(key, Some(flight));
            return None;
        }
        if Conditions::met_by(proofs) != flight.conditions {
            // The node takes it for a Reject, but the next hop may have been paid all the same.
            if flight.is_unanswered() && !is_notice {
                books.set_stage(key, flight, Stage::Fulfilled { surely_counts: false });
            }
            return None;
        }
        let is_timely = self.last_round.time <= flight.expiry.latest + GRACE;
        let surely_counts = match flight.stage {
            Stage::Flying => {
                now + GRACE < flight.expiry.earliest && !flight.is_early && !self.revived.contains(&key)
            }
            // A sender that has sent a second copy drops the notice, and goes by the Fulfill alone.
            _ if !is_notice && self.overtaken.remove(&key) && now + GRACE >= flight.expiry.earliest => false,
            stage => stage == Stage::Fulfilled { surely_counts: true },
        };
        let is_heard = flight.is_heard || is_timely;
        books.put(
            key,
            Some(Flight { stage: Stage::Fulfilled { surely_counts }, is_heard, is_proved: true, ..flight }),
        );
        (is_heard && !flight.is_heard).then(|| {
            books.record.tally_mut(flight.lane).heard += flight.value;
            flight
        })
    }

    /// The node has fulfilled the flight's source.
    pub fn pass_on(&mut self, key: Key, books: &mut Books<'_>) {
        if books.record.flight(&key).is_some_and(|flight| flight.has_certain_source()) {
            self.lingering.take(key, books);
            books.acknowledge(key);
        }
    }

    /// The node's own mark. Gives the flight's source.
    pub fn mark(key: Key, record: &mut Record) -> Option<Source> {
        let flight = record.flight(&key)?;
        record.set_flight(key, Some(Flight { is_early: false, ..flight }));
        flight.source
    }

    /// The next hop says that its Fulfill is delayed. A sender may then wait longer, but a relay must ask its source.
    pub fn delay(&mut self, key: Key, books: &mut Books<'_>) {
        let Some(flight) = books.record.flight(&key).filter(|it| it.delay == Delay::None) else { return };
        let may_linger = flight.source.is_some() && self.last_round.time <= flight.expiry.latest + GRACE;
        books.record.set_flight(key, Some(Flight { delay: Delay::Asked, may_linger, ..flight }));
        if flight.source.is_none() {
            self.extend(key, EXTRA_TIME, NEVER, books);
        }
    }

    /// The node has rejected the flight's source.
    pub fn give_up(key: Key, record: &mut Record) {
        if let Some(flight) = record.flight(&key).filter(|it| it.source.is_some_and(|it| it.is_known())) {
            record.set_flight(key, Some(Flight { is_given_up: true, ..flight }));
        }
    }

    /// The flight's source offers more time. The node may take it once, and only if the next hop has asked.
    /// Gives the flight if that makes its Fulfill timely.
    pub fn extend(
        &mut self,
        key: Key,
        offered: Duration,
        deadline: Time,
        books: &mut Books<'_>,
    ) -> Option<Flight> {
        let mut flight = books.record.flight(&key)?;
        // A node that has restarted ignores an offer that comes before its source has named the flight.
        if matches!(flight.delay, Delay::Granted(_)) {
            self.hear_deadline(key, &mut flight, deadline);
            books.record.set_flight(key, Some(flight));
        }
        if flight.delay != Delay::Asked {
            return None;
        }
        let (latest, extra) = (flight.expiry.latest, offered.min(EXTRA_TIME));
        let later = if self.of_last_run.contains_key(&key) { deadline } else { latest + extra };
        flight.expiry.latest = latest.max(flight.longest.take()?.min(later));
        let may_linger = flight.may_linger && !flight.was_called_overdue && !flight.is_given_up;
        if self.last_round.time > if may_linger { flight.expiry.latest } else { latest } + GRACE {
            return None;
        }
        self.of_last_run.entry(key).and_modify(|until| *until = surely_ahead_of(deadline));
        let is_news = flight.is_proved && !flight.is_heard && matches!(flight.stage, Stage::Fulfilled { .. });
        if flight.may_linger && (is_news || flight.stage == Stage::Overdue) {
            self.lingering.offer(key, &flight, books.lanes);
        }
        let is_heard = flight.is_heard || is_news;
        books.record.set_flight(key, Some(Flight { delay: Delay::Granted(extra), is_heard, ..flight }));
        is_news.then(|| {
            books.record.tally_mut(flight.lane).heard += flight.value;
            flight
        })
    }

    /// The node's own `Extended`. It must have that time to give, and must then count a Fulfill that comes within it.
    pub fn promise(&mut self, key: Key, extra: Duration, deadline: Time, books: &mut Books<'_>) {
        let Some(mut flight) = books.record.flight(&key) else { return };
        let outwaits = deadline > flight.expiry.latest + GRACE;
        if flight.delay == Delay::Given(extra) && !outwaits {
            return;
        }
        if outwaits || !matches!(flight.delay, Delay::Granted(most) if extra <= most) {
            tracing::debug!(?key, ?extra, ?flight, "a flight got time that its source had not given");
            return books.record.tally_mut(flight.lane).over_extended += 1;
        }
        if self.lingering.take(key, books) && flight.stage == Stage::Overdue {
            flight.stage = Stage::Flying;
        }
        if flight.source.is_none_or(|it| it.is_known()) && flight.stage == Stage::Flying {
            let earliest = flight.expiry.earliest;
            flight.expiry.earliest = match self.of_last_run.get(&key) {
                Some(&until) => earliest.max(until.min(self.started + flight.life + extra)),
                None => earliest + extra,
            };
        }
        books.put(key, Some(Flight { delay: Delay::Given(extra), ..flight }));
        self.list(key, flight.expiry);
    }

    pub fn drop_notice(&mut self, key: Key) {
        self.overtaken.insert(key);
    }

    pub fn is_revived(&self, key: &Key) -> bool {
        self.revived.contains(key)
    }

    pub fn reject(&mut self, key: Key, books: &mut Books<'_>) {
        self.overtaken.remove(&key);
        // The next hop takes its notice back.
        if let Some(flight) = books.record.flight(&key).filter(|it| it.is_noticed && it.is_heard) {
            let tally = books.record.tally_mut(flight.lane);
            tally.acknowledged -= if flight.stage == Stage::Due { flight.value } else { Amount::ZERO };
            return books.put(
                key,
                Some(Flight { stage: Stage::Rejected, is_heard: false, is_noticed: false, ..flight }),
            );
        }
        if let Some(flight) =
            books.record.flight(&key).filter(|it| !matches!(it.stage, Stage::Fulfilled { .. } | Stage::Due))
        {
            books.set_stage(key, flight, Stage::Rejected);
        }
    }

    /// The flight's end is on the node's disk. A Fulfill that was too close to call may yet be passed on.
    pub fn forget(&mut self, key: Key, books: &mut Books<'_>) {
        let Some(flight) = books.record.flight(&key) else { return };
        let (is_first, flight) = (!flight.is_forgotten, Flight { is_forgotten: true, ..flight });
        // A Reject may also have come only after the judging, or have been missed.
        if matches!(flight.stage, Stage::Rejected | Stage::Unsure)
            && flight.is_cut_off
            && flight.was_called_overdue
        {
            books.record.tally_mut(flight.lane).judged_value += flight.value;
        }
        match flight.stage {
            Stage::Fulfilled { surely_counts: true } => books.acknowledge(key),
            Stage::Fulfilled { surely_counts: false } => {
                // A late Fulfill may come while the Forget of a judged flight waits for its commit.
                if flight.is_cut_off && (!flight.is_heard || flight.was_called_overdue) && is_first {
                    books.judge(&flight);
                }
                books.put(key, Some(flight))
            }
            Stage::Rejected => {
                books.set_cut_off(flight, false);
                books.put(key, None)
            }
            Stage::Unsure | Stage::Unrecorded | Stage::Due => books.put(key, None),
            Stage::Flying | Stage::Overdue => {
                if flight.is_cut_off {
                    books.judge(&flight);
                } else {
                    books.record.tally_mut(flight.lane).dropped += 1;
                }
                books.set_stage(key, flight, Stage::Fulfilled { surely_counts: false });
            }
        }
    }

    pub fn connect(&mut self, peer: usize, books: &mut Books<'_>) {
        self.asked.retain(|key| key.peer != peer);
        for (key, flight) in books.flights_to(peer).into_iter().filter(|(_, it)| it.stage == Stage::Rejected)
        {
            books.set_stage(key, flight, Stage::Unsure);
        }
    }

    /// The node asks for a flight's answer. If one has come, it may have missed it.
    pub fn ask(&mut self, key: Key, books: &mut Books<'_>) {
        let Some(flight) = books.record.flight(&key) else { return };
        self.asked.insert(key);
        match flight.stage {
            Stage::Rejected => books.set_stage(key, flight, Stage::Unsure),
            Stage::Unrecorded => {
                books.put(key, Some(Flight { stage: Stage::Overdue, is_early: false, ..flight }))
            }
            Stage::Fulfilled { .. } => {
                books.set_stage(key, flight, Stage::Fulfilled { surely_counts: false })
            }
            _ => {}
        }
    }

    /// The last page of an `Open` lets the next hop forget all that was not named.
    pub fn end_asking(&mut self, peer: usize, books: &mut Books<'_>) {
        for (key, _) in books.flights_to(peer) {
            if !self.asked.remove(&key) {
                self.forget(key, books);
            }
        }
    }

    /// The source of a flight says how long it waits. That gives a revived flight no more than its first life.
    pub fn hear_source(&mut self, now: Time, key: Key, wait: Wait, books: &mut Books<'_>) {
        let Some(mut flight) = books.record.flight(&key) else { return };
        let until = match wait {
            Wait::Overdue => now,
            Wait::Unmarked => return,
            Wait::Until(deadline) => surely_ahead_of(deadline),
        };
        let longest = if self.revived.contains(&key) { now + flight.life } else { NEVER };
        let is_first = flight.has_certain_source() && self.revived.remove(&key);
        match wait {
            // That is how the previous release says that it still waits. It names no deadline.
            Wait::Until(Time(0)) => {}
            Wait::Until(deadline) if is_first => flight.expiry.latest = flight.expiry.latest.min(deadline),
            Wait::Until(deadline) => self.hear_deadline(key, &mut flight, deadline),
            _ => {}
        }
        flight.expiry.earliest = flight.expiry.earliest.min(until).min(longest);
        books.record.set_flight(key, Some(flight));
        self.list(key, flight.expiry);
    }

    /// A flight from before the start has until the latest deadline that its source has named.
    fn hear_deadline(&self, key: Key, flight: &mut Flight, deadline: Time) {
        if self.of_last_run.contains_key(&key) {
            flight.expiry.latest = flight.expiry.latest.max(deadline.min(self.started + LONGEST_REVIVAL));
        }
    }

    /// Comes before each step. A flight that falls due in a pause, or while its next hop is `silent`, counts as delayed.
    /// But a customer's packet that a pause has outlasted waits for its answer, however long that takes.
    pub fn wake(&mut self, now: Time, silent: &[usize], books: &mut Books<'_>) {
        let last = self.last_round.time;
        let was_paused = std::mem::replace(&mut self.last_step, now) < now && now > last + MARGIN;
        if !was_paused && silent.is_empty() {
            return;
        }
        let is_hit = |(key, Flight { expiry, .. }): &(Key, Flight)| {
            (was_paused || silent.contains(&key.peer))
                && last <= expiry.latest + GRACE
                && expiry.earliest <= now + GRACE
        };
        for (key, mut flight) in Vec::from_iter(books.record.flights().filter(is_hit)) {
            if was_paused && flight.source.is_none() {
                flight.expiry.latest = NEVER;
                books.record.set_flight(key, Some(flight));
            } else {
                self.delay(key, books);
            }
        }
    }

    pub fn end_round(&mut self, now: Now, books: &mut Books<'_>) {
        self.last_round = now;
        self.expire(now.time + GRACE, books);
    }

    /// Stops following those that the node has forgotten, and that have been due since `before`. Their stakes stay.
    pub fn sweep(&mut self, before: Time, books: &mut Books<'_>) {
        let is_over = |flight: &Flight| flight.is_forgotten && flight.expiry.earliest < before;
        for (key, _) in Vec::from_iter(books.record.flights().filter(|(_, it)| is_over(it))) {
            books.record.set_flight(key, None);
            self.revived.remove(&key);
        }
        self.lingering.sweep(books.record);
    }
}
