//! The tries of one refund, return or row of a file. Each has a key of its own, and a restore can lose their count.
//!
//! So during a restore, and while one may be missing, a try only asks what had arrived under its key.
//! For a repeat that skips a try, the receiver remembers the latest try that brought money, and closes the earlier ones.

use data_encoding::HEXLOWER;
use tallow_journal::{Context, EntryKey};
use tallow_money::Total;
use tallow_wire::{ExchangeKey, NodeId};

use crate::payments::envelope::{Earlier, Tally, Try};
use crate::payments::{Payments, Progress, TryKey};
use crate::store::{Memo, Repeat, entry_key};
use crate::types::cause::{
    INHERITED, PAID_ELSEWHERE, REJECTED, SUPERSEDED, Stock, TAKEN_BACK, UNFOUND, UNFOUND_AGAIN,
};
use crate::types::history::{Activity, Payment, PaymentState, own_account};
use crate::types::likeness::{Mark, marks_agree};
use crate::types::order::{Order, Purpose};
use crate::types::refusal::Refusal;

/// A repeat follows a receiver's word that a later try has arrived through no more tries than these.
pub const MOST_SUPERSEDED: usize = 64;
/// It asks about these without such a word, since release 7ee4699c neither sends nor keeps a try's number.
const LOOK_AHEAD: usize = 3;

impl Try {
    /// Where the receiver keeps the number.
    pub fn row(&self, from: &ExchangeKey) -> EntryKey {
        entry_key("series", own_account(), &HEXLOWER.encode(&[&from.0[..], &self.series].concat()))
    }

    fn latest(&self, cx: &mut Context<'_>, from: &ExchangeKey) -> Option<u32> {
        Memo::new(self.row(from)).find(cx)
    }

    /// For a try of which nothing has arrived: the one that has in its place, if any.
    pub fn replaced_by(&self, cx: &mut Context<'_>, from: &ExchangeKey) -> Option<u32> {
        self.latest(cx, from).filter(|latest| self.may_be_old && *latest >= self.number)
    }

    pub fn note_arrival(&self, cx: &mut Context<'_>, from: &ExchangeKey) {
        if self.number > self.latest(cx, from).unwrap_or(1) {
            Memo::new(self.row(from)).write(cx, &self.number);
        }
    }
}

impl Payments {
    pub(crate) fn check_purpose(&self, cx: &Context<'_>, purpose: Purpose) -> Result<(), Refusal> {
        if purpose == Purpose::Lost && !self.restore.expects_repeats(cx.now.wall) {
            return Err(Refusal::Invalid("lost is for a restore, and the day after it".into()));
        }
        Ok(())
    }

    /// For a try that has arrived. One from this node may have been paid out, perhaps under another id, by books that
    /// were lost together with its receipt. So the operator decides on it.
    pub(in crate::payments) fn may_repeat_own_try(&self, cx: &Context<'_>, from: ExchangeKey) -> bool {
        self.restore.expects_repeats(cx.now.wall) && from == self.secrets.preparer.own_key()
    }

    /// A repeat that found nothing leaves its key to another order, which only asks too.
    pub(in crate::payments) fn gives_way(&self, cx: &Context<'_>, first: &Payment, order: &Order) -> bool {
        let receiver = |order: &Order| order.to.address().map(|to| to.node);
        // Another node would not know that the key has been paid, so its answer would let a later try pass.
        let may_find = if first.is_paid_otherwise() {
            receiver(order) == receiver(&first.order) && order.check_repeats(&first.order).is_err()
        } else {
            first.found_nothing() && receiver(order).is_some() && order.to != first.order.to
        };
        // One to this node has held the key until the operator failed it, however late that was.
        let was_kept_out = first.order.goes_to(self.secrets.home) && !order.goes_to(self.secrets.home);
        may_find && (was_kept_out || self.restore.expects_repeats(cx.now.wall))
    }

    /// Whether the payment that has the order's key [gives way](Self::gives_way) to it.
    pub(crate) fn takes_over_key(&self, cx: &mut Context<'_>, order: &Order) -> bool {
        let entry = order.entry_key();
        self.restore.was_restored()
            && !self.sending.contains_key(&entry)
            && matches!(Activity::find(cx, &entry), Some(Activity::Sent(it)) if self.gives_way(cx, &it, order))
    }

    /// Whether the row is only of the question that followed a rejection, which so stands. It does not against an
    /// `order` that may yet find something.
    pub(crate) fn confirms_rejection(
        &self,
        cx: &mut Context<'_>,
        row: EntryKey,
        order: Option<&Order>,
    ) -> bool {
        // It need not be an activity.
        let Some(Ok(Activity::Sent(first))) = cx.journal.find(&row).map(|value| Activity::read(&value))
        else {
            return false;
        };
        first.has_failed_as(REJECTED)
            && !self.sending.contains_key(&row)
            && !order.is_some_and(|order| self.gives_way(cx, &first, order))
    }

