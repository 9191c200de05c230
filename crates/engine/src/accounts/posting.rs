//! The one way to move money: from one [`Side`] to another, for a [`Cause`].
//!
//! A posting changes a customer's balance itself, and nothing else can. The lanes, the outbox and the hub's statement
//! have their own counts, and whoever changes one posts the same in that round. `funding/counts.rs` halts a node that has not.

use tallow_journal::{Context, EntryKey, Urgency};
use tallow_money::{Amount, Method, Name, Signed, Total};
use tallow_wire::Time;

use super::{Accounts, Free};
use crate::books::Books;
use crate::business::{Review, ReviewState};
use crate::settings::Account;
use crate::store::{Party, Record, Side, Sums, Transfer, entry_key};
use crate::types::history::{Activity, Credit, Payment, Payout, PayoutState, Receipt, own_account};
use crate::types::refusal::Refusal;

/// Why money moves. It decides which policies apply, and which row the history gets.
#[derive(Clone, Copy)]
pub(crate) enum Cause<'a> {
    /// The operator's, to an account with these terms.
    Credit(&'a Credit, &'a Account),
    Reversal(&'a Credit),
    Deposit(&'a Credit),
    /// A payout begins or ends.
    Payout(&'a Payout),
    /// For a payment that has ended, and whose own row follows.
    Fee(&'a Credit, &'a Payment),
    /// A pending payment pays for what arrived without a Fulfill. Its row comes at its end.
    Charge,
    /// The operator charges for packets that were fulfilled too late. They show in the sum of the account's packets.
    /// It is for as much as the account's lost packets have just gone down.
    Packets(Total),
    /// The earlier pieces of an atomic payment join its last, which brings this much. The receipt's row follows.
    Gathered(&'a Receipt, Amount),
    /// A payment has come back, and its row has this key.
    Return(&'a Credit, EntryKey),
    /// Pieces of a return that a restore had lost, or that were charged while overdue, join those in the node's own account.
    LostReturn(Total),
    /// The review of such pieces ends, since a credit has already given them.
    CreditedReturn(&'a Review),
    /// Its fee comes from the account that collected it.
    FeeRefund(&'a Credit, EntryKey),
    /// The operator gains this, or loses it, by a firm quote or a return. The payment's rows show the account's side.
    Underwriting(Signed),
    /// Money enters or leaves screening, and this is its review now.
    Review(&'a Review),
    /// The same when the account gets it, with the row that its statement shows, and any terms that must allow it.
    Release(&'a Review, &'a Activity, Option<&'a Account>),
    /// A deposit that cannot be credited is to go back. Its row comes when it does.
    Refund,
    /// A line of the hub's statement that is for no customer.
    Line,
    /// The hub or the node has lost records, or such a loss is made good.
    LostRecords,
    WriteOff,
}

impl Side {
    fn account(self) -> Option<Name> {
        match self {
            Self::Customer(account) | Self::Held(account) => Some(account),
            _ => None,
        }
    }
}

impl Sums {
    /// What the equity must be, given the rest.
    pub fn remainder(&self) -> Signed {
        self.lanes + self.hub + self.hub_loss - self.customers - self.held - self.payouts - self.fees
    }

    fn receive(&mut self, side: Side, amount: Signed) {
        match side {
            Side::Lanes => self.lanes = self.lanes - amount,
            Side::Hub => self.hub = self.hub - amount,
            Side::HubLoss => self.hub_loss = self.hub_loss - amount,
            Side::Customer(_) => self.customers += amount,
            Side::Held(_) => self.held += amount,
            Side::Payouts => self.payouts += amount,
            Side::Fees => self.fees += amount,
            Side::Equity => self.equity += amount,
        }
    }
}

impl Cause<'_> {
    /// Whether a posting says what its row does.
    fn fits(self, (from, to): (Side, Side), amount: (Method, Total)) -> bool {
        use Side::{Customer, Equity, Held, Hub, HubLoss, Payouts};
        let is_of = |row: &Credit, sides| (from, to) == sides && amount == (row.method, row.amount);
        match self {
            Self::Credit(row, _) => is_of(row, (Equity, Customer(row.account))),
            Self::Reversal(row) => is_of(row, (Customer(row.account), Equity)),
            Self::Deposit(row) => {
                is_of(row, (Hub, Customer(row.account)))
                    || row.account == own_account() && is_of(row, (Hub, Equity))
            }
            Self::Fee(row, payment) => is_of(row, (Customer(payment.order.account), Customer(row.account))),
            Self::Payout(payout) => {
                let owner = if payout.is_capital() { Equity } else { Customer(payout.account) };
                let has_its_sides = match payout.state {
                    PayoutState::Pending => (from, to) == (owner, Payouts),
                    PayoutState::Paid => matches!((from, to), (Payouts, Hub | Equity)),
                    PayoutState::Returned(_) => {
                        to == owner || payout.is_refund() && matches!(to, HubLoss | Equity)
                    }
                };
                has_its_sides && amount == (payout.method, payout.amount)
            }
            Self::Gathered(receipt, last) => {
                (from, to) == (Customer(own_account()), Customer(receipt.account))
                    && (amount.0, amount.1 + last) == (receipt.method, receipt.delivered)
            }
            Self::Return(row, _) => is_of(row, (Customer(own_account()), Customer(row.account))),
            Self::FeeRefund(row, _) => is_of(row, (Customer(row.account), Customer(own_account()))),
            Self::Underwriting(gain) => match (from, to) {
                (Customer(_), Equity) => gain == amount.1.into(),
                (Equity, Customer(_)) => gain == -amount.1,
                _ => false,
            },
            Self::LostReturn(lost) => (from, to, amount.1) == (Equity, Customer(own_account()), lost),
            Self::CreditedReturn(it) => {
                (from, to, amount) == (Held(it.account), Equity, (it.method, it.amount))
            }
            Self::Charge => matches!((from, to), (Customer(_), Equity)),
            Self::Packets(freed) => matches!((from, to), (Customer(_), Equity)) && amount.1 == freed,
            Self::Review(review) => match review.state {
                ReviewState::Held => to == Held(review.account),
                ReviewState::Returning => [Payouts, Customer(own_account())].contains(&to),
                _ => from == Held(review.account) && to.account().is_none(),
            },
            Self::Release(review, ..) => (from, to) == (Held(review.account), Customer(review.account)),
            Self::Refund | Self::Line | Self::LostRecords | Self::WriteOff => {
                from.account().or(to.account()).is_none()
            }
        }
    }
}

impl Accounts {
    /// For what has happened, and cannot be refused. An amount below zero moves the other way.
    #[track_caller]
    pub fn post(
        &mut self,
        cx: &mut Context<'_>,
        from: Side,
        to: Side,
        amount: (Method, impl Into<Signed>),
        cause: Cause<'_>,
    ) {
        self.try_post(cx, from, to, amount, cause).expect("what a policy may refuse is only tried");
    }

    /// For what someone has asked for. On `Err` nothing has changed.
    #[track_caller]
    pub fn try_post(
        &mut self,
        cx: &mut Context<'_>,
        from: Side,
        to: Side,
        (method, change): (Method, impl Into<Signed>),
        cause: Cause<'_>,
    ) -> Result<(), Refusal> {
        let Signed(change) = change.into();
        let ((from, to), amount) =
            (if change < 0 { (to, from) } else { (from, to) }, Total(change.unsigned_abs()));
        assert!(cause.fits((from, to), (method, amount)), "a posting differs from its row");
        self.check_policies(cx.now.time, (from, to), (method, amount), cause)?;
        if amount > Total::ZERO {
            Record::Posting { from, to, method, amount }.append(cx, Urgency::Now);
            self.enter(from, to, method, amount);
        }
        self.write_row(cx, (from, to), (method, amount), cause);
        match cause {
            Cause::Credit(..) | Cause::LostReturn(_) => self.for_maker.push((method, amount.into())),
            Cause::Reversal(_) | Cause::CreditedReturn(_) => self.for_maker.push((method, -amount)),
            Cause::Payout(_) if from == Side::Equity => self.for_maker.push((method, Signed::ZERO)),
            _ => {}
        }
        Ok(())
    }

    fn check_policies(
        &mut self,
        now: Time,
        (from, to): (Side, Side),
        (method, amount): (Method, Total),
        cause: Cause<'_>,
    ) -> Result<(), Refusal> {
        let invalid = |cause: String| Err(Refusal::Invalid(cause));
        match (cause, from, to) {
            (Cause::Credit(_, terms), _, Side::Customer(account)) => {
                if amount == Total::ZERO || self.balance(account, method).credited + amount > Total::MAX {
                    let most = Total::MAX;
                    return invalid(format!(
                        "a credit is above zero, and an account's add up to at most {most}"
                    ));
                }
                let room = self.room(account, terms, method);
                if amount > room {
                    return invalid(format!("the account's ceiling leaves room for only {room}"));
                }
            }
            (Cause::Release(_, _, Some(terms)), _, Side::Customer(account))
                if !self.has_room_to_release(account, terms, method, amount) =>
            {
                return invalid("the account's ceiling leaves no room for it".into());
            }
            (Cause::Reversal(_), Side::Customer(account), _) => {
                self.check_available(account, method, amount)?
            }
            (Cause::Payout(_), Side::Customer(account), _) => {
                self.policies.check_not_frozen(account)?;
                self.check_available(account, method, amount)?;
                self.free_rows.admit(now, account, Free::Payout)?;
            }
            (Cause::Payout(_), _, Side::Customer(account)) => self.free_rows.add(now, account, Free::Payout),
            (Cause::Deposit(_), _, Side::Customer(account)) => {
                assert!(!self.policies.is_screened(account), "a screened account's deposit is held");
            }
            _ => {}
        }
        Ok(())
    }

    fn write_row(
        &mut self,
        cx: &mut Context<'_>,
        (from, to): (Side, Side),
        (method, amount): (Method, Total),
        cause: Cause<'_>,
    ) {
        if let Cause::Review(review) | Cause::Release(review, ..) | Cause::CreditedReturn(review) = cause {
            self.reviews.write(cx, review);
        }
        let mut booking = match (from, to) {
            (_, Side::Customer(account)) => Some(self.booking(account, method, amount)),
            (Side::Customer(account), _) => Some(self.booking(account, method, -amount)),
            _ => None,
        };
        let key_of = |kind, row: &Credit| entry_key(kind, row.account, &row.key);
        let (row, key) = match cause {
            Cause::Credit(row, _) => (Activity::Credit(row.clone()), key_of("credit", row)),
            Cause::Reversal(row) => (Activity::Reversal(row.clone()), key_of("reversal", row)),
            Cause::Return(row, key) => (Activity::Return(row.clone()), key),
            Cause::FeeRefund(row, key) => {
                booking = Some(self.booking(row.account, method, -amount));
                (Activity::Reversal(row.clone()), key)
            }
            Cause::Gathered(..)
            | Cause::Underwriting(_)
            | Cause::LostReturn(_)
            | Cause::CreditedReturn(_) => return,
            Cause::Deposit(row) => (Activity::Credit(row.clone()), key_of("deposit", row)),
            Cause::Payout(payout) => (Activity::Payout(payout.clone()), payout.entry_key()),
            Cause::Release(review, row, _) => (row.clone(), review.id.bytes),
            Cause::Fee(row, Payment { order, sent, .. }) => {
                booking.iter_mut().filter(|_| from == to).for_each(|booking| booking.balance += *sent);
                (Activity::Fee(row.clone()), entry_key("fee", order.account, &order.key))
            }
            Cause::Packets(_) => {
                return self.note_packet(cx, from.account().expect("a customer is charged"), method);
            }
            Cause::Charge => {
                let account = from.account().expect("a customer is charged");
                self.under_way_mut(account, method).unbooked += amount;
                return;
            }
            Cause::Review(_) | Cause::Refund | Cause::Line | Cause::LostRecords | Cause::WriteOff => return,
        };
        row.book(cx, key, booking);
    }

    /// The postings of a fulfilled bundle, which [`Record::Fulfilled`] journals. Its policies were checked when it was
    /// let in. Replay comes here too.
    pub fn post_bundle(
        &mut self,
        books: &Books,
        &Transfer { from, taken, to, given, fill }: &Transfer,
        payer: Option<Side>,
    ) {
        let side_of = |party| match party {
            Party::Lane(lane) => (Side::Lanes, books[lane].method),
            Party::Account(account, method) => (Side::Customer(account), method),
        };
        let ((from, inward), (to, outward)) = (side_of(from), side_of(to));
        let from = payer.unwrap_or(from);
        let Some(fill) = fill else {
            self.enter(from, to, inward, given.total());
            return self.enter(from, Side::Fees, inward, taken.total() - given);
        };
        self.enter(from, Side::Equity, inward, fill.taken.total());
        self.enter(from, Side::Fees, inward, taken.total() - fill.taken);
        self.enter(Side::Equity, to, outward, given.total());
        self.enter(Side::Equity, Side::Fees, outward, fill.given.total() - given);
    }

    /// Sees to it that a row will show a bundle that has just been posted: its payment's, its receipt, or a sum of packets.
    pub fn book_bundle(&mut self, cx: &mut Context<'_>, transfer: &Transfer, is_of_payment: bool) {
        match transfer.from {
            Party::Account(account, method) if is_of_payment => {
                self.under_way_mut(account, method).unbooked += transfer.taken;
            }
            Party::Account(account, method) => self.note_packet(cx, account, method),
            Party::Lane(_) => {}
        }
        if let Party::Account(account, method) = transfer.to
            && transfer.given > Amount::ZERO
        {
            match self.receipted.take() {
                Some(row) => {
                    assert_eq!(row, (account, method, transfer.given), "a posting differs from its row")
                }
                None => self.note_packet(cx, account, method),
            }
        }
    }

    /// Replay comes here too.
    #[track_caller]
    pub(super) fn enter(&mut self, from: Side, to: Side, method: Method, amount: Total) {
        // A probe costs its sender nothing, and may name any method.
        if amount == Total::ZERO {
            return;
        }
        let sums = self.sums.entry(method).or_default();
        sums.receive(from, -amount);
        sums.receive(to, amount.into());
        // An account's counters include what is held for it.
        if from == to || from.account() != to.account() {
            from.account().inspect(|payer| self.amend(*payer, method, |balance| balance.debited += amount));
            to.account().inspect(|payee| self.amend(*payee, method, |balance| balance.credited += amount));
        }
    }

    /// The methods in which the operator has changed its own money since the last call, and what it has credited there.
    pub fn take_news_for_maker(&mut self) -> Vec<(Method, Signed)> {
        std::mem::take(&mut self.for_maker)
    }
}
