//! Has the hubs keep the count of the node's [exits](crate::payments::Exits).
//!
//! A hub of any release keeps a node's highest batch number. The count is that number's upper half.

use tallow_journal::{BackedUp, Context, Urgency};
use tallow_ledger::Standing;

use super::{HubClient, URGENT_PACE};
use crate::funding::{Funding, Record};
use crate::store::HubProgress;

/// What the hubs have of the count.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExitsAtHubs {
    /// The highest that restored books would hear of, as confirmed in this run.
    pub kept: u32,
    /// No higher one can be kept for now.
    pub is_stalled: bool,
    pub news: LostExits,
    /// Whether each has answered since the last restore.
    pub have_all_answered: bool,
}

/// What a hub has just shown of books that were lost.
#[derive(Clone, Copy, Debug, Default)]
pub struct LostExits {
    pub count: u32,
    /// The hub may have had a loss of its own, or will never answer.
    pub may_be_higher: bool,
}

fn count_in(sequence: u64) -> u32 {
    (sequence >> u32::BITS) as u32
}

impl HubProgress {
    pub(super) fn number_next_batch(&mut self, exits: u32) {
        self.sequence = (self.sequence + 1).max(u64::from(exits) << u32::BITS);
        self.counts_exits = true;
    }
}

impl HubClient {
    pub(super) fn note_batch_kept(&mut self, sequence: u64) {
        (self.exits_kept, self.refuses_batches) = (count_in(sequence), false);
    }

    /// For the hub's batch number, before restored books adopt it.
    pub(super) fn note_lost_batches(&mut self, sequence: u64) {
        self.lost_exits.count = count_in(sequence);
    }

    pub(super) fn note_loss_of_both(&mut self, cx: &Context<'_>, is_proven: Option<bool>) {
        let has_lost = matches!(self.standing, Some(Standing::LossAccepted { .. }));
        self.lost_exits.may_be_higher |= if self.progress.may_be_behind {
            has_lost || is_proven == Some(false)
        } else {
            // Release 7ee4699c does not say that it lacks proof.
            has_lost && cx.journal.is_restoring()
        };
    }

    pub fn give_up_count(&mut self) {
        self.lost_exits.may_be_higher |= self.progress.may_be_behind && self.progress.has_account();
    }

    fn takes_batches(&self) -> bool {
        self.is_up() && !self.refuses_batches
    }

    /// Restored books wait only for the hubs at which they have an account.
    fn follow_backup(&mut self, cx: &mut Context<'_>) {
        let mut is_stored = || {
            cx.journal.has_backup() && {
                let position = *self.account_at.get_or_insert_with(|| cx.journal.flush());
                cx.journal.backed_up(position) == BackedUp::Yes
            }
        };
        let is_new = !self.progress.has_account() || self.progress.is_new_to_backup && !is_stored();
        if std::mem::replace(&mut self.progress.is_new_to_backup, is_new) != is_new {
            self.account_at = None;
            Record::Progress(self.hub, self.progress).append(cx, Urgency::Soon);
        }
    }
}

impl Funding {
    /// A hub keeps no number for a node that has no account there.
    fn rememberers(&self) -> impl Iterator<Item = &HubClient> {
        self.hubs.values().filter(|client| client.key.is_some() && client.progress.has_account())
    }

    /// Whether books that went on from these would have told a hub of their exits.
    pub fn would_tell_of_exits(&self) -> bool {
        self.rememberers().any(|client| client.progress.counts_exits)
    }

    /// There is no `count` until the node has had a backup.
    pub fn tell_of_exits(&mut self, cx: &mut Context<'_>, count: Option<u32>) -> ExitsAtHubs {
        let mut news = LostExits::default();
        for client in self.hubs.values_mut() {
            if count.is_some() && client.key.is_some() {
                client.follow_backup(cx);
            }
            // Before the hub has checked them, a higher number would hide that the books are old.
            if let Some(count) = count
                && client.is_up()
                && count > client.exits_to_tell
            {
                client.exits_to_tell = count;
                (client.marked, client.next_mark) = (0, client.next_mark.min(cx.now.time + URGENT_PACE));
            }
            let LostExits { count, may_be_higher } = std::mem::take(&mut client.lost_exits);
            news.count = news.count.max(count);
            news.may_be_higher |= may_be_higher;
        }
        // It takes one hub that the backup knows, or else all of them.
        let known = || self.rememberers().filter(|client| !client.progress.is_new_to_backup);
        let at_all = self.rememberers().map(|client| client.exits_kept).min();
        ExitsAtHubs {
            // Restored books that have no hub to ask rely on no count.
            kept: known().map(|client| client.exits_kept).fold(at_all.unwrap_or(u32::MAX), u32::max),
            is_stalled: !known().any(HubClient::takes_batches)
                && !self.rememberers().all(HubClient::takes_batches),
            news,
            have_all_answered: self.rememberers().all(|client| !client.progress.may_be_behind),
        }
    }
}
