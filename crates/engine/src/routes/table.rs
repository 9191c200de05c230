//! The newest announcement of each node, in the order in which they arrived.
//!
//! A node's first announcement is taken on trust. When two disagree the signature decides, so a forgery
//! never displaces the real one, and gives way to it on sight.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;
use std::sync::Arc;

use tallow_wire::NodeId;

use super::announcement::{Announcement, Fingerprint};

/// The bytes that a table may hold: room for about 40,000 nodes of 25 lanes.
pub const TABLE_BYTES: usize = 32 << 20;
/// What an entry costs beside its announcement.
const ENTRY_BYTES: usize = 192;
/// A method takes a few bytes to announce, and far more in a graph. So each beyond the usual few counts as this much.
const METHOD_BYTES: usize = 128;
const USUAL_METHODS: usize = 4;

/// A place in one table's order of arrival. It starts again with the process.
pub(super) type Position = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    /// The first that was heard of this node.
    New,
    /// It differs from the one held, which may have cost a signature check.
    Contested,
    Ignored,
}

pub(super) struct Table {
    pub home: NodeId,
    /// The fingerprint is repeated here so that a listing reads nothing else.
    log: BTreeMap<Position, (Fingerprint, Arc<Announcement>)>,
    by_node: HashMap<NodeId, Position>,
    by_fingerprint: HashMap<Fingerprint, Position>,
    head: Position,
    digest: u128,
    bytes: usize,
    capacity: usize,
}

impl Table {
    pub fn new(home: NodeId, capacity: usize) -> Self {
        let (log, by_node, by_fingerprint) = Default::default();
        Self { home, log, by_node, by_fingerprint, head: 0, digest: 0, bytes: 0, capacity }
    }

    pub fn len(&self) -> usize {
        self.log.len()
    }

    /// Moves with every change.
    pub fn head(&self) -> Position {
        self.head
    }

    /// The same for tables with the same announcements.
    pub fn digest(&self) -> u128 {
        self.digest
    }

    pub fn get(&self, node: NodeId) -> Option<&Announcement> {
        self.by_node.get(&node).map(|position| &*self.log[position].1)
    }

    pub fn find(&self, fingerprint: &Fingerprint) -> Option<&Announcement> {
        let held = self.by_fingerprint.get(fingerprint).map(|position| &*self.log[position].1);
        held.filter(|held| !held.is_known_forged())
    }

    pub fn holds(&self, fingerprint: &Fingerprint) -> bool {
        self.by_fingerprint.contains_key(fingerprint)
    }

    /// What arrived after `position`, oldest first.
    pub fn after(&self, position: Position) -> impl Iterator<Item = (Position, Fingerprint)> {
        let later = self.log.range((Bound::Excluded(position), Bound::Unbounded));
        later.map(|(position, (fingerprint, _))| (*position, *fingerprint))
    }

    /// All but the known forgeries.
    pub fn announcements(&self) -> impl Iterator<Item = &Arc<Announcement>> {
        self.log.values().map(|(_, held)| held).filter(|held| !held.is_known_forged())
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_overfull(&self) -> bool {
        self.bytes > self.capacity
    }

    pub fn set_own(&mut self, own: Announcement) {
        if !self.holds(&own.fingerprint()) {
            self.put(own);
        }
    }

    pub fn admit(&mut self, offered: Announcement) -> Admission {
        if offered.node == self.home || self.holds(&offered.fingerprint()) {
            return Admission::Ignored;
        }
        let Some(held) = self.get(offered.node) else {
            self.put(offered);
            return Admission::New;
        };
        // A forged sequence must not shut out the real ones, so a loss on sequence alone is not final.
        if (offered.supersedes(held) || !held.is_genuine()) && offered.is_genuine() {
            self.put(offered);
        }
        Admission::Contested
    }

    /// Drops the nodes of least standing for their size, until there is room. Else a few large ones could fill it.
    pub fn prune(&mut self, standing: impl Fn(NodeId) -> u64) {
        let others = self.log.values().filter(|(_, held)| held.node != self.home);
        // Among equals the newest go first, so that a flood does not wash out what was here before it.
        let mut order: Vec<_> = others.rev().map(|(_, held)| (held.node, size(held))).collect();
        order.sort_by_cached_key(|(node, bytes)| standing(*node) / *bytes as u64);
        for (node, _) in order {
            if self.bytes <= self.capacity / 8 * 7 {
                break;
            }
            self.remove(node);
        }
        self.head += 1;
    }

    fn put(&mut self, announcement: Announcement) {
        self.remove(announcement.node);
        self.head += 1;
        self.digest = self.digest.wrapping_add(u128::from_be_bytes(announcement.hash));
        self.bytes += size(&announcement);
        self.by_node.insert(announcement.node, self.head);
        self.by_fingerprint.insert(announcement.fingerprint(), self.head);
        self.log.insert(self.head, (announcement.fingerprint(), Arc::new(announcement)));
    }

    fn remove(&mut self, node: NodeId) {
        let position = self.by_node.remove(&node);
        let Some((fingerprint, held)) = position.and_then(|position| self.log.remove(&position)) else {
            return;
        };
        self.digest = self.digest.wrapping_sub(u128::from_be_bytes(held.hash));
        self.bytes -= size(&held);
        self.by_fingerprint.remove(&fingerprint);
    }
}

fn size(announcement: &Announcement) -> usize {
    announcement.bytes().len()
        + ENTRY_BYTES
        + announcement.terms().methods.len().saturating_sub(USUAL_METHODS) * METHOD_BYTES
}
