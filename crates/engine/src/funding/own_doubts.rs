//! A deposit or withdrawal in no customer's name, while the hub has lost lines of which an earlier release kept no trail.
//!
//! It may repeat one of those or be new, and only the operator knows which. So it is held for review, as is a return
//! whose payout cannot be read.

use tallow_journal::Context;
use tallow_ledger::Line;
use tallow_money::{Method, Signed, Total};

use super::{Funding, OwnLine};
use crate::accounts::{Accounts, Cause};
use crate::business::{Id, Review, ReviewState, key_of_line};
use crate::store::{Loss, OwnDoubt, Side, entry_key};
use crate::types::history::{Payout, own_account};

impl Loss {
    /// Whether such a movement could make good some of what is listed.
    pub fn may_be_repeated_by(&self, change: i128) -> bool {
        self.has_untraced && change != 0 && (self.is_counting || self.missing.signum() == change.signum())
    }
}

/// The line has been posted as the node's own money. A withdrawal leaves nothing to hold, so its review is only a question.
pub fn hold(
    cx: &mut Context<'_>,
    accounts: &mut Accounts,
    (rewinds, line): (u32, &Line),
    method: Method,
    change: i128,
    is_unread_return: bool,
) {
    let id =
        Id { bytes: entry_key("own doubt", own_account(), &key_of_line(method.hub(), rewinds, line.number)) };
    let (what, held) =
        if change > 0 { ("deposit", line.posting.amount) } else { ("withdrawal", Total::ZERO) };
    let mut review = Review::new(id, own_account(), method, held, cx.now.wall);
    review.memo = if is_unread_return {
        format!(
            "line {} of the hub's statement returns a payout or withdrawal that the store cannot give. Release it to the \
             node's capital, and credit the customer whose it was",
            line.number
        )
    } else {
        format!(
            "the hub has lost lines from before the node's upgrade, which this {what} of {} may repeat. Release it if it is new \
         to the node's capital. Return it if it is a repeat: nothing is then sent back",
            line.posting.amount
        )
    };
    tracing::error!(%method, "a movement is held for review: {}", review.memo);
    OwnDoubt { change, at: line.at }.write(cx, id);
    accounts.post(cx, Side::Equity, Side::Held(own_account()), (method, held), Cause::Review(&review));
}

/// For a payout that was given back when its hub was retired, and that the hub had made. The review is only a notice.
pub fn note_paid_twice(cx: &mut Context<'_>, accounts: &mut Accounts, payout: &Payout) {
    let Payout { account, key, amount, method, .. } = payout;
    let memo = format!(
        "the hub had made the payout {key:?} of {amount}, which {account} got back when the hub was retired. The equity \
         bears that until you have charged it. Then release this"
    );
    let id = Id { bytes: entry_key("paid twice", *account, key) };
    let review = Review { memo, ..Review::new(id, own_account(), *method, Total::ZERO, cx.now.wall) };
    tracing::error!(%method, "{}", review.memo);
    OwnDoubt { change: 0, at: cx.now.wall }.write(cx, id);
    accounts.post(
        cx,
        Side::Equity,
        Side::Held(own_account()),
        (*method, Total::ZERO),
        Cause::Review(&review),
    );
}

impl Funding {
    /// `state` is the operator's decision: released if it is new, and returned if it is a repeat.
    pub fn end_own_doubt(
        &mut self,
        cx: &mut Context<'_>,
        accounts: &mut Accounts,
        (review, OwnDoubt { mut change, at }): (&mut Review, OwnDoubt),
        state: ReviewState,
    ) {
        let method = review.method;
        review.state = state;
        let held = (method, Signed::from(review.amount));
        accounts.post(cx, Side::Held(review.account), Side::Equity, held, Cause::Review(review));
        let client = self.client(method.hub());
        if state == ReviewState::Returned {
            client.with_account(method, |account| {
                change = account.outbox.loss.make_good(cx, accounts, method, change)
            });
        }
        client.own_money.extend((change != 0).then_some(OwnLine { method, change, at, payout: None }));
    }
}
