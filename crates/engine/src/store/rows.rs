//! The rows of the history. Each entry's value is one [`HistoryRow`].

use std::borrow::Cow;

use tallow_journal::{Context, DayKeys, Entry, EntryKey, Position};
use tallow_money::{Name, Total};
use tallow_wire::{Malformed, sha256, with_encoded};

use super::codec::{is_version_1, read_whole, with_written};
use crate::business::{Action, Id};
use crate::prices::{Hedge, Trade};
use crate::types::address::Address;
use crate::types::history::{Activity, Credit, Payout, Receipt};
use crate::types::refusal::Refusal;
use crate::types::statement::Booking;

pub struct HistoryRow<'a> {
    pub activity: Cow<'a, Activity>,
    /// If the row moved a balance.
    pub booking: Option<Booking>,
    /// Its personal details.
    pub sealed: Vec<u8>,
}

impl HistoryRow<'_> {
    /// With its personal details, unless they have been erased.
    pub fn open(value: &[u8], keys: &DayKeys) -> Result<Self, Malformed> {
        let mut row = Self::read(value)?;
        row.activity.to_mut().unseal(keys, &row.sealed).map(|()| row)
    }

    /// Without them.
    pub fn read(value: &[u8]) -> Result<Self, Malformed> {
        read_whole(value)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        with_written(self, <[u8]>::to_vec)
    }

    pub fn predates_bookings(value: &[u8]) -> bool {
        is_version_1(value)
    }
}

/// Each kind of request has its own keys, and so has each account. This hash is a stored format.
pub(crate) fn entry_key(kind: &str, account: Name, key: &str) -> EntryKey {
    let hash = with_encoded(&(kind, account, key), sha256);
    *hash.first_chunk().expect("a hash is longer than a key")
}

impl Id {
    /// Both ends know the destination, and the receipt is stored under this.
    pub fn of_payment(to: &Address, destination: &str) -> Self {
        Self { bytes: entry_key("received", to.account, destination) }
    }
}

/// What had arrived, and the return address.
type Refundable = ((tallow_money::Method, Total), Option<Box<crate::types::address::Address>>);

impl Credit {
    /// Whether the account has had a credit since a restore. That names no payment, so it may be for any lost return.
    pub(crate) fn since_restore(account: Name) -> super::Memo<bool> {
        super::Memo::new(entry_key("credited since restore", account, ""))
    }

    /// The invoice that counts a credit for a lost receipt.
    pub(crate) fn counted_by(account: Name, key: &str) -> super::Memo<Id> {
        super::Memo::new(entry_key("credit counted by", account, key))
    }

    /// The review of a first payment that a credit for a lost receipt has opened.
    pub(crate) fn review_of(account: Name, key: &str) -> super::Memo<Id> {
        super::Memo::new(entry_key("credit's review", account, key))
    }

    /// How much of the review of this payment's return is a charge that was taken out of the income.
    pub(crate) fn unproven(account: Name, key: &str) -> super::Memo<Total> {
        super::Memo::new(entry_key("unproven return", account, key))
    }

    /// For the row of a return: the id of the review for the part that such a credit may have given.
    pub(crate) fn doubt_id(&self) -> Id {
        Id { bytes: entry_key("doubted return", self.account, &self.key) }
    }
}

impl Id {
    /// That of the review for a lost receipt which has been paid again. A stored format.
    pub(crate) fn of_first_payment(self) -> Self {
        Self { bytes: entry_key("paid twice", crate::types::history::own_account(), &self.to_string()) }
    }
}

impl Receipt {
    /// The caller chose the id, so it may name any row: another account's, or one that is no activity.
    pub(crate) fn of_any_account(cx: &mut Context<'_>, id: Id) -> Option<Self> {
        match Activity::open(&cx.journal.find(&id.bytes)?, cx.journal.day_keys()) {
            Ok(Activity::Received(it)) => Some(it),
            _ => None,
        }
    }

    pub(crate) fn find(cx: &mut Context<'_>, account: Name, id: Id) -> Result<Self, Refusal> {
        match Self::of_any_account(cx, id) {
            Some(it) if it.account == account && it.delivered > it.withheld + it.apart => Ok(it.credited()),
            _ => Err(Refusal::NotFound(format!("account {account} has no receipt with the id {id}"))),
        }
    }

    /// What a refund needs of one that a restore has lost. It is none again once its credit is reversed.
    pub(crate) fn stand_in(account: Name, id: Id) -> super::Memo<Option<Refundable>> {
        super::Memo::new(entry_key("lost receipt", account, &id.to_string()))
    }

    pub(crate) fn has_stand_in(cx: &mut Context<'_>, account: Name, id: Id) -> bool {
        Self::stand_in(account, id).find(cx).flatten().is_some()
    }

    /// That an outside sender has added to it while the last restore's lost receipts were being credited.
    pub(crate) fn grown_since_restore(cx: &mut Context<'_>, account: Name, id: Id) -> super::Memo<bool> {
        let restored_at = super::Seam::last(cx).map_or(0, |it| it.at.0);
        super::Memo::new(entry_key("grown since restore", account, &format!("{id} {restored_at}")))
    }

    /// What the operator has credited as lost beyond all that the books have of it.
    pub(crate) fn credited_beyond(&self, cx: &mut Context<'_>, id: Id) -> Total {
        let credit = Self::stand_in(self.account, id).find(cx).flatten();
        credit.map_or(Total::ZERO, |((_, total), _)| total.saturating_sub(self.delivered))
    }

