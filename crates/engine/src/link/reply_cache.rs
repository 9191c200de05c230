//! Fulfills that a peer may ask for again, because it may have crashed before counting them.

use std::borrow::Cow;
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use tallow_journal::Position;
use tallow_wire::Time;

use crate::frame::BundleId;
use crate::gate::Gate;
use crate::store::KeptFulfill;

/// A peer that does not say `Forget` has its answers kept until it sends money this much later.
pub(crate) const KEEP: Duration = Duration::from_secs(20);
/// Over this, the peer's Prepares get T05.
const MAX_BYTES: usize = 8 << 20;
const BYTES_PER_ENTRY: usize = 96;

#[derive(Debug, Default)]
pub(crate) struct ReplyCache {
    fulfills: HashMap<BundleId, Entry>,
    bytes: usize,
    /// Dropped since the last was kept, and so still kept as far as the journal knows.
    dropped: Vec<BundleId>,
}

#[derive(Debug)]
struct Entry {
    frame: Rc<[u8]>,
    since: Time,
    durable_at: Position,
    /// What it adds to `bytes`.
    charge: usize,
}

impl ReplyCache {
    /// `journal` records the Fulfill, with the ids of those dropped since the last. So a replay keeps little more
    /// than the node did, and a `Forget` costs no commit.
    pub fn insert(
        &mut self,
        id: BundleId,
        frame: &Rc<[u8]>,
        now: Time,
        journal: impl FnOnce(KeptFulfill<'_>) -> Position,
    ) -> Position {
        let durable_at = journal(KeptFulfill { id, frame, dropped: Cow::Borrowed(&self.dropped) });
        self.dropped.clear();
        let charge = frame.len() + BYTES_PER_ENTRY;
        self.bytes += charge;
        let old = self.fulfills.insert(id, Entry { frame: frame.clone(), since: now, durable_at, charge });
        self.bytes -= old.map_or(0, |old| old.charge);
        durable_at
    }

    /// The peer may have said `Forget` after the last record, so it is not charged for these.
    pub fn replay(&mut self, KeptFulfill { id, frame, dropped }: KeptFulfill<'_>) {
        dropped.iter().for_each(|id| _ = self.remove(*id));
        let entry = Entry { frame: frame.into(), since: Time(0), durable_at: Position(0), charge: 0 };
        self.fulfills.insert(id, entry);
    }

    /// What was replayed is kept as if it were new, since no clock says how long the node was down.
    pub fn start(&mut self, now: Time) {
        self.fulfills.values_mut().for_each(|entry| entry.since = now);
    }

    /// The frame, and the position that must be durable before it leaves.
    pub fn get(&self, id: BundleId) -> Option<(Rc<[u8]>, Position)> {
        self.fulfills.get(&id).map(|entry| (entry.frame.clone(), entry.durable_at))
    }

    /// One that the gate still holds stays, and so does one from before a restart, until it is swept. The next hop may
    /// not have been told to forget its own, so a replay must not reach it.
    pub fn forget(&mut self, id: BundleId, gate: &Gate) {
        let may_go = |entry: &Entry| entry.charge > 0 && gate.has_passed(entry.durable_at);
        if self.fulfills.get(&id).is_some_and(may_go) && self.remove(id) {
            self.dropped.push(id);
        }
    }

    pub fn sweep(&mut self, now: Time) {
        for (id, entry) in self.fulfills.extract_if(|_, entry| entry.since + KEEP <= now) {
            self.bytes -= entry.charge;
            self.dropped.push(id);
        }
        self.dropped.sort_unstable();
        self.fulfills.shrink_to_fit();
    }

    fn remove(&mut self, id: BundleId) -> bool {
        self.fulfills.remove(&id).inspect(|entry| self.bytes -= entry.charge).is_some()
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= MAX_BYTES
    }

    /// In the order of their ids.
    pub fn iter(&self) -> impl Iterator<Item = KeptFulfill<'_>> {
        let mut entries: Vec<_> = self.fulfills.iter().collect();
        entries.sort_unstable_by_key(|(id, _)| **id);
        entries.into_iter().map(|(id, entry)| KeptFulfill {
            id: *id,
            frame: &entry.frame,
            dropped: Cow::default(),
        })
    }
}
