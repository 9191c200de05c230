//! The packets with money that ILP clients were given, and have not been paid for.
//!
//! Giving one cannot be undone, so it is journalled first. The record keeps it from being given again, and brings its
//! flight back after a restart. If no clear answer comes it is listed, and that is all that a later payment can go by.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use tallow_journal::{Context, Position, Urgency};
use tallow_money::{Amount, Name, Total};
use tallow_wire::{Budget, Time, WallTime};

use super::{LONGEST_EXPIRY, MAX_LAG};
use crate::containers::allowance::Allowance;
use crate::containers::timers::DUE_PER_ROUND;
use crate::frame::{BundleId, PacketId};
use crate::store::{Fate, Handed, Party, Record, Source, Unpaid, UnpaidList};

/// How long after its expiry a packet that has ended stays in memory.
const KEPT: Duration = LONGEST_EXPIRY.saturating_mul(2);
const MAX_ENDED: usize = 65_536;
const MAX_PAID: usize = 1 << 18;
/// A listed packet costs its sender nothing, and takes disk for good. So one party may leave only so many with one
/// account, and one more for each that is paid.
const FREE_UNPAID: Budget = Budget::new(1, FREE_UNPAID_PACKETS);
pub(super) const FREE_UNPAID_PACKETS: u32 = 20_000;
const MAX_EARNED_UNPAID: u32 = 100_000;

#[derive(Debug, Default)]
pub(crate) struct HandedPackets {
    /// By outgoing id.
    by_id: BTreeMap<BundleId, Handed>,
    once: BTreeSet<(PacketId, BundleId)>,
    /// The others, while they are in flight.
    unmarked: BTreeSet<(PacketId, Amount, BundleId)>,
    /// Each with a time by which it has expired.
    ended: VecDeque<(Time, BundleId)>,
    paid: Paid,
    pub unpaid: UnpaidList,
    /// From a party's first unpaid packet with an account. Each packet takes one, and a clear answer gives it back.
    allowances: BTreeMap<(Party, Name), Allowance>,
    /// By their sender.
    lost: BTreeMap<Party, Lost>,
    /// Those that clients had when the last run ended, or that expired while it stood still. Their answers may be lost.
    missed: BTreeSet<BundleId>,
}

/// The value of the listed packets that this node's own outages lost.
#[derive(Debug, Default)]
struct Lost {
    total: Total,
    by_client: BTreeMap<Name, Total>,
}

/// Packets that must be given only once, and were lately paid for. Only a dishonest relay sends one again, at its own
/// cost, so these are not journalled.
#[derive(Debug, Default)]
struct Paid {
    newer: HashSet<(PacketId, Name)>,
    older: HashSet<(PacketId, Name)>,
    turns_at: Time,
}

fn all_of(packet: PacketId) -> RangeInclusive<(PacketId, BundleId)> {
    (packet, BundleId(0))..=(packet, BundleId(u64::MAX))
}

impl HandedPackets {
    pub fn iter(&self) -> impl Iterator<Item = (BundleId, &Handed)> {
        self.by_id.iter().map(|(id, handed)| (*id, handed))
    }

    /// Whether a client may have taken this packet. A peer picks the id, so the condition counts too.
    pub(super) fn knows(
        &self,
        cx: &mut Context<'_>,
        id: BundleId,
        account: Name,
        (packet, destination): (PacketId, &str),
    ) -> bool {
        self.by_id.contains_key(&id)
            || self.copies(packet).any(|(_, it)| it.account == account || it.destination == destination)
            || [&self.paid.newer, &self.paid.older].iter().any(|paid| paid.contains(&(packet, account)))
            || Unpaid::find(cx, Unpaid::id_of(packet, destination)).is_some()
    }

    /// Whether a copy without the mark is in flight, or has been listed. A relay can take the mark off and add copies of
    /// its own, and a marked one would then draw the reimbursement to itself.
    pub(super) fn has_unmarked(&self, cx: &mut Context<'_>, packet: PacketId, destination: &str) -> bool {
        self.out_unmarked(packet, destination).is_some()
            || Unpaid::find_unmarked(cx, packet, destination).is_some()
    }

    /// Whether its client has yet to be paid for it, or to reject it.
    pub(super) fn is_open(&self, id: BundleId) -> bool {
        self.by_id.get(&id).is_some_and(|handed| matches!(handed.fate, Fate::Open { .. }))
    }

