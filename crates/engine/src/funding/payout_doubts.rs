//! Payouts whose end neither the books nor the hub's statement can show.
//!
//! Only the operator can find it out, so each gets a review, which holds nothing. Money moves only if that is returned.

use tallow_journal::{Context, EntryKey};
use tallow_money::Total;

use super::outbox::key_of;
use super::{Funding, Parts};
use crate::accounts::{Accounts, Cause};
use crate::business::{HubDeposit, Id, Review, ReviewState};
use crate::store::{Needs, PayoutDoubt, Question, Side, entry_key};
use crate::types::history::{Payout, PayoutState, own_account};
use crate::types::request::Refusal;

impl Question {
    fn review(self, payout: EntryKey) -> Id {
        let kind = match self {
            Self::Refused => "refused payout",
            Self::Unlisted => "unlisted payout",
            Self::Failed(_) => "failed withdrawal",
        };
        Id { bytes: entry_key(kind, own_account(), &Id { bytes: payout }.to_string()) }
    }

    fn memo(self, Payout { account, key, amount, to, .. }: &Payout) -> String {
        let what = match to {
            Some(to) => format!("{account}'s payout {key:?} of {amount} to {to}"),
            None => format!("{account}'s withdrawal {key:?} of {amount}"),
        };
        match self {
            Self::Refused => format!(
                "the restored hub refuses {what}, which its lost data may have made. Ask the payee. If it has the money, \
                 have the hub's operator reopen its account, which ends this. If not, return this to give it back"
            ),
            Self::Unlisted => format!(
                "the hub's statement lacks {what}, which counted as paid when the hub was retired. A restore may have \
                 lost it. Return this to order it again under its own key, so that it counts once. Release this only if \
                 you have paid the payee or credited {account} yourself: the money then stays in the equity"
            ),
            Self::Failed(_) => format!(
                "the hub failed {what}, and an earlier release put the money in the equity. Release this if you have \
                 settled it with {account} in any way. If not, return this to give it back"
            ),
        }
    }

    /// What a return does, for its approver.
    pub(crate) fn effect(self) -> &'static str {
        match self {
            Self::Refused => "Give back the payout",
            Self::Unlisted => "Order again the payout",
            Self::Failed(_) => "Give back the withdrawal",
        }
    }

    /// Opens the review, unless it is open.
    pub(super) fn ask(self, cx: &mut Context<'_>, accounts: &mut Accounts, payout: &Payout) {
        if self.open_review(cx, accounts, payout).is_some() {
            return;
        }
        let (id, at, memo) = (self.review(key_of(payout)), cx.now.wall, self.memo(payout));
        tracing::error!(method = %payout.method, "{memo}");
        PayoutDoubt { payout: key_of(payout), question: self, at, is_returned: false }.write(cx, id);
        let review = Review { memo, ..Review::new(id, own_account(), payout.method, Total::ZERO, at) };
        accounts.post(
            cx,
            Side::Equity,
            Side::Held(own_account()),
            (payout.method, Total::ZERO),
            Cause::Review(&review),
        );
    }

    /// The payout has ended without the operator.
    pub(super) fn withdraw(self, cx: &mut Context<'_>, accounts: &mut Accounts, payout: &Payout) {
        if let Some(review) = self.open_review(cx, accounts, payout) {
            accounts.reviews.amend(cx, &Review { state: ReviewState::Released, ..review });
        }
    }

    pub(super) fn is_returned(self, cx: &mut Context<'_>, payout: &Payout) -> bool {
        PayoutDoubt::find(cx, self.review(key_of(payout))).is_some_and(|it| it.is_returned)
    }

    fn open_review(self, cx: &mut Context<'_>, accounts: &Accounts, payout: &Payout) -> Option<Review> {
        let id = self.review(key_of(payout));
        let at = PayoutDoubt::find(cx, id)?.at;
        accounts
            .reviews
            .open_at(Review::new(id, own_account(), payout.method, Total::ZERO, at).cursor())
            .cloned()
    }
}

impl Funding {
    /// `state` is the operator's decision on a review that is held. On `Err` nothing has changed.
    pub fn end_payout_doubt(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        (review, doubt): (&mut Review, PayoutDoubt),
        state: ReviewState,
    ) -> Result<(), Refusal> {
        let is_returned = state == ReviewState::Returned;
        match (doubt.question, is_returned) {
            (Question::Refused, false) => {
                return Err(Refusal::Invalid(
                    "it ends by itself when the hub makes the payout, and can only be returned".into(),
                ));
            }
            (Question::Unlisted, true) => {
                let payout = paid(cx, doubt.payout)?;
                self.order_again(cx, parts, payout)?
            }
            (Question::Failed(deposit), true) => {
                let payout = paid(cx, doubt.payout)?;
                self.give_back_failed(cx, parts, &payout, deposit)
            }
            // An order may be on its way, so a refused payout goes back only at the hub's next refusal.
            (Question::Refused, true) | (_, false) => {}
        }
        PayoutDoubt { is_returned, ..doubt }.write(cx, review.id);
        review.state = state;
        parts.accounts.reviews.amend(cx, review);
        Ok(())
    }

    fn order_again(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        payout: Payout,
    ) -> Result<(), Refusal> {
        let Payout { method, amount, .. } = payout;
        if !self.client(method.hub()).is_current() {
            return Err(Refusal::Busy("the hub is down, or its statement is still being read"));
        }
        if self.own_money(parts.books, parts.accounts, method) < amount {
            return Err(Refusal::Invalid(format!("the node no longer has {amount} {method} of equity")));
        }
        self.client(method.hub()).with_account(method, |account| {
            account.outbox.owe_again(cx, parts, Side::Equity, payout);
            account.reconsider(cx.now.time);
        });
        Ok(())
    }

    fn give_back_failed(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        payout: &Payout,
        deposit: HubDeposit,
    ) {
        let sum = (payout.method, payout.amount);
        self.client(payout.method.hub()).with_account(payout.method, |account| {
            // That takes it from the hub, as if its line were new.
            if account.outbox.came_back(cx, parts, key_of(payout), sum, deposit) {
                parts.accounts.post(cx, Side::Equity, Side::Hub, sum, Cause::LostRecords);
            }
            account.reconsider(cx.now.time);
        });
    }
}

fn paid(cx: &mut Context<'_>, key: EntryKey) -> Result<Payout, Refusal> {
    if !Needs::default().row(cx, key) {
        return Err(Refusal::Busy("its payout is being fetched from the store"));
    }
    (Payout::find(cx, &key).filter(|it| it.state == PayoutState::Paid))
        .ok_or_else(|| Refusal::Invalid("its payout no longer counts as paid: release this".into()))
}
