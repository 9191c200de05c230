//! Other makers' snapshots, and the checks that one passes to get here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_money::{Amount, Method, Total};
use tallow_wire::{Budget, NodeId, Now, Time, WallTime};
use utoipa::ToSchema;

use super::port::Record;
use super::sequence::first_number;
use super::snapshot::{CLOCK_TOLERANCE, Head, Held, MAX_VALIDITY, Parcel, Sealed, monotonic};
use super::unsynced::Unsynced;

const MAX_MAKERS: usize = 1024;
pub const MAX_SUBSCRIPTIONS: usize = MAX_MAKERS / 4;
/// Of makers that have been pushed out, this many numbers are kept.
const MAX_EVICTED: usize = 32_768;
/// No snapshot lives this long after a later one has arrived.
const LONGEST_LIFE: Duration = MAX_VALIDITY.saturating_add(CLOCK_TOLERANCE);
/// Swaps of one pair in one such step of the clock are noted as one.
const USE_STEP_MS: u64 = 50;
/// What a bad signature costs its link, in good ones.
const FORGERY_COST: u32 = 20;

/// Why a snapshot was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    /// Nobody asked this link for this maker's snapshot.
    Unsolicited,
    Malformed,
    /// The very snapshot that is held already. Honest peers cause this too.
    Duplicate,
    /// It differs from the one held under the same sequence number.
    Twin,
    Superseded,
    Expired,
    FutureDated,
    /// It outlives its feed reading by more than any maker may allow.
    TooLong,
    /// Its number dates from before this process started, or before it had to forget a maker, so a higher
    /// one may have been seen and forgotten.
    BeforeMemory,
    /// Its link has had its share of signature checks, too many snapshots wait for the disk, or there is no
    /// room for another maker's number.
    OverBudget,
    Forged,
}

#[derive(Default)]
pub(super) struct Known {
    /// Only a verified snapshot moves this.
    sequence: u64,
    pub held: Option<Held>,
    pub arrived: Time,
    /// Whether this node has wanted it for itself, and not only for a peer.
    is_wanted: bool,
    /// What this node has had converted there since `held` was issued, and when. Its board does not show that yet.
    used: Vec<(WallTime, (Method, Method), Total)>,
}

#[derive(Default)]
pub(super) struct Cache {
    pub makers: BTreeMap<NodeId, Known>,
    pub unsynced: Unsynced,
    /// Nothing was accepted in this run before this time.
    pub started: Option<Time>,
    /// The numbers of makers that have been pushed out, and when each arrived. Then the same makers, oldest first.
    evicted: BTreeMap<NodeId, (u64, Time)>,
    evicted_by_age: BTreeSet<(Time, NodeId)>,
    /// When the last snapshot of a forgotten maker had arrived.
    forgotten: Time,
    /// Rises with each change to [`Cache::wanted`].
    pub version: u64,
}

/// A snapshot that a peer has handed over.
pub(super) struct Offer<'a> {
    /// Whose snapshot was expected.
    pub maker: NodeId,
    pub parcel: Parcel<'a>,
    /// When the parcel's `left_ms` is counted from.
    pub since: Time,
    pub is_wanted: bool,
}

impl Offer<'_> {
    fn claimed_until(&self) -> Time {
        self.since + Duration::from_millis(self.parcel.left_ms.into())
    }
}

impl Cache {
    pub fn live(&self, now: Time, maker: NodeId) -> Option<&Held> {
        self.makers.get(&maker)?.held.as_ref().filter(|held| held.is_live(now))
    }

    /// As [`Cache::live`], for a maker that this node wants for itself from now on.
    pub fn take_up(&mut self, now: Time, maker: NodeId) -> Option<&Held> {
        let known = self.makers.get_mut(&maker)?;
        self.version += u64::from(!std::mem::replace(&mut known.is_wanted, true));
        known.held.as_ref().filter(|held| held.is_live(now))
    }

