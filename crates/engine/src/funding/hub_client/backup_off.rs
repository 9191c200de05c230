//! Has the hubs remember `backup off` or a change of store, which no backup can show, and a dead store cannot be told.
//!
//! A hub of any release keeps a node's highest batch number. So that number leaps into a new era when the node leaves a
//! store, and books that are restored from there find the hub in a later era than their own.

use tallow_journal::{BackedUp, Context, Urgency};
use tallow_ledger::Standing;

use super::HubClient;
use crate::funding::{Funding, Record};
use crate::store::{BackupNews, Leap};

/// More batches than a node can send in a century.
const ERA: u64 = 1 << 40;

impl HubClient {
    pub(super) fn follow_backup(&mut self, cx: &mut Context<'_>) {
        let (news, store) = (self.progress.backup, cx.journal.backup_store());
        if news.store.is_none() {
            self.set_backup_news(cx, BackupNews { store, ..news });
        } else if news.store != store && self.is_up() {
            // Before the hub has checked them, a leap would hide that the books are old.
            self.progress.sequence = (self.progress.sequence / ERA).saturating_add(1).saturating_mul(ERA);
            self.marked = 0;
            self.set_backup_news(cx, BackupNews { store, leap: Leap::Untold });
        }
    }

    pub(super) fn note_batch_kept(&mut self, cx: &mut Context<'_>, sequence: u64) {
        if self.progress.backup.leap == Leap::Untold && sequence / ERA == self.progress.sequence / ERA {
            self.set_backup_news(cx, BackupNews { leap: Leap::Told, ..self.progress.backup });
        }
    }

    /// For the hub's batch number, before restored books adopt it.
    pub(super) fn compare_eras(&mut self, sequence: u64) {
        let may_have_forgotten = matches!(self.standing, Some(Standing::LossAccepted { .. }));
        self.shows_backup_off |= self.progress.may_be_behind
            && (sequence / ERA > self.progress.sequence / ERA || may_have_forgotten);
    }

    fn set_backup_news(&mut self, cx: &mut Context<'_>, news: BackupNews) {
        if std::mem::replace(&mut self.progress.backup, news) != news {
            Record::Progress(self.hub, self.progress).append(cx, Urgency::Now);
        }
    }
}

impl Funding {
    /// A hub keeps no number for a node that has no account there.
    fn rememberers(&self) -> impl Iterator<Item = &HubClient> {
        self.hubs.values().filter(|client| client.key.is_some() && client.progress.has_account())
    }

    /// Whether a hub would tell books restored from any store but this one that the node had left it.
    pub fn is_backup_off_remembered(&self, store: Option<u32>) -> BackedUp {
        let news = || self.rememberers().map(|client| client.progress.backup);
        let is = |it: BackupNews, leap| it.leap == leap && (it.store.is_none() || it.store == store);
        if news().all(|it| is(it, Leap::Never)) || news().any(|it| is(it, Leap::Told)) {
            BackedUp::Yes
        } else if self.rememberers().any(HubClient::is_up) {
            BackedUp::Soon
        } else {
            BackedUp::StoreIsDown
        }
    }

    /// Whether books that went on from these would have told a hub of `backup off`.
    pub fn would_tell_of_backup_off(&self) -> bool {
        self.rememberers().any(|client| client.progress.backup.store.is_some())
    }

    /// Whether each has said, since the last restore, how far the lost books got.
    pub fn has_heard_of_lost_books(&self) -> bool {
        self.rememberers().all(|client| !client.progress.may_be_behind)
    }

    /// Whether a hub has just shown that the lost books may have turned the backup off.
    pub fn take_news_of_backup_off(&mut self) -> bool {
        self.hubs.values_mut().fold(false, |any, client| any | std::mem::take(&mut client.shows_backup_off))
    }
}
