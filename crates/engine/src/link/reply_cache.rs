//! The answers that a peer may ask for again, because it may not have them on its disk: each Fulfill with money, and
//! each Reject that leaves open whether its bundle arrived.
//!
//! For an id that is not here and not in flight, the node says that the bundle did not arrive. So only the peer's
//! `Forget` or `Open` drops one.

use std::borrow::Cow;
use std::collections::HashMap;
use std::rc::Rc;

use tallow_journal::Position;

use crate::frame::BundleId;
use crate::store::KeptAnswer;

/// Over this, the peer's Prepares get T05.
const MAX_BYTES: usize = 8 << 20;
const BYTES_PER_ENTRY: usize = 96;

#[derive(Debug, Default)]
pub(crate) struct ReplyCache {
    answers: HashMap<BundleId, Rc<[u8]>>,
    bytes: usize,
    /// Dropped since the last was kept, and so still kept as far as the journal knows.
    dropped: Vec<BundleId>,
}

impl ReplyCache {
    /// `journal` records the answer, with the ids of those dropped since the last. So a replay keeps little more
    /// than the node did, and a `Forget` costs no commit.
    pub fn insert(
        &mut self,
        id: BundleId,
        frame: &Rc<[u8]>,
        journal: impl FnOnce(KeptAnswer<'_>) -> Position,
    ) -> Position {
        let durable_at = journal(KeptAnswer { id, frame, dropped: Cow::Borrowed(&self.dropped) });
        self.dropped.clear();
        self.put(id, frame.clone());
        durable_at
    }

    pub fn replay(&mut self, KeptAnswer { id, frame, dropped }: KeptAnswer<'_>) {
        dropped.iter().for_each(|id| _ = self.remove(*id));
        self.put(id, frame.into());
    }

    /// It may not be durable yet.
    pub fn get(&self, id: BundleId) -> Option<&Rc<[u8]>> {
        self.answers.get(&id)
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
        for (id, frame) in self.answers.extract_if(|id, _| !is_wanted(*id)) {
            self.bytes -= frame.len() + BYTES_PER_ENTRY;
            self.dropped.push(id);
        }
        self.dropped.sort_unstable();
        self.shrink();
    }

    pub fn shrink(&mut self) {
        self.answers.shrink_to_fit();
    }

    fn put(&mut self, id: BundleId, frame: Rc<[u8]>) {
        self.remove(id);
        self.bytes += frame.len() + BYTES_PER_ENTRY;
        self.answers.insert(id, frame);
    }

    fn remove(&mut self, id: BundleId) -> bool {
        self.answers.remove(&id).inspect(|frame| self.bytes -= frame.len() + BYTES_PER_ENTRY).is_some()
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
        entries.into_iter().map(|(id, frame)| KeptAnswer { id: *id, frame, dropped: Cow::default() })
    }
}