    /// Live or not.
    pub fn wanted(&self) -> impl Iterator<Item = (NodeId, &Held)> {
        self.makers
            .iter()
            .filter_map(|(maker, known)| Some((*maker, known.held.as_ref().filter(|_| known.is_wanted)?)))
    }

    pub fn replay(&mut self, maker: NodeId, sequence: u64) {
        let known = self.remember(maker);
        known.sequence = known.sequence.max(sequence);
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        let evicted = self.evicted.iter().map(|(maker, (sequence, _))| (*maker, *sequence));
        let held = self.makers.iter().map(|(maker, known)| (*maker, known.sequence));
        evicted.chain(held).map(|(maker, sequence)| Record::Seen { maker, sequence })
    }

    /// Lets a second copy of a snapshot correct a life that the first one's bringer cut short. Returns whether
    /// that has put an expired one back in use.
    pub fn extend(&mut self, now: Time, offer: &Offer<'_>) -> bool {
        let (bytes, until) = (offer.parcel.bytes, offer.claimed_until());
        if let Some(waiting) = self.unsynced.find(bytes) {
            waiting.extend(until);
        }
        let Some(known) = self.makers.get_mut(&offer.maker) else { return false };
        // A later one may have been accepted, and still wait for its commit.
        let is_it = |held: &&mut Held| held.bytes == bytes && held.snapshot.head.sequence == known.sequence;
        let Some(held) = known.held.as_mut().filter(is_it) else { return false };
        let was_live = held.is_live(now);
        if held.extend(until) {
            known.arrived = now;
        }
        !was_live && held.is_live(now)
    }

    /// The cheap checks come first, so only a plausible snapshot costs a signature check, and `signatures` is
    /// the budget of the link that brought it. A snapshot that passes joins [`Cache::unsynced`].
    pub fn accept(&mut self, now: Now, offer: &Offer<'_>, signatures: &mut Budget) -> Result<(), Rejection> {
        let bytes = offer.parcel.bytes;
        let sealed = Sealed::split(bytes).ok_or(Rejection::Malformed)?;
        let head = sealed.head;
        if head.maker.node_id() != offer.maker {
            return Err(Rejection::Unsolicited);
        }
        if self.unsynced.find(bytes).is_some() {
            return Err(Rejection::Duplicate);
        }
        let (known, evicted) = (self.makers.get(&offer.maker), self.evicted.get(&offer.maker));
        known.map_or(Ok(()), |known| known.check_sequence(&head, bytes))?;
        if evicted.is_some_and(|(sequence, _)| head.sequence <= *sequence) {
            return Err(Rejection::Superseded);
        }
        let (started, is_new) = (self.started.unwrap_or(now.time), known.is_none() && evicted.is_none());
        let memory = now.time.since(if is_new { started.max(self.forgotten) } else { started });
        // Nobody's unsigned word ends a price sooner than the one that it replaces would have ended.
        let replaced = known.and_then(|known| known.held.as_ref()).map_or(Time(0), |held| held.until);
        let signed_until = monotonic(now, head.expires);
        let until = signed_until.min(offer.claimed_until().max(replaced));
        check_times(now, &head, until, memory)?;

        let has_room = !is_new || self.make_room(now.time, started) || offer.is_wanted;
        if !has_room || self.unsynced.is_full(offer.is_wanted) || !signatures.take(now.time, 1) {
            return Err(Rejection::OverBudget);
        }
        if !sealed.is_genuine() {
            (1..FORGERY_COST).take_while(|_| signatures.take(now.time, 1)).for_each(drop);
            return Err(Rejection::Forged);
        }
        let snapshot = sealed.open().ok_or(Rejection::Malformed)?;
        let held = Held { snapshot, bytes: bytes.to_vec(), until, signed_until };
        let known = self.remember(offer.maker);
        (known.sequence, known.arrived) = (head.sequence, now.time);
        known.is_wanted |= offer.is_wanted;
        self.unsynced.push(now.time, offer.maker, held);
        Ok(())
    }

