//! Other makers' snapshots, and the checks that one passes to get here.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::{Budget, NodeId, Now, Time};
use utoipa::ToSchema;

use super::Record;
use super::snapshot::{CLOCK_TOLERANCE, Head, Held, LONGEST_VALIDITY, Parcel, Sealed, monotonic};

/// The most makers that are remembered. Those that only peers asked about get three quarters of the places.
const MOST_MAKERS: usize = 1024;
const SWEEP_GAP: Duration = Duration::from_secs(1);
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
    /// It was issued before this process started, so a crash may have lost the record of a later one.
    BeforeStart,
    /// Its link has had its share of signature checks.
    OverBudget,
    Forged,
}

#[derive(Default)]
pub(super) struct Known {
    /// Only a verified snapshot moves this.
    sequence: u64,
    pub held: Option<Held>,
    /// When it was last asked for or arrived.
    pub touched: Time,
}

#[derive(Default)]
pub(super) struct Cache {
    pub makers: BTreeMap<NodeId, Known>,
    /// Nothing was accepted in this run before this time.
    pub started: Option<Time>,
    next_sweep: Time,
}

/// A snapshot that a peer has handed over.
pub(super) struct Offer<'a> {
    /// Whose snapshot was expected.
    pub maker: NodeId,
    pub parcel: Parcel<'a>,
    /// When the parcel's `left_ms` is counted from.
    pub since: Time,
}

impl Cache {
    pub fn live(&self, now: Time, maker: NodeId) -> Option<&Held> {
        self.makers.get(&maker)?.held.as_ref().filter(|held| held.is_live(now))
    }

    pub fn replay(&mut self, maker: NodeId, sequence: u64) {
        let known = self.makers.entry(maker).or_default();
        known.sequence = known.sequence.max(sequence);
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        let seen = self.makers.iter().filter(|(_, known)| known.sequence > 0);
        seen.map(|(maker, known)| Record::Seen { maker: *maker, sequence: known.sequence })
    }

    /// Finds a place for a maker. Keys are free, so peers can never take the places that this node needs.
    pub fn make_room(&mut self, now: Time, maker: NodeId, for_peer: bool) -> bool {
        let places = if for_peer { MOST_MAKERS * 3 / 4 } else { MOST_MAKERS };
        if self.makers.len() >= places && now >= self.next_sweep {
            self.next_sweep = now + SWEEP_GAP;
            // All that a forgotten maker had signed has expired, so its sequence number guards nothing.
            self.makers.retain(|_, known| match known.sequence {
                0 => now.since(known.touched) < 2 * SWEEP_GAP,
                _ => now.since(known.touched) < LONGEST_VALIDITY + CLOCK_TOLERANCE,
            });
        }
        let fits = self.makers.len() < places || self.makers.contains_key(&maker);
        if fits {
            self.makers.entry(maker).or_insert_with(|| Known { touched: now, ..Known::default() });
        }
        fits
    }

    /// The cheap checks come first, so only a plausible snapshot costs a signature check, and `signatures` is
    /// the budget of the link that brought it.
    pub fn accept(
        &mut self,
        now: Now,
        offer: &Offer<'_>,
        signatures: &mut Budget,
    ) -> Result<Head, Rejection> {
        let Parcel { left_ms, bytes } = offer.parcel;
        let sealed = Sealed::split(bytes).ok_or(Rejection::Malformed)?;
        let head = sealed.head;
        if head.maker.node_id() != offer.maker {
            return Err(Rejection::Unsolicited);
        }
        if let Some(known) = self.makers.get(&offer.maker) {
            known.check_sequence(&head, bytes)?;
        }
        let until = monotonic(now, head.expires).min(offer.since + Duration::from_millis(left_ms.into()));
        self.check_times(now, &head, until)?;

        if !signatures.take(now.time, 1) {
            return Err(Rejection::OverBudget);
        }
        if !sealed.is_genuine() {
            (1..FORGERY_COST).take_while(|_| signatures.take(now.time, 1)).for_each(drop);
            return Err(Rejection::Forged);
        }
        let held =
            Held { snapshot: sealed.open().ok_or(Rejection::Malformed)?, bytes: bytes.to_vec(), until };
        self.makers
            .insert(offer.maker, Known { sequence: head.sequence, held: Some(held), touched: now.time });
        Ok(head)
    }

    fn check_times(&self, now: Now, head: &Head, until: Time) -> Result<(), Rejection> {
        let uptime = now.time.since(self.started.unwrap_or(now.time));
        if until <= now.time {
            Err(Rejection::Expired)
        } else if head.issued.max(head.read_at) > now.wall + CLOCK_TOLERANCE {
            Err(Rejection::FutureDated)
        } else if head.expires.since(head.read_at) > LONGEST_VALIDITY {
            Err(Rejection::TooLong)
        } else if head.issued < now.wall - uptime {
            Err(Rejection::BeforeStart)
        } else {
            Ok(())
        }
    }
}

impl Known {
    fn check_sequence(&self, head: &Head, bytes: &[u8]) -> Result<(), Rejection> {
        match &self.held {
            _ if head.sequence > self.sequence => Ok(()),
            Some(held) if held.bytes == bytes => Err(Rejection::Duplicate),
            Some(_) if head.sequence == self.sequence => Err(Rejection::Twin),
            _ => Err(Rejection::Superseded),
        }
    }
}
