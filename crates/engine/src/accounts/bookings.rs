//! The running balance that each row of an account's history carries.
//!
//! An ILP client's packets have no rows. A statement shows them as the difference between two rows' balances, and a
//! row is written now and then to date them.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_journal::{Context, EntryKey, Urgency};
use tallow_money::{Amount, Method, Name, Signed, Total};
use tallow_wire::Time;

use super::{Accounts, Cause, Key};
use crate::business::Review;
use crate::store::{Record, Side, entry_key};
use crate::types::history::{Activity, Receipt, own_account};
use crate::types::statement::Booking;

const PACKETS_BOOKED_EVERY: Duration = Duration::from_secs(60);

/// The balances that packets have moved since they were last booked. A start books them at once.
#[derive(Debug, Default)]
pub(super) struct Packets {
    moved: BTreeSet<Key>,
    due: Time,
}

impl Packets {
    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'static>> + use<> {
        self.moved.clone().into_iter().map(|(account, method)| Record::PacketsMoved(account, method, true))
    }
}

impl Accounts {
    /// What a statement ends with.
    pub fn booked_balance(&self, account: Name, method: Method) -> Signed {
        let balance = self.balance(account, method);
        Signed::from(balance.credited + self.under_way(account, method).unbooked)
            - balance.debited
            - self.reviews.held(account, method)
    }

    /// For a change that the balance already shows.
    pub fn booking(&self, account: Name, method: Method, change: impl Into<Signed>) -> Booking {
        Booking { change: change.into(), balance: self.booked_balance(account, method) }
    }

    /// A pending payment takes this from its account, and books it when it ends.
    pub fn charge(&mut self, cx: &mut Context<'_>, account: Name, method: Method, amount: Total) {
        self.post(cx, Side::Customer(account), Side::Equity, (method, amount), Cause::Charge);
    }

    /// Writes a receipt, to which the next bundle that is posted adds `credit`. With a review, that is held.
    pub fn book_receipt(
        &mut self,
        cx: &mut Context<'_>,
        (key, mut receipt): (EntryKey, Receipt),
        credit: Amount,
        review: Option<&Review>,
    ) {
        let Receipt { account, method, .. } = receipt;
        assert_eq!(self.check_receipts(), Ok(()));
        self.receipted = (credit > Amount::ZERO).then_some((account, method, credit));
        let gathered = std::mem::take(&mut receipt.apart);
        if gathered > Total::ZERO {
            self.post(
                cx,
                Side::Customer(own_account()),
                Side::Customer(account),
                (method, gathered),
                Cause::Gathered(&receipt, credit),
            );
        }
        let booking = match review {
            Some(review) => {
                self.hold_for_review(cx, review, gathered + credit);
                None
            }
            None => {
                let booking = self.booking(account, method, gathered + credit);
                Some(Booking { balance: booking.balance + credit.total(), ..booking })
            }
        };
        self.reviews.news.extend(receipt.payee.as_ref().and(receipt.id).map(|id| (id, false)));
        Activity::Received(receipt).book(cx, key, booking);
    }

    /// The same, but that bundle goes to the node's own account, and no history shows it.
    pub fn book_apart(&mut self, cx: &mut Context<'_>, (key, receipt): (EntryKey, Receipt), credit: Amount) {
        assert_eq!(self.check_receipts(), Ok(()));
        self.receipted = (credit > Amount::ZERO).then_some((own_account(), receipt.method, credit));
        Activity::Received(Receipt { apart: receipt.apart + credit, ..receipt }).archive(cx, key);
    }

    /// The account that the receipt which was just written gives its bundle to.
    pub fn receipted_for(&self) -> Option<Name> {
        self.receipted.map(|(account, ..)| account)
    }

    pub fn hold_for_review(&mut self, cx: &mut Context<'_>, review: &Review, amount: Total) {
        let (from, to) = (Side::Customer(review.account), Side::Held(review.account));
        self.post(cx, from, to, (review.method, amount), Cause::Review(review));
    }

    pub(super) fn note_packet(&mut self, cx: &mut Context<'_>, account: Name, method: Method) {
        if self.packets.moved.is_empty() {
            self.packets.due = cx.now.time + PACKETS_BOOKED_EVERY;
        }
        if self.packets.moved.insert((account, method)) {
            Record::PacketsMoved(account, method, true).append(cx, Urgency::Soon);
        }
    }

    pub fn replay_packets(&mut self, balance: Key, has_moved: bool) {
        if has_moved {
            self.packets.moved.insert(balance);
        } else {
            self.packets.moved.remove(&balance);
        }
    }

    /// It rides on rounds that happen anyway.
    pub(super) fn book_packets(&mut self, cx: &mut Context<'_>) {
        while cx.now.time >= self.packets.due
            && let Some((account, method)) = self.packets.moved.pop_first()
        {
            let key = entry_key("packets", account, method.as_str());
            Activity::Packets(account, method).book(cx, key, self.booking(account, method, Signed::ZERO));
            Record::PacketsMoved(account, method, false).append(cx, Urgency::Soon);
        }
    }
}