    /// For one more maker's number. None is forgotten while a snapshot with a lower one could be live.
    fn make_room(&mut self, now: Time, started: Time) -> bool {
        while self.evicted.len() >= MAX_EVICTED {
            let oldest = self.evicted_by_age.first().copied();
            let Some((arrived, maker)) = oldest.filter(|(at, _)| started.max(*at) + LONGEST_LIFE <= now)
            else {
                return false;
            };
            self.evicted_by_age.pop_first();
            self.evicted.remove(&maker);
            self.forgotten = self.forgotten.max(arrived);
        }
        true
    }

    /// Puts a snapshot that waited to use, unless a later one has overtaken it.
    pub fn admit(&mut self, maker: NodeId, held: Held) {
        let sequence = |held: &Held| held.snapshot.head.sequence;
        if let Some(known) = self.makers.get_mut(&maker)
            && known.held.as_ref().map(sequence) < Some(sequence(&held))
        {
            let Head { issued, read_at, .. } = held.snapshot.head;
            known.used.retain(|(at, ..)| *at >= issued.max(read_at));
            known.held = Some(held);
            self.version += u64::from(known.is_wanted);
        }
    }

    /// Keys are free, so makers that only peers asked about give way to those that this node uses.
    fn remember(&mut self, maker: NodeId) -> &mut Known {
        if self.makers.len() >= MAX_MAKERS && !self.makers.contains_key(&maker) {
            let rank = self.makers.iter().map(|(maker, known)| (known.is_wanted, known.arrived, *maker));
            if let Some((_, arrived, oldest)) = rank.min()
                && let Some(known) = self.makers.remove(&oldest)
            {
                self.evicted.insert(oldest, (known.sequence, arrived));
                self.evicted_by_age.insert((arrived, oldest));
            }
        }
        let (sequence, arrived) = self.evicted.remove(&maker).unwrap_or_default();
        self.evicted_by_age.remove(&(arrived, maker));
        self.makers.entry(maker).or_insert(Known { sequence, ..Known::default() })
    }
}

/// `memory` is how long this node has kept count of the maker's sequence numbers without a gap.
fn check_times(now: Now, head: &Head, until: Time, memory: Duration) -> Result<(), Rejection> {
    if until <= now.time {
        Err(Rejection::Expired)
    } else if head.issued.max(head.read_at) > now.wall + CLOCK_TOLERANCE {
        Err(Rejection::FutureDated)
    } else if head.expires.since(head.read_at) > MAX_VALIDITY {
        Err(Rejection::TooLong)
    } else if head.sequence < first_number(now.wall - memory) {
        Err(Rejection::BeforeMemory)
    } else {
        Ok(())
    }
}

impl Known {
    pub fn note_swap(&mut self, now: WallTime, pair: (Method, Method), taken: Amount) {
        let mut in_step =
            self.used.iter_mut().rev().take_while(|(at, ..)| at.0 / USE_STEP_MS == now.0 / USE_STEP_MS);
        match in_step.find(|(_, noted, _)| *noted == pair) {
            Some((at, _, total)) => (*at, *total) = (now, *total + taken.total()),
            None => self.used.push((now, pair, taken.total())),
        }
    }

    pub fn used(&self) -> impl Iterator<Item = ((Method, Method), Total)> {
        self.used.iter().map(|(_, pair, total)| (*pair, *total))
    }

    fn check_sequence(&self, head: &Head, bytes: &[u8]) -> Result<(), Rejection> {
        match &self.held {
            _ if head.sequence > self.sequence => Ok(()),
            _ if head.sequence < self.sequence => Err(Rejection::Superseded),
            Some(held) if held.bytes == bytes => Err(Rejection::Duplicate),
            Some(held) if head.sequence == held.snapshot.head.sequence => Err(Rejection::Twin),
            _ => Err(Rejection::Superseded),
        }
    }
}
