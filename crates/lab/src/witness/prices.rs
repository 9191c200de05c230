//! Judges the snapshots that a node accepts, and the age of the prices that it converts at.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_engine::prices::{CLOCK_TOLERANCE, MakerSettings, Message, Reading, Sealed};
use tallow_wire::{NodeId, Now, Time, WallTime, decode};

use super::record::Record;

/// The wall clock counts whole milliseconds.
const ROUNDING: Duration = Duration::from_millis(1);

pub struct PriceWatch {
    validity: Duration,
    /// For each source of the node's prices, when the newest reading that it has had from there grows too old.
    /// Its own feed has no id.
    sources: BTreeMap<Option<NodeId>, Time>,
    /// The price message that the node is being given, and whether its bringer may have forged it.
    offered: Vec<u8>,
    is_suspect: bool,
    accepted: u64,
}

impl PriceWatch {
    pub fn new(maker: Option<&MakerSettings>) -> Self {
        let leaders = maker.iter().flat_map(|maker| &maker.follow);
        let mut sources: BTreeMap<_, _> = leaders.map(|leader| (Some(*leader), Time(0))).collect();
        if sources.is_empty() {
            sources.insert(None, Time(0));
        }
        let validity = Duration::from_millis(maker.map_or(0, |maker| maker.valid_ms.into()));
        Self { validity, sources, offered: Vec::new(), is_suspect: false, accepted: 0 }
    }

    pub fn feed(&mut self, now: Now, reading: &Reading) {
        self.note_reading(now, None, reading.read_at);
    }

    pub fn offer(&mut self, message: &[u8], is_suspect: bool) {
        message.clone_into(&mut self.offered);
        self.is_suspect = is_suspect;
    }

    /// `accepted` is the node's count of snapshots. If it has risen, the node owns up to the one last offered.
    pub fn judge(&mut self, now: Now, accepted: u64, record: &mut Record) {
        if std::mem::replace(&mut self.accepted, accepted) == accepted {
            return;
        }
        let offered = std::mem::take(&mut self.offered);
        let parcel = decode::<Message<'_>>(&offered).ok().and_then(|message| message.parcel());
        let good = parcel.and_then(|parcel| Sealed::split(parcel.bytes)).filter(|sealed| {
            let head = sealed.head;
            now.wall < head.expires
                && head.issued <= now.wall + CLOCK_TOLERANCE
                // A forgery shows at the first honest node that takes it, so no other checks it again.
                && (!self.is_suspect || sealed.is_genuine())
                && record.raise_sequence(head.maker.node_id(), head.sequence)
        });
        match good {
            Some(Sealed { head, .. }) => self.note_reading(now, Some(head.maker.node_id()), head.read_at),
            None => record.count_prices(|tally| tally.bad_snapshots += 1),
        }
    }

    /// Whether too few of the node's sources have a reading young enough to convert at.
    pub fn is_stale(&self, now: Time) -> bool {
        self.sources.values().filter(|until| now <= **until).count() <= self.sources.len() / 2
    }

    fn note_reading(&mut self, now: Now, source: Option<NodeId>, read_at: WallTime) {
        if let Some(until) = self.sources.get_mut(&source) {
            *until = (*until).max(now.time + self.validity + ROUNDING - now.wall.since(read_at));
        }
    }
}
