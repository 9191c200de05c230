//! What a node's last restore still leaves unknown.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallow_journal::{BackedUp, Context, EntryKey, Urgency};
use tallow_wire::{PublicKey, WallTime};

use super::exits::Exits;
use crate::business::{Invoice, RemittanceState};
use crate::funding::ExitsAtHubs;
use crate::store::{Record, Restore};
use crate::types::refusal::Refusal;

/// For this long after a restore is finished, any new key is answered as one that it may have lost. What could be paid
/// twice goes by [`Exits`] instead.
const REPEATS_COME_FOR: Duration = Duration::from_secs(86_400);

#[derive(Debug, Default)]
pub(crate) struct RestoreState {
    restore: Option<Restore>,
    /// The peers that have since listed all the bundles for which they lack an answer.
    heard: BTreeSet<PublicKey>,
    /// Until the finish: what the lost books may have had waiting to be paid out, and up to two keys that have asked to
    /// take each.
    takers: BTreeMap<EntryKey, Vec<String>>,
    /// Those of them that came from this node, and are to go back after the finish: as what, and with which reason.
    asked_back: BTreeMap<EntryKey, (RemittanceState, String)>,
    exits: Exits,
    /// While a request that has waited for approval is carried out: when it was made.
    asked_at: Option<WallTime>,
}

impl RestoreState {
    pub fn replay(&mut self, record: Record<'_>) {
        match record {
            Record::Restore(restore) => {
                if restore.finished_at.is_some() {
                    self.takers.clear()
                } else if self.restore.is_none_or(|last| last.epoch != restore.epoch) {
                    self.heard.clear()
                }
                self.restore = Some(restore);
            }
            Record::HeardSinceRestore(peer) => _ = self.heard.insert(peer),
            Record::Takers(id, keys) => _ = self.takers.insert(id, keys),
            Record::AskedBack(id, Some(decision)) => _ = self.asked_back.insert(id, decision),
            Record::AskedBack(id, None) => _ = self.asked_back.remove(&id),
            Record::Exits(count) => self.exits.replay(count),
            other => unreachable!("{other:?} is not about a restore"),
        }
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'static>> {
        (self.restore.map(Record::Restore).into_iter())
            .chain(self.exits.checkpoint())
            .chain(self.heard.iter().map(|peer| Record::HeardSinceRestore(*peer)))
            .chain(self.takers.iter().map(|(id, keys)| Record::Takers(*id, keys.clone())))
            .chain(self.asked_back.iter().map(|(id, it)| Record::AskedBack(*id, Some(it.clone()))))
    }

    fn write(&mut self, cx: &mut Context<'_>, record: Record<'_>) {
        record.append(cx, Urgency::Now);
        self.replay(record);
    }

    /// Until [`RestoreState::begin`].
    pub fn is_first_start(&self, cx: &Context<'_>) -> bool {
        cx.journal.is_restoring() && self.restore.is_none_or(|it| it.epoch != cx.journal.restored_in())
    }

    /// Returns whether this start is the first of a restore.
    pub fn begin(&mut self, cx: &mut Context<'_>, would_tell_of_exits: bool) -> bool {
        let (epoch, is_from_backup) = (cx.journal.restored_in(), cx.journal.is_restoring_from_backup());
        let is_new = self.is_first_start(cx);
        if is_new {
            self.exits.begin_search(cx, is_from_backup && would_tell_of_exits);
            self.write(cx, Record::Restore(Restore { epoch, finished_at: None }));
        }
        is_new
    }

    /// If the operator has just finished a restore: its takers.
    pub fn finish(&mut self, cx: &mut Context<'_>) -> Option<BTreeMap<EntryKey, Vec<String>>> {
        let restore = self.restore.filter(|it| it.finished_at.is_none() && !cx.journal.is_restoring())?;
        let takers = std::mem::take(&mut self.takers);
        self.write(cx, Record::Restore(Restore { finished_at: Some(cx.now.wall), ..restore }));
        Some(takers)
    }

    pub fn was_restored(&self) -> bool {
        self.restore.is_some()
    }

    pub fn is_restoring(&self) -> bool {
        self.restore.is_some_and(|it| it.finished_at.is_none())
    }

    /// The operator's word that every lost exit which had moved money has been repeated.
    pub fn take_all_as_repeated(&mut self, cx: &mut Context<'_>) -> Result<(), Refusal> {
        if cx.journal.is_restoring() {
            return Err(Refusal::Invalid("run `tallow restore --finish` first".into()));
        }
        self.exits.end_search(cx);
        Ok(())
    }

    /// `None` if the node has never had a backup, since no restore would rely on the count.
    pub fn number_exit(&mut self, cx: &mut Context<'_>) -> Option<u32> {
        self.exits.next_number(cx)
    }

    /// Returns whether a hub has that number yet.
    pub fn tell_hubs_of_exit(&mut self, number: u32) -> BackedUp {
        self.exits.tell_hubs(number)
    }

