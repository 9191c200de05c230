//! Writes what a bundle has added to a receipt: to the account's balance, or to a review if the account is screened.

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey};
use tallow_money::{Amount, Name, Total};

use crate::business::{Disbursement, Id, Review};
use crate::frame::Rejection;
use crate::payments::host::Host;
use crate::store::Needs;
use crate::types::address::Address;
use crate::types::history::Receipt;
use crate::types::upstream::Upstream;

/// The receipt of the payment to `destination`, and its key.
pub(in crate::payments) fn fetch_receipt(
    cx: &mut Context<'_>,
    to: &Address,
    destination: &str,
) -> Result<(EntryKey, Receipt), Rejection> {
    let (id, mut needs) = (Id::of_payment(to, destination), Needs::default());
    needs.row(cx, id.bytes);
    check_at_hand(&needs).map(|()| (id.bytes, Receipt::with_id(cx, to, id)))
}

/// The sender's next try finds them here.
pub(in crate::payments) fn check_at_hand(needs: &Needs) -> Result<(), Rejection> {
    let cause = "the receiver is fetching old history";
    if needs.is_in_store() { Err(Rejection::new(Code::T05_RATE_LIMITED, cause)) } else { Ok(()) }
}

impl Host<'_> {
    /// Whether the next money for this receipt is kept apart. An account's own swaps are not. `is_doubted` says that
    /// a restore may have lost an earlier payment of the same debt.
    pub(in crate::payments) fn withholds(
        &self,
        receipt: &Receipt,
        upstream: Upstream,
        is_doubted: bool,
    ) -> bool {
        receipt.withheld > Total::ZERO
            || ((is_doubted || self.parts.accounts.policies.keeps_apart(receipt.account))
                && !matches!(upstream, Upstream::Payment { account, .. } if account == receipt.account))
    }

    /// If the account pays this out, the operator must release it first.
    pub(super) fn screen_payout(&mut self, cx: &mut Context<'_>, account: Name, id: Id) {
        if let Ok(mut review) = Review::find(cx, account, id)
            && let Some(payout) = review.payout.as_mut().filter(|it| !it.screened)
        {
            payout.screened = true;
            self.parts.accounts.reviews.amend(cx, &review);
        }
    }

    pub(in crate::payments) fn check_room_for_review(
        &self,
        to: &Address,
        needs_room: bool,
    ) -> Result<(), Rejection> {
        let cause = "the account has too many payments that wait for review";
        let has_room = !needs_room || self.parts.accounts.reviews.has_room(to.account, to.method);
        if has_room {
            Ok(())
        } else {
            Err(Rejection::new(Code::T04_INSUFFICIENT_LIQUIDITY, cause)
                .because(crate::FailureCause::ReceiverFull))
        }
    }

    /// The switch is about to add `credit` to the account's counters. Earlier pieces that were kept apart join it.
    pub(in crate::payments) fn book_receipt(
        &mut self,
        cx: &mut Context<'_>,
        (key, mut receipt): (EntryKey, Receipt),
        credit: Amount,
        is_withheld: bool,
    ) {
        let Receipt { account, method, .. } = receipt;
        if is_withheld {
            receipt.withheld += receipt.apart + credit;
        }
        let review = (is_withheld && receipt.withheld > Total::ZERO).then(|| {
            let id = Id { bytes: key };
            let (now, policies) = (cx.now.wall, &self.parts.accounts.policies);
            let waiting = || {
                policies
                    .pays_out(account)
                    .then(|| Disbursement::waiting(now, policies.is_screened(account)).into())
            };
            let (at, payout) =
                Review::find(cx, account, id).map_or_else(|_| (now, waiting()), |it| (it.at, it.payout));
            let Receipt { withheld, closed, intended, short, memo, payer, return_address, invoice, .. } =
                receipt.clone();
            let blank = Review {
                payee: receipt.payee.clone(),
                payout,
                ..Review::new(id, account, method, withheld, at)
            };
            Review { is_arriving: !closed, intended, short, memo, payer, return_address, invoice, ..blank }
        });
        self.parts.accounts.book_receipt(cx, (key, receipt), credit, review.as_ref());
    }
}
