//! The newest announcement of each node, in the order in which they arrived.
//!
//! A node's first announcement is taken on trust. When two disagree the signature decides, so a forgery
//! never displaces the real one, and gives way to it on sight.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use foldhash::HashMap;
use tallow_wire::NodeId;

use super::announcement::{Announcement, Fingerprint};

/// The bytes that a table may hold: room for about 40,000 nodes of 25 lanes.
pub const TABLE_BYTES: usize = 32 << 20;
/// A node with this many peers is a guide.
pub const GUIDE_PEERS: usize = 32;
/// How many times as much a guide may hold: always, and once it has seen that the real network needs it.
const GUIDE_FACTORS: (usize, usize) = (2, 8);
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
    /// Those that lookups have brought, numbered by when they last did.
    asked_for: HashMap<Fingerprint, u64>,
    answers: u64,
    head: Position,
    digest: u128,
    bytes: usize,
    /// Of a small node that follows its peers' tables.
    capacity: usize,
    /// How many this node announces.
    pub peers: usize,
    /// It keeps only what it has asked for.
    pub rests: bool,
    is_vast: bool,
    prunings: u32,
}

impl Table {
    pub fn new(home: NodeId, capacity: usize) -> Self {
        let (log, by_node, by_fingerprint, asked_for, answers) = Default::default();
        let (head, digest, bytes, peers, rests, is_vast, prunings) = Default::default();
        Self {
            home,
            log,
            by_node,
            by_fingerprint,
            asked_for,
            answers,
            head,
            digest,
            bytes,
            capacity,
            peers,
            rests,
            is_vast,
            prunings,
        }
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

    pub fn arrivals_after(&self, position: Position) -> impl Iterator<Item = (Position, &Arc<Announcement>)> {
        self.log.range(position + 1..).map(|(position, (_, held))| (*position, held))
    }

    /// All but the known forgeries.
    pub fn announcements(&self) -> impl Iterator<Item = &Arc<Announcement>> {
        self.log.values().map(|(_, held)| held).filter(|held| !held.is_known_forged())
    }

    pub fn is_overfull(&self) -> bool {
        self.bytes > self.bound()
    }

    fn bound(&self) -> usize {
        match self.is_guide() {
            true => self.capacity * if self.is_vast { GUIDE_FACTORS.1 } else { GUIDE_FACTORS.0 },
            // With its graph it then takes no more than a table alone may.
            false if self.rests => self.capacity / 8 * 3,
            false => self.capacity,
        }
    }

    pub fn is_guide(&self) -> bool {
        self.peers >= GUIDE_PEERS
    }

    pub fn is_beyond_small_nodes(&self) -> bool {
        self.is_guide() && self.bytes > self.capacity
    }

    pub fn is_vast(&self) -> bool {
        self.is_vast
    }

    /// Returns whether that has made room.
    pub fn grow_vast(&mut self) -> bool {
        self.is_vast = self.is_guide();
        !self.is_overfull()
    }

    pub fn prunings(&self) -> u32 {
        self.prunings
    }

    /// Returns whether that is a change.
    pub fn set_own(&mut self, own: Announcement) -> bool {
        let is_new = !self.holds(&own.fingerprint());
        if is_new {
            self.peers = BTreeSet::from_iter(own.terms().lanes().map(|lane| lane.peer)).len();
            self.put(own);
        }
        is_new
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

    pub fn note_asked_for(&mut self, fingerprint: Fingerprint) {
        if self.holds(&fingerprint) {
            self.answers += 1;
            self.asked_for.insert(fingerprint, self.answers);
        }
    }

    /// The nodes that lookups have brought last. They are far away, and so have little standing.
    fn lately_asked_for(&self) -> BTreeSet<NodeId> {
        let by_age =
            BTreeMap::from_iter(self.asked_for.iter().map(|(fingerprint, number)| (number, fingerprint)));
        let share = self.bound() / if self.rests { 2 } else { 4 };
        let latest = by_age.into_values().rev().filter_map(|fingerprint| self.find(fingerprint));
        let within_share = latest.scan(share, |left, held| {
            *left = left.checked_sub(size(held))?;
            Some(held.node)
        });
        within_share.collect()
    }

    /// Drops the nodes of least standing for their size, until there is room. Else a few large ones could fill it.
    pub fn prune(&mut self, standing: impl Fn(NodeId) -> u64) {
        let kept = self.lately_asked_for();
        let others =
            self.log.values().filter(|(_, held)| held.node != self.home && !kept.contains(&held.node));
        // Among equals the newest go first, so that a flood does not wash out what was here before it.
        let mut order: Vec<_> = others.rev().map(|(_, held)| (held.node, size(held))).collect();
        order.sort_by_cached_key(|(node, bytes)| standing(*node) / *bytes as u64);
        for (node, _) in order {
            if self.bytes <= self.bound() / 8 * 7 {
                break;
            }
            self.remove(node);
        }
        (self.head, self.prunings) = (self.head + 1, self.prunings + 1);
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
        + usize::from(announcement.methods).saturating_sub(USUAL_METHODS) * METHOD_BYTES
}
