//! What a node's last restore still leaves unknown.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallow_journal::{BackedUp, Context, EntryKey, Urgency};
use tallow_wire::{PublicKey, WallTime};

use crate::store::{Record, Restore};

/// For this long after a restore is finished, a new key may still be one that it has lost.
const REPEATS_COME_FOR: Duration = Duration::from_secs(86_400);

#[derive(Debug, Default)]
pub(crate) struct Aftermath {
    restore: Option<Restore>,
    /// The peers that have since listed all the bundles for which they lack an answer.
    heard: BTreeSet<PublicKey>,
    /// Until the finish: what the books had waiting to be paid out, and up to two keys that have asked to take each.
    takers: BTreeMap<EntryKey, Vec<String>>,
    /// As of the last round.
    hubs: Option<HubsWord>,
    /// While a request that has waited for approval is carried out: when it was made.
    pub asked_at: Option<WallTime>,
}

/// What the hubs know of `backup off`, or of a change of store.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HubsWord {
    /// Whether one remembers that of these books.
    pub remembers: BackedUp,
    /// Whether the lost books had one. `None` while a hub has yet to say.
    pub of_lost_books: Option<bool>,
}

impl Aftermath {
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
            other => unreachable!("{other:?} is not about a restore"),
        }
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'static>> {
        (self.restore.map(Record::Restore).into_iter())
            .chain(self.heard.iter().map(|peer| Record::HeardSinceRestore(*peer)))
            .chain(self.takers.iter().map(|(id, keys)| Record::Takers(*id, keys.clone())))
    }

    fn write(&mut self, cx: &mut Context<'_>, record: Record<'_>) {
        record.append(cx, Urgency::Now);
        self.replay(record);
    }

    /// Returns whether this start is the first of a restore.
    pub fn begin(&mut self, cx: &mut Context<'_>, would_tell_of_backup_off: bool) -> bool {
        let (epoch, is_from_backup) = (cx.journal.restored_in(), cx.journal.is_restoring_from_backup());
        let is_new = cx.journal.is_restoring() && self.restore.is_none_or(|it| it.epoch != epoch);
        if is_new {
            let lacked_exits =
                self.expects_repeats(cx.now.wall) && self.restore.is_some_and(|it| it.may_lack_exits);
            let may_lack_exits = lacked_exits || !is_from_backup || !would_tell_of_backup_off;
            self.write(
                cx,
                Record::Restore(Restore { epoch, is_from_backup, may_lack_exits, finished_at: None }),
            );
        }
        is_new
    }

    /// If the operator has just finished a restore: that, and its takers.
    pub fn finish(&mut self, cx: &mut Context<'_>) -> Option<(Restore, BTreeMap<EntryKey, Vec<String>>)> {
        let restore = self.restore.filter(|it| it.finished_at.is_none() && !cx.journal.is_restoring())?;
        let takers = std::mem::take(&mut self.takers);
        self.write(cx, Record::Restore(Restore { finished_at: Some(cx.now.wall), ..restore }));
        Some((restore, takers))
    }

    pub fn is_restoring(&self) -> bool {
        self.restore.is_some_and(|it| it.finished_at.is_none())
    }

    pub fn finished_at(&self) -> Option<WallTime> {
        self.restore?.finished_at
    }

    pub fn hear_hubs(&mut self, cx: &mut Context<'_>, word: HubsWord) {
        self.hubs = Some(word);
        if let Some(restore) =
            self.restore.filter(|it| !it.may_lack_exits && word.of_lost_books == Some(true))
        {
            self.write(cx, Record::Restore(Restore { may_lack_exits: true, ..restore }));
        }
    }

    pub fn is_backup_off_remembered(&self) -> BackedUp {
        self.hubs.map_or(BackedUp::Soon, |it| it.remembers)
    }

    /// Whether the request that is served now may be one that the restore has lost.
    pub fn expects_repeats(&self, now: WallTime) -> bool {
        let asked_at = self.time_of_asking(now);
        self.restore.is_some_and(|it| it.finished_at.is_none_or(|at| asked_at < at + REPEATS_COME_FOR))
    }

    /// Of the request that is being served, which may have waited for approval since.
    pub fn time_of_asking(&self, now: WallTime) -> WallTime {
        self.asked_at.unwrap_or(now)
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

    /// The same for a new key that leaves Tallow. After the finish it is new for sure, if all such waited for the backup.
    pub fn expects_outside_repeats(&self, now: WallTime) -> bool {
        let has_all_exits = self.restore.is_some_and(|it| !it.may_lack_exits)
            && self.hubs.is_some_and(|it| it.of_lost_books == Some(false));
        self.expects_repeats(now) && !(has_all_exits && self.repeats_end().is_some())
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

    /// Returns whether the lost books may have let this key take it.
    pub fn note_taker(&mut self, cx: &mut Context<'_>, id: EntryKey, key: &String) -> bool {
        let Some(keys) = self.takers.get(&id) else { return false };
        if keys.len() < 2 && !keys.contains(key) {
            self.write(cx, Record::Takers(id, keys.iter().chain([key]).cloned().collect()));
        }
        true
    }
}