    /// The lost receipt that a credit stands in for, the invoice that it paid, and the total that was given for it.
    pub(crate) fn lost_of(account: Name, key: &str) -> super::Memo<(Id, (Option<Id>, Total))> {
        super::Memo::new(entry_key("lost receipt of", account, key))
    }

    pub(crate) fn refundable(cx: &mut Context<'_>, account: Name, id: Id) -> Result<Refundable, Refusal> {
        match (Self::stand_in(account, id).find(cx).flatten(), Self::find(cx, account, id)) {
            // It includes any part that the books have.
            (Some((sum, address)), part) => Ok((sum, address.or(part.ok().and_then(|it| it.return_address)))),
            (None, Ok(it)) if !it.closed && crate::types::history::has_just_begun(it.at, cx.now.wall) => {
                Err(Refusal::Invalid("the payment is still arriving: ask again within a minute".into()))
            }
            (None, found) => found.map(|it| ((it.method, it.delivered), it.return_address)),
        }
    }

    /// As its account is shown it: without what screening has kept apart, which a review shows.
    pub fn credited(self) -> Self {
        Self {
            delivered: self.delivered - self.withheld,
            short: self.is_part(),
            withheld: Total::ZERO,
            ..self
        }
    }

    /// It is empty if nothing has arrived.
    pub(crate) fn with_id(cx: &mut Context<'_>, to: &Address, id: Id) -> Self {
        if let Some(Activity::Received(receipt)) = Activity::find(cx, &id.bytes) {
            return receipt;
        }
        let (account, method, at) = (to.account, to.method, cx.now.wall);
        let (delivered, taken, memo, invoice, return_address) = Default::default();
        Self {
            account,
            method,
            at,
            delivered,
            taken,
            packets: 0,
            intended: None,
            short: false,
            closed: false,
            id: Some(id),
            invoice,
            return_address,
            payer: None,
            payee: None,
            withheld: Total::ZERO,
            memo,
            volley: (0, 0),
            stream_total: Total::ZERO,
            mark: None,
            origin: None,
            apart: Total::ZERO,
        }
    }
}

impl Payout {
    /// Names it both in the node's history and at the hub.
    pub(crate) fn entry_key(&self) -> EntryKey {
        entry_key("payout", self.account, &self.key)
    }

    /// A hub may have chosen the key, so it may name a row that is no activity.
    pub(crate) fn find(cx: &mut Context<'_>, key: &EntryKey) -> Option<Self> {
        match Activity::read(&cx.journal.find(key)?) {
            Ok(Activity::Payout(payout)) => Some(payout),
            _ => None,
        }
    }
}

impl Activity {
    /// Reads the value of a history's entry.
    pub fn open(value: &[u8], keys: &DayKeys) -> Result<Self, Malformed> {
        HistoryRow::open(value, keys).map(|row| row.activity.into_owned())
    }

    /// The same, as if its personal details were erased.
    pub fn read(value: &[u8]) -> Result<Self, Malformed> {
        HistoryRow::read(value).map(|row| row.activity.into_owned())
    }

    pub(crate) fn find(cx: &mut Context<'_>, key: &EntryKey) -> Option<Self> {
        cx.journal
            .find(key)
            .map(|value| Self::open(&value, cx.journal.day_keys()).expect("the history holds what we wrote"))
    }

    fn to_value(&self, cx: &Context<'_>, booking: Option<Booking>) -> Vec<u8> {
        let (activity, sealed) = match self.sealed(cx.journal.day_keys()) {
            Some((erased, sealed)) => (Cow::Owned(erased), sealed),
            None => (Cow::Borrowed(self), Vec::new()),
        };
        HistoryRow { activity, booking, sealed }.to_bytes()
    }

    /// For a row that moves no balance.
    pub(crate) fn archive(&self, cx: &mut Context<'_>, key: EntryKey) -> Position {
        self.book(cx, key, None)
    }

    /// For a row that no history lists until its review is released.
    pub(crate) fn hide(&self, cx: &mut Context<'_>, key: EntryKey) {
        let value = self.to_value(cx, None);
        cx.journal.archive(Entry { key, owner: String::new(), at: cx.now.wall, value });
    }

    /// An entry's time is when it was written, so that a date can be found by bisection.
    pub(crate) fn book(
        &self,
        cx: &mut Context<'_>,
        key: EntryKey,
        booking: impl Into<Option<Booking>>,
    ) -> Position {
        let owner = match self {
            Self::Sent(payment) => payment.order.account.as_str(),
            // A payment that has brought the account nothing is in nobody's history.
            Self::Received(receipt) if receipt.delivered == receipt.withheld + receipt.apart => "",
            Self::Received(receipt) => receipt.account.as_str(),
            Self::Credit(credit) | Self::Reversal(credit) | Self::Fee(credit) | Self::Return(credit) => {
                credit.account.as_str()
            }
            // No stranger can put anything before an account's owner without paying.
            Self::Invoice(it) if it.opened_by.is_some() && it.received == it.withheld => "",
            Self::Invoice(invoice) => invoice.address.account.as_str(),
            Self::Review(review) => review.account.as_str(),
            Self::Action(_) => Action::OWNER,
            Self::Trade(_) => Trade::OWNER,
            Self::Hedge(_) => Hedge::OWNER,
            Self::Oversight(_) => "#oversight",
            Self::Payout(payout) => payout.account.as_str(),
            Self::Packets(account, _) => account.as_str(),
        };
        let value = self.to_value(cx, booking.into());
        cx.journal.archive(Entry { key, owner: owner.into(), at: cx.now.wall, value })
    }
}
