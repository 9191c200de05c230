//! Finds the transfers that an earlier release made and a hub has lost, since they are on no trail.
//!
//! They are those that the history has as paid, and that are on no line which the hub has kept. A wrong find would do no
//! harm, since the hub knows the key. The search begins anew on each connection.

use std::collections::BTreeSet;

use tallow_journal::{Context, EntryKey};
use tallow_ledger::Line;
use tallow_money::Name;
use tallow_wire::PublicKey;

use super::outbox::key_of;
use crate::types::history::{Activity, Payout, PayoutState};

pub struct PayoutSearch {
    read: u64,
    /// Later lines have yet to be booked, and show their transfers then.
    last: u64,
    listed: BTreeSet<EntryKey>,
    /// In the history.
    place: u64,
}

impl PayoutSearch {
    pub fn up_to(last: u64) -> Self {
        Self { read: 0, last, listed: BTreeSet::new(), place: 0 }
    }

    /// The line after which it has yet to read.
    pub fn next(&self) -> Option<u64> {
        (self.read < self.last).then_some(self.read)
    }

    pub fn read(&mut self, own: PublicKey, lines: &[Line]) {
        self.read += lines.len() as u64;
        self.listed.extend(lines.iter().filter(|line| line.posting.from == Some(own)).map(|line| line.key));
    }

    /// Sends for the next stretch of the history, if that has moved to the store.
    pub fn is_at_hand(&self, cx: &mut Context<'_>) -> bool {
        cx.journal.fetch_values(self.place)
    }

    /// Once the lines are read: those in the next stretch of the history, or `None` at its end.
    pub fn find_more(&mut self, cx: &mut Context<'_>, hub: Name) -> Option<Vec<Payout>> {
        let (values, next) = cx.journal.values_after(self.place)?;
        self.place = next;
        let lost = values.iter().filter_map(|value| {
            let Ok(Activity::Payout(row)) = Activity::read(value) else { return None };
            let is_transfer = row.state == PayoutState::Paid && row.to.is_some() && row.method.hub() == hub;
            let key = Some(key_of(&row)).filter(|key| is_transfer && !self.listed.contains(key))?;
            // It may have come back since.
            Payout::find(cx, &key).filter(|latest| latest.state == PayoutState::Paid)
        });
        Some(lost.collect())
    }
}