    /// The packet that a sender offers to pay for, whichever account had it, if it is still in memory.
    pub(super) fn recent(&self, packet: PacketId, destination: &str) -> Option<(BundleId, &Handed)> {
        self.copies(packet).find(|(_, handed)| handed.destination == destination)
    }

    /// The amount of the largest copy in flight to `destination` without the mark.
    pub(super) fn out_unmarked(&self, packet: PacketId, destination: &str) -> Option<Amount> {
        let all = (packet, Amount::ZERO, BundleId(0))..=(packet, Amount::MAX, BundleId(u64::MAX));
        let largest = self.unmarked.range(all).rfind(|(.., id)| self.by_id[id].destination == destination);
        largest.map(|(_, amount, _)| *amount)
    }

    /// Of a packet that must be given only once, so at most one for each account.
    fn copies(&self, packet: PacketId) -> impl Iterator<Item = (BundleId, &Handed)> {
        self.once.range(all_of(packet)).map(|(_, id)| (*id, &self.by_id[id]))
    }

    /// Whether the list has room for one more packet from this party.
    pub(super) fn afford(&mut self, now: Time, from: Party, account: Name) -> bool {
        self.allowances.get_mut(&(from, account)).is_none_or(|allowance| allowance.take(now))
    }

    pub(super) fn begin_counting(&mut self, parties: (Party, Name)) {
        self.allowances.entry(parties).or_insert(Allowance::new(FREE_UNPAID, 1, MAX_EARNED_UNPAID));
    }

    fn earn(&mut self, handed: &Handed, packets: u32) {
        if let Some(allowance) = handed.parties().and_then(|parties| self.allowances.get_mut(&parties)) {
            allowance.earn(packets);
        }
    }

    pub(super) fn open(&mut self, cx: &mut Context<'_>, id: BundleId, handed: Handed) -> Position {
        self.write(cx, id, Some(handed))
    }

    /// Must commit with the record that pays it.
    pub(super) fn pay(&mut self, cx: &mut Context<'_>, id: BundleId, is_dust: bool) {
        let Some(handed) = self.by_id.get(&id).cloned() else { return };
        if handed.is_once {
            self.paid.insert(cx.now.time, (PacketId::of(&handed.condition), handed.account));
        }
        self.earn(&handed, if is_dust { 1 } else { 2 });
        self.write(cx, id, None);
    }

    /// Its flight has failed, and will end in its turn. That wait is no outage.
    pub(super) fn note_failure(&mut self, now: WallTime, id: BundleId) {
        if self.by_id.get(&id).is_some_and(|handed| now > handed.expires + MAX_LAG) {
            self.missed.insert(id);
        }
    }

    /// An open packet has ended unpaid. `None` if the client was never given it.
    pub(super) fn end(&mut self, cx: &mut Context<'_>, id: BundleId, fate: Option<Fate>) {
        let Some(handed) = self.by_id.get(&id).cloned() else { return };
        let Some(parties) = handed.parties() else { return };
        if let Some(Fate::Unknown) = fate {
            self.begin_counting(parties);
            let was_away = self.missed.contains(&id);
            let outages = match handed.fate {
                // A payment keeps what is in doubt reserved, and finds out.
                Fate::Open { source: Source::Payment { .. }, .. } => Vec::new(),
                Fate::Open { taken, .. } if was_away => vec![(parties.0, taken)],
                _ => Vec::new(),
            };
            let mut row = Unpaid { outages, ..Unpaid::new(id, &handed) };
            if !handed.is_once {
                self.join_copies(cx, &mut row);
            }
            self.put_unpaid(cx, row);
        } else {
            self.earn(&handed, 1);
        }
        let fate = fate.filter(|fate| handed.is_once || !matches!(fate, Fate::Rejected));
        self.ended.extend(fate.is_some().then_some((cx.now.time + LONGEST_EXPIRY, id)));
        self.write(cx, id, fate.map(|fate| Handed { fate, ..handed }));
    }

    /// Unmarked copies share one row, since nothing says which of them a reimbursement is for. The sum takes a new id,
    /// so an operator who pays a row pays no more than it showed.
    fn join_copies(&mut self, cx: &mut Context<'_>, row: &mut Unpaid) {
        match Unpaid::find_unmarked(cx, PacketId::of(&row.condition), &row.destination) {
            Some(old) if (old.account, old.method) == (row.account, row.method) => {
                row.add(&old);
                self.put_unpaid(cx, Unpaid { due: Amount::ZERO, advanced: Amount::ZERO, ..old });
            }
            // The route has changed between the copies, and each account has a row.
            Some(old) if old.due >= row.due => return,
            _ => {}
        }
        row.note_unmarked(cx);
    }

