//! What an account lacks, or has too much of, by lines that its hub has lost. It stays listed until it is made good.

use tallow_journal::{Context, Urgency};
use tallow_money::{Method, Signed, Total};

use super::Record;
use crate::accounts::{Accounts, Cause};
use crate::store::{Loss, Side};

impl Loss {
    /// Below zero if the hub has more for the node than its books.
    pub fn listed(&self) -> i128 {
        if self.is_counting { 0 } else { self.missing }
    }

    /// What the hub's operator is still to take back. What the node lacks is already missing from its balance.
    pub fn surplus(&self) -> Total {
        Total(self.listed().min(0).unsigned_abs())
    }

    /// Without `has_basis` the books do not say what the hub had before.
    pub fn begin_count(&mut self, cx: &mut Context<'_>, method: Method, has_basis: bool) {
        self.has_untraced &= self.is_counting || self.missing != 0;
        (self.is_counting, self.is_unknown) = (true, !has_basis);
        self.record(cx, method);
    }

    pub fn note_untraced(&mut self, cx: &mut Context<'_>, method: Method) {
        self.has_untraced = true;
        self.record(cx, method);
    }

    /// Returns the node's own money among what came or went meanwhile.
    pub fn end_count(
        &mut self,
        cx: &mut Context<'_>,
        accounts: &mut Accounts,
        method: Method,
        lost: i128,
    ) -> i128 {
        if self.is_unknown {
            tracing::error!(%method, "the node cannot tell what the lost lines add up to: see `tallow books`");
        }
        let meanwhile = std::mem::take(&mut self.meanwhile);
        (self.is_counting, self.missing) = (false, self.missing + lost);
        self.record(cx, method);
        self.make_good(cx, accounts, method, meanwhile)
    }

    /// Returns the side that the caller posts it against. A loss of unknown size is not listed, and the equity bears it.
    #[must_use]
    pub fn add(&mut self, cx: &mut Context<'_>, method: Method, change: i128) -> Side {
        if self.is_unknown {
            return Side::Equity;
        }
        if change != 0 {
            self.missing += change;
            self.record(cx, method);
        }
        Side::HubLoss
    }

    /// Money that was posted as the node's own has come or gone for this loss.
    pub fn apply(&mut self, cx: &mut Context<'_>, accounts: &mut Accounts, method: Method, change: i128) {
        let loss = self.add(cx, method, -change);
        accounts.post(cx, Side::Equity, loss, (method, Signed(change)), Cause::LostRecords);
    }

    /// For a movement that may or may not be for this loss, and so lowers it by no more than is listed. Returns the rest.
    pub fn make_good(
        &mut self,
        cx: &mut Context<'_>,
        accounts: &mut Accounts,
        method: Method,
        change: i128,
    ) -> i128 {
        if self.is_counting {
            self.meanwhile += change;
            self.record(cx, method);
            return 0;
        }
        let part = change.clamp(self.missing.min(0), self.missing.max(0));
        self.apply(cx, accounts, method, part);
        change - part
    }

    fn record(&self, cx: &mut Context<'_>, method: Method) {
        Record::Loss(method, *self).append(cx, Urgency::Soon);
    }
}