    /// `tell` gives the hubs the count of exits, and returns what they have said of it.
    pub fn share_exits(
        &mut self,
        cx: &mut Context<'_>,
        tell: impl FnOnce(&mut Context<'_>, Option<u32>) -> ExitsAtHubs,
    ) {
        let hubs = tell(cx, self.exits.to_tell(cx));
        self.exits.hear_hubs(cx, hubs);
    }

    /// One that only the lost books had has been booked.
    pub fn note_found_exit(&mut self, cx: &mut Context<'_>) {
        self.exits.note_found(cx);
    }

    /// Before a request that has waited for approval is carried out, and with `None` afterwards.
    pub fn serve_as_of(&mut self, asked_at: Option<WallTime>) {
        self.asked_at = asked_at;
    }

    /// `None` unless the request that is being served has waited for approval.
    pub fn asked_at(&self) -> Option<WallTime> {
        self.asked_at
    }

    pub fn problem(&self) -> Option<String> {
        self.exits.problem().filter(|_| !self.is_restoring())
    }

    /// As of the request that is being served.
    pub fn may_lack_exits(&self) -> bool {
        self.exits.may_be_missing(self.asked_at)
    }

    /// Whether the request that is served now may be one that the restore has lost.
    pub fn expects_repeats(&self, now: WallTime) -> bool {
        let asked_at = self.time_of_asking(now);
        self.may_lack_exits()
            || self.restore.is_some_and(|it| it.finished_at.is_none_or(|at| asked_at < at + REPEATS_COME_FOR))
    }

    /// Of the request that is being served, which may have waited for approval since.
    pub fn time_of_asking(&self, now: WallTime) -> WallTime {
        self.asked_at.unwrap_or(now)
    }

    pub fn is_after_finish(&self, time: WallTime) -> bool {
        self.restore.and_then(|it| it.finished_at).is_some_and(|at| time >= at)
    }

    /// Whether the lost books may have had what began at this time, and repeats of what they did with it may still come.
    pub fn may_have_had(&self, now: WallTime, began: WallTime) -> bool {
        self.expects_repeats(now) && !self.is_after_finish(began)
    }

    pub fn was_asked_before_finish(&self) -> bool {
        self.restore.is_some() && self.repeats_end().is_none()
    }

    /// When repeats are no longer expected, if the request was made after the finish.
    pub fn repeats_end(&self) -> Option<WallTime> {
        let finished_at =
            self.restore?.finished_at.filter(|at| self.asked_at.is_none_or(|asked| asked > *at));
        finished_at.map(|at| at + REPEATS_COME_FOR)
    }

    /// Whether a new key that leaves Tallow, or a new try, may pay again what the lost books had paid.
    pub fn may_pay_twice(&self) -> bool {
        self.was_asked_before_finish() || self.may_lack_exits()
    }

    /// Whether the lost books may have had money for it. One that is opened during the restore may be a repeat.
    pub fn may_have_been_paid(&self, invoice: &Invoice) -> bool {
        invoice.due().is_some()
            && self.restore.is_some_and(|it| it.finished_at.is_none_or(|at| invoice.at <= at))
    }

    /// Whether the peer may know of bundles that only the lost books had.
    pub fn has_yet_to_hear(&self, peer: PublicKey) -> bool {
        self.restore.is_some() && !self.heard.contains(&peer)
    }

    pub fn hear(&mut self, cx: &mut Context<'_>, peer: PublicKey) {
        self.write(cx, Record::HeardSinceRestore(peer));
    }

    pub fn expect_takers(&mut self, cx: &mut Context<'_>, id: EntryKey) {
        if !self.takers.contains_key(&id) {
            self.write(cx, Record::Takers(id, Vec::new()));
        }
    }

    pub fn has_taker(&self, id: EntryKey) -> bool {
        self.takers.get(&id).is_some_and(|keys| !keys.is_empty())
    }

    /// For a remittance from this node. No other sender's books are there to show that the lost ones had decided so.
    pub fn ask_back(&mut self, cx: &mut Context<'_>, id: EntryKey, decision: (RemittanceState, String)) {
        if !self.is_asked_back(id) {
            if self.is_restoring() {
                self.expect_takers(cx, id);
            }
            self.write(cx, Record::AskedBack(id, Some(decision)));
        }
    }

    pub fn is_asked_back(&self, id: EntryKey) -> bool {
        self.asked_back.contains_key(&id)
    }

    pub fn next_asked_back(&self) -> Option<EntryKey> {
        self.asked_back.keys().next().copied()
    }

    pub fn take_asked_back(&mut self, cx: &mut Context<'_>, id: EntryKey) -> (RemittanceState, String) {
        let decision = self.asked_back[&id].clone();
        self.write(cx, Record::AskedBack(id, None));
        decision
    }

    /// Returns whether the lost books may have let this key take it.
    pub fn note_taker(&mut self, cx: &mut Context<'_>, id: EntryKey, key: &String) -> bool {
        let Some(keys) = self.takers.get(&id) else { return false };
        if keys.len() < 2 && !keys.contains(key) {
            self.write(cx, Record::Takers(id, keys.iter().chain([key]).cloned().collect()));
        }
        true
    }
}
