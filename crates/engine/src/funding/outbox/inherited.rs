//! Payouts that came with a restore. The lost books may have been refused them and given them back, and a hub remembers
//! no refusal.
//!
//! So none goes by itself. It is paid if the statement shows it, goes if it is repeated, and is given back at the finish.

use tallow_journal::Context;

use super::{Outbox, key_of};
use crate::funding::{Funding, Parts};
use crate::store::PayoutStage;
use crate::types::history::{Payout, PayoutState};
use crate::types::request::Refusal;

const NOT_REPEATED: &str = "the node was restored before it was paid, and it was not asked for again";

impl Outbox {
    pub fn inherit_all(&mut self, cx: &mut Context<'_>) {
        for (key, payout) in self.pending.clone().into_iter().filter(|(_, payout)| !payout.is_refund()) {
            self.set_stage(cx, payout.method, key, PayoutStage::Inherited);
        }
    }

    /// The caller has read the whole statement.
    pub fn return_inherited(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>) {
        if self.inherited.is_empty() {
            return;
        }
        for (_, payout) in
            Vec::from_iter(self.pending.iter().filter(|(key, _)| self.inherited.contains(key)).cloned())
        {
            self.give_back(cx, parts, Payout { state: PayoutState::Returned(NOT_REPEATED.into()), ..payout });
        }
    }
}

impl Funding {
    /// As [`Funding::known_payout`], for a caller who asks for it again.
    pub fn repeat_payout(&mut self, cx: &mut Context<'_>, new: &Payout) -> Result<Option<Payout>, Refusal> {
        let (known, key) = (self.known_payout(cx, new)?, key_of(new));
        if self.account(new.method).is_some_and(|account| account.outbox.inherited.contains(&key)) {
            self.client(new.method.hub()).with_account(new.method, |account| {
                account.outbox.set_stage(cx, new.method, key, PayoutStage::Unanswered);
                account.reconsider(cx.now.time);
            });
        }
        Ok(known)
    }
}
