//! The bundles with money that a node has been sent, each from its Prepare to the node's answer.

use std::hash::Hasher;

use rustc_hash::{FxHashMap, FxHashSet, FxHasher};
use serde::{Deserialize, Serialize};
use tallow_engine::frame::{Bundle, BundleId, Proof, Timing};
use tallow_engine::{LONGEST_EXPIRY, MARGIN};
use tallow_money::{Amount, Method, Ppm};
use tallow_wire::{NodeId, Time, sha256};

use super::flights::Source;
use super::record::{Key, LaneTally, Record};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arrival {
    Open(Received),
    /// A crash may undo the Reject, if the bundle had gone further.
    Rejected(Received),
    /// It is in the lane's tally, and the node may send its Fulfill again. A hostile peer can have that forgotten and
    /// send the bundle anew, which then has a flight of its own.
    Fulfilled {
        repeat: Option<Key>,
    },
}

impl Arrival {
    /// The one that ends when the peer says that it no longer waits for this id.
    pub fn flight(&self) -> Option<Key> {
        match *self {
            Self::Open(received) | Self::Rejected(received) => received.flight,
            Self::Fulfilled { repeat } => repeat,
        }
    }

    /// Its end will not be seen, and a crash may undo a Reject. `tallies` are by lane.
    pub fn leave_open(&self, tallies: &mut [LaneTally]) {
        if let Self::Rejected(received) = self {
            tallies[received.lane].unanswered += received.least;
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Received {
    pub lane: usize,
    /// A hostile peer can send several bundles under one id.
    least: Amount,
    most: Amount,
    conditions: Conditions,
    pub flight: Option<Key>,
    /// A Reject under its id may not be its answer. The peer had asked about that id before it sent the bundle, or has had
    /// it forgotten, perhaps with a Fulfill that a broken link swallowed.
    pub is_muddled: bool,
    /// `None` for one that ends at this node.
    trail: Option<Trail>,
    at: Time,
}

/// Stands for a bundle's conditions, in order, without keeping them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Conditions(u64);

/// What a bundle and its forward have in common. Their ids say nothing of each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Trail {
    conditions: Conditions,
    next: NodeId,
    method: Method,
    hops_after: usize,
}

/// A bundle that the node may be about to forward.
#[derive(Clone, Copy)]
pub struct Waiting {
    pub source: Source,
    pub had_stale_prices: bool,
    /// The last that had been ordered when it came. It may wait for the disk while later bundles leave.
    pub fee: Ppm,
    /// How many fees had been replaced by then, in this life. It may be charged any that was replaced later.
    pub fees_replaced: usize,
    /// The id of its forward, if the node has named one.
    pub leaves_as: Option<BundleId>,
    pub deadline: Time,
    pub is_early: bool,
}

/// What holds for all the bundles that have shared a trail. A forward may have been made from any of them.
#[derive(Clone, Copy)]
pub struct Likeness {
    /// If all came on one.
    pub lane: Option<usize>,
    pub least: Amount,
    /// Its source may end such a flight at any time.
    pub has_early: bool,
    until: Time,
}

impl Likeness {
    fn of(&Waiting { source, is_early, deadline, .. }: &Waiting) -> Self {
        Self { lane: Some(source.lane), least: source.value, has_early: is_early, until: deadline }
    }

    fn and(self, other: Self) -> Self {
        Self {
            lane: self.lane.filter(|_| self.lane == other.lane),
            least: self.least.min(other.least),
            has_early: self.has_early || other.has_early,
            until: self.until.max(other.until),
        }
    }
}

#[derive(Default)]
pub struct Arrivals {
    /// In the order in which they came. A forward never outlives the run that took it in.
    waiting: FxHashMap<Trail, Vec<Waiting>>,
    /// It outlasts them: once a forward has taken the wrong one, the only one that seems to wait may be wrong too.
    likenesses: FxHashMap<Trail, Likeness>,
    /// That of the bundle which the node is taking in. It is the last of those that wait there.
    pub entering: Option<Trail>,
    /// What the pages of each peer's `Open` have named so far.
    named: FxHashSet<Key>,
    /// Unknown ids that a peer has asked about, and when.
    strays: FxHashMap<Key, Time>,
}

impl Conditions {
    fn new(hashes: impl Iterator<Item = [u8; 32]>) -> Self {
        let mut hasher = FxHasher::default();
        hashes.for_each(|hash| hasher.write(&hash));
        Self(hasher.finish())
    }

    pub fn of_packet(condition: [u8; 32]) -> Self {
        Self::new([condition].into_iter())
    }

    pub fn of(bundle: &Bundle<'_>) -> Self {
        Self::new(bundle.parts.iter().map(|part| part.condition))
    }

    pub fn met_by(proofs: &[Proof<'_>]) -> Self {
        Self::new(proofs.iter().map(|proof| sha256(&proof.preimage)))
    }
}

impl Trail {
    pub fn of_forward(bundle: &Bundle<'_>, next: NodeId) -> Self {
        Self {
            conditions: Conditions::of(bundle),
            next,
            method: bundle.method,
            hops_after: bundle.route.len(),
        }
    }
}

impl Received {
    /// The value of one that the node may be holding for its own accounts or clients.
    pub fn ending_here(&self) -> Option<Amount> {
        self.trail.is_none().then_some(self.most)
    }
}

impl Arrivals {
    pub fn receive(
        &mut self,
        at: Time,
        source: Source,
        bundle: &Bundle<'_>,
        (is_stale, fee, fees_replaced): (bool, Ppm, usize),
        record: &mut Record,
    ) {
        let (Source { key, lane, value, .. }, conditions) = (source, Conditions::of(bundle));
        let trail = bundle.route.split_first();
        let trail = trail.map(|(next, rest)| Trail {
            conditions,
            next: next.node,
            method: next.method,
            hops_after: rest.len(),
        });
        self.entering = trail;
        if let Some(trail) = trail {
            let alike = self.waiting.entry(trail).or_default();
            alike.push(Waiting {
                source,
                had_stale_prices: is_stale,
                fee,
                fees_replaced,
                leaves_as: None,
                deadline: bundle.deadline.min(at + LONGEST_EXPIRY + MARGIN),
                is_early: bundle.timing == Timing::Early,
            });
            if let [earlier @ .., new] = &alike[..]
                && let Some(known) =
                    self.likenesses.get(&trail).copied().or(earlier.first().map(Likeness::of))
            {
                self.likenesses.insert(trail, known.and(Likeness::of(new)));
            }
        }
        // A node forgets old Fulfills, so it may be paid again for a bundle that it has had before.
        record.tally_mut(lane).unanswered += value;
        let received = match record.arrival(&key) {
            Some(Arrival::Fulfilled { .. }) => return,
            Some(Arrival::Open(first)) => {
                Received { least: first.least.min(value), most: first.most.max(value), ..first }
            }
            Some(Arrival::Rejected(_)) | None => Received {
                lane,
                least: value,
                most: value,
                conditions,
                flight: None,
                is_muddled: self.strays.remove(&key).is_some(),
                trail,
                at,
            },
        };
        record.set_arrival(key, Some(Arrival::Open(received)));
    }

    /// The node has made this flight from the bundle that it is taking in.
    pub fn name(&mut self, flight: BundleId) {
        if let Some(entered) = self.entering.take().and_then(|it| self.waiting.get_mut(&it)?.last_mut()) {
            entered.leaves_as = Some(flight);
        }
    }

    /// Takes the bundle that a forward was made from. Of several that look alike, it is the first with the least `misfit`.
    pub fn take<R: Ord>(&mut self, trail: Trail, misfit: impl Fn(&Waiting) -> R) -> Option<Waiting> {
        let alike = self.waiting.get_mut(&trail)?;
        let (place, _) = alike.iter().enumerate().min_by_key(|(_, it)| misfit(it))?;
        let mut taken = alike.remove(place);
        taken.source.is_certain = !self.likenesses.contains_key(&trail);
        if alike.is_empty() {
            self.waiting.remove(&trail);
        }
        Some(taken)
    }

    pub fn likeness(&self, trail: &Trail) -> Option<Likeness> {
        self.likenesses.get(trail).copied()
    }

    pub fn tie(source: Source, flight: Key, record: &mut Record) {
        let tied = match record.arrival(&source.key) {
            Some(Arrival::Open(received)) => Arrival::Open(Received { flight: Some(flight), ..received }),
            Some(Arrival::Fulfilled { .. }) => Arrival::Fulfilled { repeat: Some(flight) },
            _ => return,
        };
        record.set_arrival(source.key, Some(tied));
    }

    /// Gives the bundle the first time that the node fulfils it.
    pub fn fulfil(
        &mut self,
        key: Key,
        counted: Amount,
        proofs: &[Proof<'_>],
        record: &mut Record,
    ) -> Option<Received> {
        let before = record.set_arrival(key, Some(Arrival::Fulfilled { repeat: None }))?;
        let Arrival::Open(received) = before else { return None };
        (Conditions::met_by(proofs) == received.conditions).then(|| {
            // If copies of the bundle differed, the Fulfill says which of them the node counted.
            let value = counted.clamp(received.least, received.most);
            let tally = record.tally_mut(received.lane);
            tally.unanswered = tally.unanswered.saturating_sub(value.total());
            tally.answered += value;
            received
        })
    }

    pub fn reject(&mut self, key: Key, record: &mut Record) -> Option<Received> {
        let Some(Arrival::Open(received)) = record.arrival(&key) else { return None };
        if received.is_muddled {
            return Some(received);
        }
        let tally = record.tally_mut(received.lane);
        tally.unanswered = tally.unanswered.saturating_sub(received.least.total());
        let unsent = received.trail.filter(|_| received.flight.is_none());
        record.set_arrival(key, unsent.is_none().then_some(Arrival::Rejected(received)));
        if let Some(trail) = unsent
            .filter(|it| self.waiting.get(it).is_some_and(|all| all.iter().any(|it| it.source.key == key)))
        {
            self.take(trail, |it| (it.source.key != key, it.leaves_as.is_some()));
        }
        Some(received)
    }

    /// The peer still waits for an answer. Gives the bundle's flight.
    pub fn ask(&mut self, now: Time, key: Key, record: &mut Record) -> Option<Key> {
        let Some(arrival) = record.arrival(&key) else {
            self.strays.insert(key, now);
            return None;
        };
        self.named.insert(key);
        if let Arrival::Rejected(received) = arrival {
            record.tally_mut(received.lane).unanswered += received.least;
            record.set_arrival(key, Some(Arrival::Open(received)));
        }
        arrival.flight()
    }

    /// A restart brings some forgotten Fulfills back, for which only a hostile peer would ask.
    pub fn forget(key: Key, is_honest: bool, record: &mut Record) {
        match record.arrival(&key) {
            Some(Arrival::Open(received)) => {
                record.set_arrival(key, Some(Arrival::Open(Received { is_muddled: true, ..received })));
            }
            Some(_) if is_honest => _ = record.set_arrival(key, None),
            _ => {}
        }
    }

    pub fn connect(&mut self, peer: usize) {
        self.named.retain(|key| key.peer != peer);
    }

    /// Those that a peer's whole `Open` has left out.
    pub fn unnamed(&mut self, peer: usize, record: &Record) -> Vec<(Key, Arrival)> {
        record.arrivals().filter(|(key, _)| key.peer == peer && !self.named.remove(key)).collect()
    }

    /// Stops following those that came by `before`, unless their flights go on. They stay in the tallies.
    pub fn sweep(&mut self, before: Time, record: &mut Record) {
        self.strays.retain(|_, at| *at >= before);
        self.likenesses.retain(|_, it| it.until >= before);
        self.waiting.retain(|_, alike| {
            alike.retain(|it| it.deadline >= before);
            !alike.is_empty()
        });
        let is_over = |arrival: &Arrival| match arrival {
            Arrival::Open(it) | Arrival::Rejected(it) => {
                it.at < before && it.flight.is_none_or(|flight| record.flight(&flight).is_none())
            }
            Arrival::Fulfilled { .. } => false,
        };
        for (key, _) in Vec::from_iter(record.arrivals().filter(|(_, it)| is_over(it))) {
            record.set_arrival(key, None);
            self.named.remove(&key);
        }
    }
}
