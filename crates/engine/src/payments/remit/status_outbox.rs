//! The statuses that their senders have yet to record. Only the payment's id is kept: its status is read and signed
//! when it leaves, so a later one takes an earlier one's place.
//!
//! After a restore, all that are open are told again. A sender answers with any later status that it holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallow_journal::{Context, EntryKey, Urgency};
use tallow_wire::{SecretKey, Time, WallTime};

use super::statuses::{Heard, remittance, status_of};
use crate::business::{Id, SignedStatus};
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::notes::{Answer, Asker, Note};
use crate::store::{Needs, Record};

const MAX_UNTOLD: usize = 131_072;
const TRIED_FOR: Duration = Duration::from_secs(86_400);
/// The pause doubles from the first, this often.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const DOUBLINGS: u32 = 6;
/// Until a decision, a status waits this long: for the Fulfill to reach the sender, and for a prompt payout to replace it.
const LINGER: Duration = Duration::from_millis(500);
/// Statuses fall due on these ticks, so that those for one sender share a note.
const TICK_US: u64 = 20_000;
/// So many of the largest fit in a packet.
pub(in crate::payments) const PER_NOTE: usize = 24;
/// Each costs a signature.
const PER_ROUND: usize = 96;

#[derive(Debug)]
pub(crate) struct StatusOutbox {
    pub(in crate::payments) key: SecretKey,
    entries: BTreeMap<EntryKey, Entry>,
    due: BTreeSet<(Time, EntryKey)>,
    changes: u64,
    /// Those that a caller waits on, and whether their senders have since said that they have them.
    watched: BTreeMap<EntryKey, bool>,
    /// What lost books have signed, as senders have shown in this round.
    pub recovered: Vec<SignedStatus>,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    until: WallTime,
    due: Time,
    tries: u32,
    /// Tells the answer to this status from that to an earlier one.
    change: u64,
    /// It is from before a restore, and its sender has yet to say that it holds no later one.
    may_be_old: bool,
}

impl StatusOutbox {
    pub fn new(key: &SecretKey) -> Self {
        Self {
            key: key.clone(),
            entries: BTreeMap::new(),
            due: BTreeSet::new(),
            changes: 0,
            watched: BTreeMap::new(),
            recovered: Vec::new(),
        }
    }

    pub fn replay(&mut self, id: EntryKey, until: Option<WallTime>, may_be_old: bool) {
        self.set(id, until.map(|until| Entry { until, due: Time(0), tries: 0, change: 0, may_be_old }));
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'static>> {
        self.entries.iter().map(|(id, entry)| Record::Untold(*id, Some(entry.until), entry.may_be_old))
    }

    /// Whether another node has recorded its status. An entry also ends unheard, so one that has ended is told again.
    pub fn is_kept_elsewhere(&mut self, cx: &mut Context<'_>, id: Id) -> bool {
        if !self.watched.contains_key(&id.bytes) && !self.entries.contains_key(&id.bytes) {
            self.add(cx, id.bytes, Duration::ZERO, false);
        }
        *self.watched.entry(id.bytes).or_default()
            && !Needs::awaits_receipt(cx, id.bytes)
            && remittance(cx, &id.bytes)
                .and_then(|it| it.origin)
                .is_some_and(|it| it.node != self.key.public().node_id())
    }

    pub fn watch_only(&mut self, ids: &BTreeSet<EntryKey>) {
        self.watched.retain(|id, _| ids.contains(id));
    }

    pub fn may_be_old(&self, id: Id) -> bool {
        self.entries.get(&id.bytes).is_some_and(|entry| entry.may_be_old)
    }

    /// For a remittance that a restore has brought back.
    pub fn doubt(&mut self, cx: &mut Context<'_>, id: Id) {
        self.add(cx, id.bytes, Duration::ZERO, true);
    }

    fn add(&mut self, cx: &mut Context<'_>, id: EntryKey, delay: Duration, may_be_old: bool) {
        let (until, due) = (cx.now.wall + TRIED_FOR, tick_after(cx.now.time + delay));
        Record::Untold(id, Some(until), may_be_old).append(cx, Urgency::Now);
        self.changes += 1;
        self.set(id, Some(Entry { until, due, tries: 0, change: self.changes, may_be_old }));
        // A sender that has long been silent makes way. It can still ask.
        if let Some(&(_, last)) = self.due.last().filter(|_| self.entries.len() > MAX_UNTOLD) {
            self.end(cx, last);
        }
    }

    /// Tells it now, if it is still untold. Returns whether it is.
    pub(super) fn hurry(&mut self, now: Time, id: EntryKey) -> bool {
        let entry =
            self.entries.get(&id).map(|entry| Entry { due: entry.due.min(tick_after(now)), ..*entry });
        self.set(id, entry);
        entry.is_some()
    }

