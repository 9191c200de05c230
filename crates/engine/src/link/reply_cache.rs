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
/// Dust has room of its own, where the oldest gives way. It costs a stranger nothing to leave unforgotten.
const MAX_DUST_BYTES: usize = 4 << 20;
const BYTES_PER_ENTRY: usize = 96;

#[derive(Debug, Default)]
pub(crate) struct ReplyCache {
    fulfills: HashMap<BundleId, Entry>,
    bytes: Bytes,
    /// Dropped since the last was kept, and so still kept as far as the journal knows.
    dropped: Vec<BundleId>,
}

#[derive(Debug, Default)]
struct Bytes {
    money: usize,
    dust: usize,
}

impl Bytes {
    fn of(&mut self, entry: &Entry) -> &mut usize {
        if entry.is_dust { &mut self.dust } else { &mut self.money }
    }
}

#[derive(Debug)]
struct Entry {
    frame: Rc<[u8]>,
    since: Time,
    durable_at: Position,
    /// What it adds to `bytes`.
    charge: usize,
    is_dust: bool,
}

impl ReplyCache {
    /// `journal` records the Fulfill, with the ids of those dropped since the last. So a replay keeps little more
    /// than the node did, and a `Forget` costs no commit.
    pub fn insert(
        &mut self,
        id: BundleId,
        frame: &Rc<[u8]>,
        is_dust: bool,
        now: Time,
        journal: impl FnOnce(KeptFulfill<'_>) -> Position,
    ) -> Position {
        if self.bytes.dust >= MAX_DUST_BYTES {
            self.drop_older_dust();
        }
        let durable_at = journal(KeptFulfill { id, frame, dropped: Cow::Borrowed(&self.dropped) });
        self.dropped.clear();
        let charge = frame.len() + BYTES_PER_ENTRY;
        let entry = Entry { frame: frame.clone(), since: now, durable_at, charge, is_dust };
        self.remove(id);
        *self.bytes.of(&entry) += charge;
        self.fulfills.insert(id, entry);
        durable_at
    }

    fn drop_older_dust(&mut self) {
        let dust = self.fulfills.iter().filter(|(_, entry)| entry.is_dust);
        let mut dust = Vec::from_iter(dust.map(|(id, entry)| (entry.since, *id)));
        dust.sort_unstable();
        for (_, id) in dust {
            if self.bytes.dust > MAX_DUST_BYTES / 2 && self.remove(id) {
                self.dropped.push(id);
            }
        }
    }

    /// The peer may have said `Forget` after the last record, so it is not charged for these.
    pub fn replay(&mut self, KeptFulfill { id, frame, dropped }: KeptFulfill<'_>) {
        dropped.iter().for_each(|id| _ = self.remove(*id));
        let entry =
            Entry { frame: frame.into(), since: Time(0), durable_at: Position(0), charge: 0, is_dust: false };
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
            *self.bytes.of(&entry) -= entry.charge;
            self.dropped.push(id);
        }
        self.dropped.sort_unstable();
        self.fulfills.shrink_to_fit();
    }

    fn remove(&mut self, id: BundleId) -> bool {
        self.fulfills.remove(&id).inspect(|entry| *self.bytes.of(entry) -= entry.charge).is_some()
    }

    pub fn is_full(&self) -> bool {
        self.bytes.money >= MAX_BYTES
    }

    /// From here on an answer is kept without its data. What is left has room for all that a lane can have in flight.
    pub fn is_half_full(&self) -> bool {
        self.bytes.money >= MAX_BYTES / 2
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
