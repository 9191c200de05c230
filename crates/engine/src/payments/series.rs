//! The tries of one refund, return or row of a file. Each has a key of its own, and a restore can lose their count.
//!
//! So the receiver remembers the latest try that brought money, and closes the earlier ones to a restored sender.

use data_encoding::HEXLOWER;
use tallow_journal::{Context, EntryKey};
use tallow_money::Total;
use tallow_wire::{ExchangeKey, sha256};

use super::envelope::{Earlier, Tally, Try};
use super::{Payments, Progress};
use crate::failure::{PAID_ELSEWHERE, SUPERSEDED};
use crate::history::{Payment, PaymentState, own_account};
use crate::order::Order;
use crate::refusal::LONGEST_KEY;
use crate::store::{Memo, Repeat, entry_key};

/// A repeat follows a receiver's word that a later try has arrived through no more tries than these.
pub const MOST_SUPERSEDED: usize = 64;
const DIGEST_BYTES: usize = 12;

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
    /// A wrong repeat leaves its key to the order that did arrive. Its receiver lets no other pass while repeats are expected.
    pub(super) fn gives_way(&self, cx: &Context<'_>, first: &Payment, order: &Order) -> bool {
        let receiver = |order: &Order| order.to.address().map(|to| to.node);
        first.is_paid_otherwise()
            && self.aftermath.expects_repeats(cx.now.wall)
            && receiver(order) == receiver(&first.order)
            && order.check_repeats(&first.order).is_err()
    }

    /// `None` if its receiver has nothing to remember or to look up.
    pub(super) fn try_of(&self, progress: &Progress) -> Option<Try> {
        let ((stem, number), may_be_old) = (progress.place_in_series(), progress.repeat != Repeat::No);
        (number > 1 || may_be_old).then(|| {
            let shortened =
                stem.rsplit_once('~').filter(|(_, end)| number > 1 && end.len() == 2 * DIGEST_BYTES);
            let name = shortened.map_or_else(|| digest(stem), |(_, digest)| digest.into());
            Try { series: self.seals.series(progress.payment.order.account, &name), number, may_be_old }
        })
    }
}

impl Progress {
    /// Any payment may be a row's first try.
    fn place_in_series(&self) -> (&str, u32) {
        let order = &self.payment.order;
        let parts = if self.recall.is_some() || order.is_way_back() {
            order.key.rsplit_once(':')
        } else {
            order.key.strip_suffix(')').and_then(|key| key.rsplit_once(" (try "))
        };
        parts.and_then(|(stem, number)| Some((stem, number.parse().ok()?))).unwrap_or((&order.key, 1))
    }

    /// A receiver that took more under this key than the order could send has closed another order, and none of this one.
    pub(super) fn own_part_of(&self, tally: Tally) -> Tally {
        let is_untouched = self.payment.sent.max(self.told) == Total::ZERO;
        let order = &self.payment.order;
        // What a quoted or exact order costs goes by the price, and a return is no caller's order.
        if !(is_untouched && tally.closed && tally.taken > order.amount)
            || order.quote.is_some()
            || order.exact().is_some()
            || self.recall.is_some()
        {
            return tally;
        }
        let earlier = Some(Earlier::ReplacedBy(self.place_in_series().1));
        Tally { taken: Total::ZERO, delivered: Total::ZERO, packets: 0, voucher: None, earlier, ..tally }
    }

    pub(super) fn why_replaced(&self, by: u32) -> &'static str {
        if by > self.place_in_series().1 { SUPERSEDED } else { PAID_ELSEWHERE }
    }
}

impl Payment {
    /// Whether a restore has lost a later try that arrived. The next try then gets nearer to that one.
    pub fn is_superseded(&self) -> bool {
        self.state == PaymentState::Failed && self.failure.as_ref().is_some_and(|it| it.message == SUPERSEDED)
    }

    /// Whether a restore has lost another order with this key, which arrived. No later try may follow it.
    pub fn is_paid_otherwise(&self) -> bool {
        self.state == PaymentState::Failed
            && self.failure.as_ref().is_some_and(|it| it.message == PAID_ELSEWHERE)
    }
}

/// The key of a row's second or later try. A hash stands for the end of a key that leaves no room for the number.
pub fn key_of_try(row_key: &str, number: u32) -> String {
    let suffix = format!(" (try {number})");
    if row_key.len() + suffix.len() <= LONGEST_KEY {
        return format!("{row_key}{suffix}");
    }
    let suffix = format!("~{}{suffix}", digest(row_key));
    format!("{}{suffix}", &row_key[..row_key.floor_char_boundary(LONGEST_KEY - suffix.len())])
}

fn digest(key: &str) -> String {
    HEXLOWER.encode(&sha256(key.as_bytes())[..DIGEST_BYTES])
}
