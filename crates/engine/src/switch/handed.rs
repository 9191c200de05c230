//! The packets with money that ILP clients were given, and have not been paid for.
//!
//! Giving one cannot be undone, so it is journalled first. The record keeps it from being given again, brings its
//! flight back after a restart, and is all that a later payment for it can go by.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Bound;
use std::time::Duration;

use data_encoding::HEXLOWER;
use tallow_journal::{Context, Position, Urgency};
use tallow_money::{Amount, Name};
use tallow_wire::{Time, WallTime};

use crate::frame::{BundleId, PacketId};
use crate::store::{Fate, Handed, Record};

/// How long after its expiry a packet is remembered, if its client has answered it.
const KEPT: Duration = super::LONGEST_EXPIRY.saturating_mul(2);
const MAX_REJECTED: usize = 65_536;
const MAX_PAID: usize = 1 << 18;
/// For each account. Beyond this the smallest is logged and dropped.
const MAX_UNKNOWN: usize = 4_096;

#[derive(Debug, Default)]
pub(crate) struct HandedPackets {
    /// By outgoing id.
    by_id: BTreeMap<BundleId, Handed>,
    once: BTreeSet<(PacketId, BundleId)>,
    rejected: BTreeSet<(WallTime, BundleId)>,
    unknown: BTreeMap<Name, BTreeSet<(Amount, BundleId)>>,
    paid: Paid,
}

/// Packets that must be given only once, and were lately paid for. Only a dishonest relay sends one again, at its own
/// cost, so these are not journalled.
#[derive(Debug, Default)]
struct Paid {
    newer: HashSet<(PacketId, Name)>,
    older: HashSet<(PacketId, Name)>,
    turns_at: Time,
}

impl HandedPackets {
    pub fn get(&self, id: BundleId) -> Option<&Handed> {
        self.by_id.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (BundleId, &Handed)> {
        self.after(None)
    }

    pub fn after(&self, id: Option<BundleId>) -> impl Iterator<Item = (BundleId, &Handed)> {
        let from = id.map_or(Bound::Unbounded, Bound::Excluded);
        self.by_id.range((from, Bound::Unbounded)).map(|(id, handed)| (*id, handed))
    }

    /// How many wait for a reimbursement, or for the operator.
    pub fn unknown(&self) -> usize {
        self.unknown.values().map(BTreeSet::len).sum()
    }

    /// Whether the account's client may have taken this packet. A peer picks the id, so the condition counts too.
    pub(super) fn knows(&self, id: BundleId, account: Name, condition: &[u8; 32]) -> bool {
        let packet = PacketId::of(condition);
        self.by_id.contains_key(&id)
            || self.copies(packet).any(|(_, handed)| handed.account == account)
            || [&self.paid.newer, &self.paid.older].iter().any(|paid| paid.contains(&(packet, account)))
    }

    /// The packet that a sender offers to pay for, whichever account had it.
    pub(super) fn owed(&self, packet: PacketId, destination: &str) -> Option<(BundleId, &Handed)> {
        self.copies(packet).find(|(_, handed)| handed.destination == destination)
    }

    /// Of a packet that must be given only once, so at most one for each account.
    fn copies(&self, packet: PacketId) -> impl Iterator<Item = (BundleId, &Handed)> {
        let copies = self.once.range((packet, BundleId(0))..=(packet, BundleId(u64::MAX)));
        copies.map(|(_, id)| (*id, &self.by_id[id]))
    }

    pub(super) fn open(&mut self, cx: &mut Context<'_>, id: BundleId, handed: Handed) -> Position {
        self.write(cx, id, Some(handed))
    }

    /// Must commit with the record that pays it.
    pub fn pay(&mut self, cx: &mut Context<'_>, id: BundleId, amount: Amount) {
        let Some(handed) = self.by_id.get(&id) else { return };
        let rest = handed.amount.saturating_sub(amount);
        if rest == Amount::ZERO && handed.is_once {
            self.paid.insert(cx.now.time, (PacketId::of(&handed.condition), handed.account));
        }
        let rest =
            (rest > Amount::ZERO).then(|| Handed { amount: rest, fate: Fate::Unknown, ..handed.clone() });
        self.write(cx, id, rest);
    }

    /// Its flight has ended unpaid. `None` if the client was never given it.
    pub(super) fn end(&mut self, cx: &mut Context<'_>, id: BundleId, fate: Option<Fate>) -> Option<Position> {
        let handed = self.by_id.get(&id)?;
        let account = handed.account;
        let fate = fate.filter(|fate| handed.is_once || !matches!(fate, Fate::Rejected));
        let durable_at = self.write(cx, id, fate.map(|fate| Handed { fate, ..handed.clone() }));
        let listed = self.unknown.get(&account).filter(|listed| listed.len() > MAX_UNKNOWN);
        if let Some(&(amount, smallest)) = listed.and_then(BTreeSet::first) {
            let condition = HEXLOWER.encode(&self.by_id[&smallest].condition);
            tracing::warn!(%account, %amount, condition, "too many unpaid packets are listed: dropping the smallest");
            self.write(cx, smallest, None);
        }
        Some(durable_at)
    }

    /// It rides on rounds that happen anyway.
    pub(super) fn sweep(&mut self, cx: &mut Context<'_>) {
        while let Some(&(expires, id)) = self.rejected.first()
            && (expires + KEPT <= cx.now.wall || self.rejected.len() > MAX_REJECTED)
        {
            self.write(cx, id, None);
        }
    }

    fn write(&mut self, cx: &mut Context<'_>, id: BundleId, handed: Option<Handed>) -> Position {
        let durable_at = Record::Handed(id, handed.as_ref().map(Cow::Borrowed)).append(cx, Urgency::Now);
        self.replay(id, handed);
        durable_at
    }

    pub fn replay(&mut self, id: BundleId, handed: Option<Handed>) {
        if let Some(old) = self.by_id.remove(&id) {
            self.index(id, &old, false);
        }
        if let Some(handed) = handed {
            self.index(id, &handed, true);
            self.by_id.insert(id, handed);
        }
    }

    fn index(&mut self, id: BundleId, handed: &Handed, is_in: bool) {
        fn set<T: Ord>(set: &mut BTreeSet<T>, item: T, is_in: bool) {
            _ = if is_in { set.insert(item) } else { set.remove(&item) };
        }
        if handed.is_once {
            set(&mut self.once, (PacketId::of(&handed.condition), id), is_in);
        }
        match handed.fate {
            Fate::Open { .. } => {}
            Fate::Rejected => set(&mut self.rejected, (handed.expires, id), is_in),
            Fate::Unknown => {
                let listed = self.unknown.entry(handed.account).or_default();
                set(listed, (handed.amount, id), is_in);
                if listed.is_empty() {
                    self.unknown.remove(&handed.account);
                }
            }
        }
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'_>> {
        self.iter().map(|(id, handed)| Record::Handed(id, Some(Cow::Borrowed(handed))))
    }
}

impl Paid {
    fn insert(&mut self, now: Time, packet: (PacketId, Name)) {
        if now >= self.turns_at || self.newer.len() >= MAX_PAID {
            (self.older, self.turns_at) = (std::mem::take(&mut self.newer), now + KEPT);
        }
        self.newer.insert(packet);
    }
}
