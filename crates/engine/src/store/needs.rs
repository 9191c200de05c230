//! The rows that a piece of work is about to read. They are sent for first, so that it can wait while all else goes on.

use tallow_journal::{Context, Entry, EntryKey, Whereabouts};
use tallow_ledger::{Line, Trace};
use tallow_money::{Name, Total};
use tallow_wire::PublicKey;

use super::codec::predates_version_3;
use super::entry_key;
use super::invoices::key_of;
use crate::business::{Id, RemittanceState, Review, ReviewState};
use crate::types::history::{Activity, PaymentState};

/// A refund or a return seldom has more.
const MOST_TRIES: u32 = 64;

#[derive(Default)]
pub(crate) struct Needs {
    /// None if all are at hand.
    pub furthest: Option<(Whereabouts, EntryKey)>,
    /// Other work waits for the disk, and is turned away rather than wait for the store.
    never_waits: bool,
}

impl Needs {
    pub fn without_waiting() -> Self {
        Self { furthest: None, never_waits: true }
    }

    /// Returns whether it is at hand.
    pub fn row(&mut self, cx: &mut Context<'_>, key: EntryKey) -> bool {
        let waits_for = if self.never_waits { Whereabouts::AtHand } else { Whereabouts::OnDisk };
        let place = Some(cx.journal.fetch(&key, waits_for)).filter(|place| *place != Whereabouts::AtHand);
        self.furthest = self.furthest.max(place.map(|place| (place, key)));
        place.is_none()
    }

    pub fn keyed(&mut self, cx: &mut Context<'_>, kinds: &[&str], account: Name, key: &str) {
        kinds.iter().for_each(|kind| _ = self.row(cx, entry_key(kind, account, key)));
    }

    /// A stranger may have chosen the key, so it may name a row that is no activity.
    fn activity(&mut self, cx: &mut Context<'_>, key: EntryKey) -> Option<Activity> {
        Activity::read(&self.row(cx, key).then(|| cx.journal.find(&key))??).ok()
    }

    pub fn invoice(&mut self, cx: &mut Context<'_>, account: Name, id: Option<Id>) {
        id.into_iter().for_each(|id| _ = self.row(cx, key_of(account, id)));
    }

    /// With its fee, which a return gives back.
    pub fn payment(&mut self, cx: &mut Context<'_>, key: EntryKey) {
        if let Some(Activity::Sent(payment)) = self.activity(cx, key) {
            self.keyed(cx, &["fee"], payment.order.account, &payment.order.key);
        }
    }

    /// With its review and its invoice.
    pub fn receipt(&mut self, cx: &mut Context<'_>, id: Id) {
        if let Some(Activity::Received(receipt)) = self.activity(cx, id.bytes) {
            self.row(cx, Review::entry_key(receipt.account, id.bytes));
            self.invoice(cx, receipt.account, receipt.invoice);
        }
    }

    /// A receipt, or what stands in for it.
    pub fn refundable(&mut self, cx: &mut Context<'_>, account: Name, id: Id) {
        self.receipt(cx, id);
        self.keyed(cx, &["lost receipt"], account, &id.to_string());
    }

    /// Sends for those, and says whether any must come from the store.
    pub fn awaits_receipt(cx: &mut Context<'_>, id: EntryKey) -> bool {
        let mut needs = Self::default();
        needs.receipt(cx, Id { bytes: id });
        needs.is_in_store()
    }

    pub fn review(&mut self, cx: &mut Context<'_>, account: Name, id: Id) {
        self.row(cx, Review::entry_key(account, id.bytes));
        self.refundable(cx, account, id);
    }

    /// A review, and the payments that have tried to send it back.
    pub fn return_of(&mut self, cx: &mut Context<'_>, account: Name, id: Id) {
        self.review(cx, account, id);
        // The node's own review may be of what a customer was to get.
        if let Some(Activity::Received(receipt)) = self.activity(cx, id.bytes) {
            self.refundable(cx, receipt.account, id);
        }
        if account == crate::types::history::own_account()
            && let Some(doubt) = super::PayoutDoubt::find(cx, id)
        {
            self.row(cx, doubt.payout);
        }
        self.tries(cx, crate::types::history::own_account(), &format!("return:{account}:{id}"));
    }

    /// The payments that have tried to send one amount back.
    pub fn tries(&mut self, cx: &mut Context<'_>, account: Name, series: &str) {
        (1..=MOST_TRIES).all(|number| {
            self.activity(cx, entry_key("sent", account, &format!("{series}:{number}"))).is_some()
        });
    }

    /// The payouts that a hub's statement shows leaving, or coming back. A return does not wait for a store that has
    /// failed: anyone can send one, and it would hold up every line behind it.
    pub fn of_lines(cx: &mut Context<'_>, own: PublicKey, lines: &[Line]) -> Self {
        let mut needs = Self::default();
        for line in lines {
            if line.posting.to != Some(own) {
                needs.row(cx, line.key);
            }
            if let Some(Trace::Returns(key)) = line.trace
                && cx.journal.fetch(&key, Whereabouts::OnDisk) != Whereabouts::OutOfReach
            {
                needs.row(cx, key);
            }
        }
        needs
    }

    pub fn is_in_store(&self) -> bool {
        self.furthest.is_some_and(|(place, _)| place >= Whereabouts::InStore)
    }
}

/// Whether the node may read this entry unasked, so that it must not have to wait for the store.
pub fn stays_on_disk(entry: &Entry) -> bool {
    match Activity::read(&entry.value) {
        Ok(Activity::Sent(payment)) => {
            payment.state == PaymentState::Returning
                || payment.status.is_some_and(|status| status.state == RemittanceState::Returning)
        }
        Ok(Activity::Received(receipt)) => receipt.short && receipt.apart > Total::ZERO,
        // A hub may lose the line of any of these, however old. The node then sends the payout again, or must know the
        // deposit when it is repeated. Its trail does that for plain deposits since version 3.
        Ok(Activity::Payout(_)) => true,
        Ok(Activity::Review(review)) if review.deposit.is_some() => true,
        Ok(Activity::Credit(_)) => predates_version_3(&entry.value),
        Ok(Activity::Review(review)) => matches!(review.state, ReviewState::Held | ReviewState::Returning),
        // These are few, and so are the node's own notes.
        Ok(Activity::Hedge(_) | Activity::Oversight(_)) | Err(_) => true,
        Ok(_) => false,
    }
}
