//! The answers that a peer may ask for again, because it may not have them on its disk: each Fulfill with money, and
//! each Reject that leaves open whether its bundle arrived.
//!
//! For an id that is not here and not in flight, the node says that the bundle did not arrive. So only the peer's
//! `Forget` or `Open` drops one.

use std::borrow::Cow;
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use tallow_journal::Position;
use tallow_wire::Time;

use crate::frame::BundleId;
use crate::store::KeptAnswer;

/// A peer without `Open` leaves some unforgotten. They are kept until it sends money this much later.
pub(crate) const KEEP: Duration = Duration::from_secs(20);
/// Over this, the peer's Prepares get T05.
const MAX_BYTES: usize = 8 << 20;
const BYTES_PER_ENTRY: usize = 96;

#[derive(Debug, Default)]
pub(crate) struct ReplyCache {
    answers: HashMap<BundleId, Entry>,
    bytes: usize,
    /// Dropped since the last was kept, and so still kept as far as the journal knows.
    dropped: Vec<BundleId>,
}

#[derive(Debug)]
struct Entry {
    frame: Rc<[u8]>,
    since: Time,
}

impl ReplyCache {
    /// `journal` records the answer, with the ids of those dropped since the last. So a replay keeps little more
    /// than the node did, and a `Forget` costs no commit.
    pub fn insert(
        &mut self,
        id: BundleId,
        frame: &Rc<[u8]>,
        now: Time,
        journal: impl FnOnce(KeptAnswer<'_>) -> Position,
    ) -> Position {
        let durable_at = journal(KeptAnswer { id, frame, dropped: Cow::Borrowed(&self.dropped) });
        self.dropped.clear();
        self.put(id, Entry { frame: frame.clone(), since: now });
        durable_at
    }

    pub fn replay(&mut self, KeptAnswer { id, frame, dropped }: KeptAnswer<'_>) {
        dropped.iter().for_each(|id| _ = self.remove(*id));
        self.put(id, Entry { frame: frame.into(), since: Time(0) });
    }

    /// What was replayed is kept as if it were new, since no clock says how long the node was down.
    pub fn start(&mut self, now: Time) {
        self.answers.values_mut().for_each(|entry| entry.since = now);
    }

    /// It may not be durable yet.
    pub fn get(&self, id: BundleId) -> Option<&Rc<[u8]>> {
        self.answers.get(&id).map(|entry| &entry.frame)
    }

    pub fn is_empty(&self) -> bool {
        self.answers.is_empty()
    }

    pub fn forget(&mut self, id: BundleId) {
        if self.remove(id) {
            self.dropped.push(id);
        }
    }

    pub fn keep_only(&mut self, is_wanted: impl Fn(BundleId) -> bool) {
        self.drop_if(|id, _| !is_wanted(id));
    }

    pub fn sweep(&mut self, now: Time) {
        self.drop_if(|_, entry| entry.since + KEEP <= now);
    }

    fn drop_if(&mut self, is_spent: impl Fn(BundleId, &Entry) -> bool) {
        for (id, entry) in self.answers.extract_if(|id, entry| is_spent(*id, entry)) {
            self.bytes -= entry.frame.len() + BYTES_PER_ENTRY;
            self.dropped.push(id);
        }
        self.dropped.sort_unstable();
        self.shrink();
    }

    pub fn shrink(&mut self) {
        self.answers.shrink_to_fit();
    }

    fn put(&mut self, id: BundleId, entry: Entry) {
        self.remove(id);
        self.bytes += entry.frame.len() + BYTES_PER_ENTRY;
        self.answers.insert(id, entry);
    }

    fn remove(&mut self, id: BundleId) -> bool {
        self.answers.remove(&id).inspect(|entry| self.bytes -= entry.frame.len() + BYTES_PER_ENTRY).is_some()
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= MAX_BYTES
    }

    /// From here on an answer is kept without its data. What is left has room for all that a lane can have in flight.
    pub fn is_half_full(&self) -> bool {
        self.bytes >= MAX_BYTES / 2
    }

    /// In the order of their ids.
    pub fn iter(&self) -> impl Iterator<Item = KeptAnswer<'_>> {
        let mut entries: Vec<_> = self.answers.iter().collect();
        entries.sort_unstable_by_key(|(id, _)| **id);
        entries.into_iter().map(|(id, entry)| KeptAnswer {
            id: *id,
            frame: &entry.frame,
            dropped: Cow::default(),
        })
    }
}