    pub fn put_unpaid(&mut self, cx: &mut Context<'_>, row: Unpaid) {
        for &(from, _) in &row.outages {
            let before = Unpaid::find(cx, row.id).map_or(Amount::ZERO, |old| old.lost_in_outage(from));
            let value =
                (self.lost_at(from, row.account) + row.lost_in_outage(from)).saturating_sub(before.total());
            Record::LostInOutages(from, row.account, value).append(cx, Urgency::Now);
            self.replay_lost((from, row.account), value);
        }
        self.unpaid.put(cx, row);
    }

    /// What outages have left unpaid of the party's packets, at all clients.
    pub(super) fn lost(&self, from: Party) -> Total {
        self.lost.get(&from).map_or(Total::ZERO, |lost| lost.total)
    }

    pub(super) fn lost_at(&self, from: Party, account: Name) -> Total {
        self.lost.get(&from).and_then(|lost| lost.by_client.get(&account)).copied().unwrap_or_default()
    }

    pub fn replay_lost(&mut self, (from, account): (Party, Name), value: Total) {
        let Lost { total, by_client } = self.lost.entry(from).or_default();
        *total = *total + value - by_client.remove(&account).unwrap_or_default();
        if value > Total::ZERO {
            by_client.insert(account, value);
        } else if by_client.is_empty() {
            self.lost.remove(&from);
        }
    }

    /// Those that had ended are kept as if they were new, since no clock says how long the node was down.
    pub(super) fn start(&mut self, now: Time) {
        let (open, ended): (BTreeSet<_>, _) = self.by_id.keys().copied().partition(|id| self.is_open(*id));
        (self.missed, self.ended) = (open, ended.into_iter().map(|id| (now + LONGEST_EXPIRY, id)).collect());
    }

    /// It rides on rounds that happen anyway.
    pub(super) fn sweep(&mut self, cx: &mut Context<'_>) {
        for _ in 0..DUE_PER_ROUND {
            let is_full = self.ended.len() > MAX_ENDED;
            let old = self.ended.pop_front_if(|(expires, _)| is_full || *expires + KEPT <= cx.now.time);
            let Some((_, id)) = old else { break };
            self.write(cx, id, None);
        }
    }

    fn write(&mut self, cx: &mut Context<'_>, id: BundleId, handed: Option<Handed>) -> Position {
        let durable_at = Record::Handed(id, handed.as_ref().map(Cow::Borrowed)).append(cx, Urgency::Now);
        self.missed.remove(&id);
        self.replay(id, handed);
        durable_at
    }

    pub fn replay(&mut self, id: BundleId, handed: Option<Handed>) {
        if let Some(old) = self.by_id.remove(&id) {
            let packet = PacketId::of(&old.condition);
            if old.is_once {
                self.once.remove(&(packet, id));
            } else {
                self.unmarked.remove(&(packet, old.amount, id));
            }
        }
        if let Some(handed) = handed {
            let packet = PacketId::of(&handed.condition);
            if handed.is_once {
                self.once.insert((packet, id));
            } else if let Fate::Open { .. } = handed.fate {
                self.unmarked.insert((packet, handed.amount, id));
            }
            self.by_id.insert(id, handed);
        }
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'_>> {
        let handed = self.iter().map(|(id, handed)| Record::Handed(id, Some(Cow::Borrowed(handed))));
        let lost = self.lost.iter().flat_map(|(&from, lost)| {
            lost.by_client.iter().map(move |(&account, &value)| Record::LostInOutages(from, account, value))
        });
        handed.chain([Record::Unpaid(self.unpaid)]).chain(lost)
    }
}

impl Handed {
    /// Who sent it and who has it, while it is in flight.
    fn parties(&self) -> Option<(Party, Name)> {
        let Fate::Open { source, .. } = self.fate else { return None };
        let from = match source {
            Source::Peer { lane, .. } => Party::Lane(lane),
            Source::Client { account, method } | Source::Payment { account, method, .. } => {
                Party::Account(account, method)
            }
        };
        Some((from, self.account))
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