    /// `None` if its receiver has nothing to remember or to look up.
    pub(super) fn try_of(&self, progress: &Progress) -> Option<Try> {
        let ((stem, number), may_be_old) =
            (progress.place_in_series(), !matches!(progress.repeat, Repeat::No | Repeat::Tried));
        (number > 1 || may_be_old).then(|| {
            let name = TryKey { stem, number }.series();
            Try { series: self.seals.series(progress.payment.order.account, &name), number, may_be_old }
        })
    }
}

impl Order {
    /// The command of release 7ee4699c does not say that its batch is a file's.
    pub(in crate::payments) fn may_be_try(&self, purpose: Purpose) -> bool {
        matches!(purpose, Purpose::Row | Purpose::Batch)
            || self.is_way_back()
            || self.place_in_series(false).1 > 1
    }

    /// Any payment may be a row's first try.
    fn place_in_series(&self, is_recall: bool) -> (&str, u32) {
        let TryKey { stem, number } = if is_recall || self.is_way_back() {
            TryKey::from_parts(&self.key, self.key.rsplit_once(':'))
        } else {
            TryKey::of(&self.key)
        };
        (stem, number)
    }
}

impl Progress {
    fn place_in_series(&self) -> (&str, u32) {
        self.payment.order.place_in_series(self.recall.is_some())
    }

    /// See `restore/exits.rs`. A remittance's sender knows how much of it has come back.
    pub(in crate::payments) fn is_exit(&self) -> bool {
        self.outside.is_some() || self.recall.is_none() && self.place_in_series().1 > 1
    }

    /// For one that ends: whether it only asked, and the lost books had sent it.
    pub(super) fn is_found_exit(&self, home: NodeId) -> bool {
        self.payment.is_asking()
            && self.outside.is_none()
            && self.told > Total::ZERO
            && self.is_exit()
            && self.exit().0 != home
    }

    /// A receiver that has closed an order for another amount under this key has none of this one.
    pub(super) fn own_part_of(&self, tally: Tally, mark: Option<Mark>) -> Tally {
        let is_untouched = self.payment.sent.max(self.told) == Total::ZERO;
        let order = &self.payment.order;
        let is_other = match tally.mark.zip(mark) {
            Some((first, own)) => !marks_agree(first, own),
            // What a quoted or exact order costs goes by the price, and a return is no caller's order.
            None => {
                tally.taken > order.amount
                    && order.quote.is_none()
                    && order.exact().is_none()
                    && self.recall.is_none()
            }
        };
        if !(is_untouched && tally.closed && is_other) {
            return tally;
        }
        let earlier = Some(Earlier::ReplacedBy(self.place_in_series().1));
        Tally { taken: Total::ZERO, delivered: Total::ZERO, packets: 0, voucher: None, earlier, ..tally }
    }

    pub(super) fn why_replaced(&self, by: u32) -> Stock {
        if by > self.place_in_series().1 { SUPERSEDED } else { PAID_ELSEWHERE }
    }
}

impl Payment {
    fn has_failed_as(&self, Stock { cause, .. }: Stock) -> bool {
        self.state == PaymentState::Failed && self.failure.as_ref().is_some_and(|it| it.cause == cause)
    }

    /// Whether a cancel has only ended its wait for approval, so that its row may be asked for anew.
    pub fn is_taken_back(&self) -> bool {
        self.has_failed_as(TAKEN_BACK)
    }

    /// Whether a restore has lost a later try that arrived. The next try then gets nearer to that one.
    pub fn is_superseded(&self) -> bool {
        self.has_failed_as(SUPERSEDED)
    }

    /// Whether a restore has lost another order with this key, which arrived. No later try may follow it.
    pub fn is_paid_otherwise(&self) -> bool {
        self.has_failed_as(PAID_ELSEWHERE)
    }

    /// Whether it only asked. A lost try with its key may have gone to another address.
    pub fn found_nothing(&self) -> bool {
        [UNFOUND, UNFOUND_AGAIN, SUPERSEDED, REJECTED].into_iter().any(|cause| self.has_failed_as(cause))
    }

    /// Whether it only asks, and has had no answer yet.
    pub fn is_asking(&self) -> bool {
        self.state == PaymentState::Pending
            && self
                .failure
                .as_ref()
                .is_some_and(|it| [UNFOUND.cause, UNFOUND_AGAIN.cause, REJECTED.cause].contains(&it.cause))
    }

    /// Whether a restore has ended it before its owner could repeat a cancellation.
    pub(super) fn was_cut_short(&self) -> bool {
        [UNFOUND, UNFOUND_AGAIN, INHERITED].into_iter().any(|cause| self.has_failed_as(cause))
    }

    /// Whether a repeat that has asked about so many tries before this one goes on to the next.
    pub fn leads_on(&self, asked: usize) -> bool {
        self.found_nothing() && (asked < LOOK_AHEAD || !self.has_failed_as(UNFOUND))
    }
}