    pub(in crate::payments) fn deadline(&self) -> Option<Time> {
        self.due.first().map(|(at, _)| *at)
    }

    fn set(&mut self, id: EntryKey, entry: Option<Entry>) {
        if let Some(old) = self.entries.remove(&id) {
            self.due.remove(&(old.due, id));
        }
        self.due.extend(entry.map(|entry| (entry.due, id)));
        self.entries.extend(entry.map(|entry| (id, entry)));
    }

    fn end(&mut self, cx: &mut Context<'_>, id: EntryKey) {
        self.set(id, None);
        Record::Untold(id, None, false).append(cx, Urgency::Soon);
    }
}

impl Payments {
    /// Runs after all else that can change a status in a round, so that the two commit together.
    pub(crate) fn note_statuses(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        let untold = &mut self.status_outbox;
        for (id, is_decided) in std::mem::take(&mut host.parts.accounts.reviews.news) {
            untold.add(cx, id.bytes, if is_decided { Duration::ZERO } else { LINGER }, untold.may_be_old(id));
        }
    }

    pub(in crate::payments) fn send_statuses(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        let (now, mut by_sender) = (cx.now.time, BTreeMap::<_, Vec<_>>::new());
        for _ in 0..PER_ROUND {
            let Some(&(_, id)) = self.status_outbox.due.first().filter(|(at, _)| *at <= now) else { break };
            let entry = self.status_outbox.entries[&id];
            if Needs::awaits_receipt(cx, id)
                || (self.may_have_old_books() && !entry.may_be_old)
                || self.is_held
                || host.parts.is_draining
            {
                self.status_outbox.set(id, Some(Entry { due: tick_after(now + FIRST_PAUSE), ..entry }));
                continue;
            }
            // After an outage of this node's own, it is tried for a minute all the same.
            let is_spent = cx.now.wall >= entry.until && entry.tries > DOUBLINGS;
            let Some((origin, status)) = status_of(cx, &self.status_outbox.key, &id).filter(|_| !is_spent)
            else {
                self.status_outbox.end(cx, id);
                continue;
            };
            let due = tick_after(now + FIRST_PAUSE * (1 << entry.tries.min(DOUBLINGS)));
            self.status_outbox.set(id, Some(Entry { due, tries: entry.tries + 1, ..entry }));
            by_sender.entry((origin.node, origin.method, status.to.method)).or_default().push((
                origin,
                status,
                (id, entry.change),
            ));
        }
        for ((.., from), all) in &by_sender {
            for some in all.chunks(PER_NOTE) {
                let (statuses, sent) = some
                    .iter()
                    .map(|(origin, status, sent)| ((origin.ticket, status.clone()), *sent))
                    .unzip();
                self.send_note(
                    cx,
                    host,
                    *from,
                    &some[0].0.address(),
                    Note::Statuses(statuses),
                    Asker::Statuses(sent),
                );
            }
        }
    }

    pub(in crate::payments) fn hear_recorded(
        &mut self,
        cx: &mut Context<'_>,
        sent: Vec<(EntryKey, u64)>,
        answer: Option<Answer>,
    ) {
        let Some(Answer::Recorded(recorded)) = answer else { return };
        let untold = &mut self.status_outbox;
        for ((id, change), mut heard) in sent.into_iter().zip(recorded) {
            let Some(entry) = untold.entries.get(&id).filter(|entry| entry.change == change) else {
                continue;
            };
            let is_own =
                |it: &SignedStatus| (it.id.bytes, it.key) == (id, untold.key.public()) && it.is_genuine();
            match &mut heard {
                Heard::Known => _ = untold.watched.entry(id).and_modify(|is_kept| *is_kept = true),
                // Its sender has erased what was signed, but this node has not.
                Heard::Later(status) if status.payee.is_erased() && !status.is_genuine() => {
                    let mut needs = Needs::default();
                    if !needs.row(cx, id) {
                        continue;
                    }
                    remittance(cx, &id).and_then(|it| it.payee).into_iter().for_each(|it| status.payee = *it);
                }
                _ => {}
            }
            match heard {
                Heard::Early => {}
                // The entry stays, so nobody decides on it before that has been applied.
                Heard::Later(status) if entry.may_be_old && is_own(&status) => untold.recovered.push(*status),
                _ => {
                    untold.end(cx, id);
                    if !self.remittances.tries.contains_key(&id) {
                        self.remittances.returns.end_pause(cx.now.time, id);
                    }
                }
            }
        }
    }
}

fn tick_after(at: Time) -> Time {
    Time(at.0.next_multiple_of(TICK_US))
}
