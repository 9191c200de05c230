//! Has the hubs keep the count of the node's [exits](crate::payments::Exits).
//!
//! A hub of any release keeps a node's highest batch number. The count is that number's upper half.

use tallow_ledger::Standing;
use tallow_wire::Time;

use super::{HubClient, URGENT_PACE};
use crate::funding::Funding;
use crate::store::HubProgress;

/// What the hubs have of the count.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExitsAtHubs {
    /// The highest that one has confirmed in this run.
    pub kept: u32,
    pub are_all_down: bool,
    pub news: LostExits,
    /// Whether each has answered since the last restore.
    pub have_all_answered: bool,
}

/// What a hub has just shown of books that were lost.
#[derive(Clone, Copy, Debug, Default)]
pub struct LostExits {
    pub count: u32,
    /// The hub has had a loss of its own.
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
        self.exits_kept = count_in(sequence);
    }

    /// For the hub's batch number, before restored books adopt it.
    pub(super) fn note_lost_batches(&mut self, sequence: u64) {
        self.lost_exits.count = count_in(sequence);
    }

    pub(super) fn note_loss_of_both(&mut self) {
        self.lost_exits.may_be_higher |=
            self.progress.may_be_behind && matches!(self.standing, Some(Standing::LossAccepted { .. }));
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

    pub fn tell_of_exits(&mut self, now: Time, count: u32) -> ExitsAtHubs {
        let mut news = LostExits::default();
        for client in self.hubs.values_mut() {
            // Before the hub has checked them, a higher number would hide that the books are old.
            if client.is_up() && count > client.exits_to_tell {
                client.exits_to_tell = count;
                (client.marked, client.next_mark) = (0, client.next_mark.min(now + URGENT_PACE));
            }
            let LostExits { count, may_be_higher } = std::mem::take(&mut client.lost_exits);
            news.count = news.count.max(count);
            news.may_be_higher |= may_be_higher;
        }
        ExitsAtHubs {
            // Restored books that have no hub to ask rely on no count.
            kept: self.rememberers().map(|client| client.exits_kept).max().unwrap_or(u32::MAX),
            are_all_down: !self.rememberers().any(HubClient::is_up),
            news,
            have_all_answered: self.rememberers().all(|client| !client.progress.may_be_behind),
        }
    }
}
