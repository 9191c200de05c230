//! Sends a receipt back to its payer, at most once: its owner's refund, or the operator's return of what was screened.

use std::time::Duration;

use tallow_journal::Context;
use tallow_money::{Amount, Method, Name, Total};

use crate::business::{Id, Review, ReviewState, WayBack};
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::send::orders::KIND;
use crate::payments::send::prepared::PreparedOrder;
use crate::store::{Memo, entry_key};
use crate::types::address::Address;
use crate::types::history::{Activity, OWN_ACCOUNT, Payment, PaymentState, Receipt, own_account};
use crate::types::order::Mode;
use crate::types::payee::Payee;
use crate::types::request::{Order, Refusal, Reply, Ticket};

impl Payments {
    /// Pays back all that had arrived at the first try, less what the tries have sent. A refund's keys follow from the receipt.
    pub(crate) fn refund(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        (account, id): (Name, Id),
        way: WayBack,
        wait: Duration,
    ) -> Result<(), Refusal> {
        let (order, most) = self.refund_order(cx, host, (account, id), way)?;
        most.inspect(|most| refundable(account, id).write(cx, most));
        // A payment by hand that it answers with stays its try, wherever a repeat asks it to go.
        self.note_maker(cx, order.order(), true);
        self.pay(cx, host, ticket, order, None, wait)?;
        // What was added to it could never go back. What an outside sender still brings gets a receipt of its own.
        host.close_receipt(cx, id);
        Ok(())
    }

    /// The try to make or repeat. For the first, also the most that all tries may send.
    pub(crate) fn refund_order(
        &mut self,
        cx: &mut Context<'_>,
        host: &Host<'_>,
        (account, id): (Name, Id),
        way: WayBack,
    ) -> Result<(PreparedOrder, Option<Total>), Refusal> {
        let ((method, delivered), return_address) = Receipt::refundable(cx, account, id)?;
        let (key, fixed) = (format!("refund:{id}"), refundable(account, id));
        // It is written ahead of the first try, and counts only if that was not refused.
        let (mut number, mut has_begun) = (1, false);
        let (named, mut tried) = ([return_address.as_deref().copied(), way.to], None);
        while !has_begun && let Ok(Reply::Payment(it)) = self.find(cx, account, &format!("{key}:{number}")) {
            (number, has_begun) = (number + 1, self.is_try(cx, &it.order, &key, named, &mut tried));
        }
        let (known, review) = (fixed.find(cx).filter(|_| has_begun), Review::find(cx, account, id).ok());
        let held = review.filter(|it| it.state == ReviewState::Held).map_or(Total::ZERO, |it| it.amount);
        let amount = known.map_or(delivered, |most| most.min(delivered));
        let series = Series { account, key, method, amount, return_address };
        let order = self.next_try(cx, host, series, way, format!("refund of {id}"))?;
        let order = PreparedOrder { is_remainder: order.amount < amount, is_refund: true, ..order.into() };
        Ok((order, known.is_none().then_some(delivered + held)))
    }

    /// For a new payment. An earlier one under its key may have been turned away, so a refund's try unsays that.
    pub(in crate::payments) fn note_maker(&self, cx: &mut Context<'_>, order: &Order, is_refund: bool) {
        // After a restore, a lost try may be repeated as it was recorded.
        let is_try = is_refund || order.is_way_back() && self.restore.expects_repeats(cx.now.wall);
        if order.has_key_of_refund() && is_made_by_hand(cx, order.account, &order.key) == is_try {
            made_by_hand(order.account, &order.key).write(cx, &!is_try);
        }
    }

    /// For a payment with the key of a try. One by hand counts, or that would be sent twice, if it went to an address
    /// that is `named` or that a try has had. Those are read once, into `tried`.
    fn is_try(
        &mut self,
        cx: &mut Context<'_>,
        order: &Order,
        series: &str,
        named: [Option<Address>; 2],
        tried: &mut Option<Vec<Payee>>,
    ) -> bool {
        let (account, to) = (order.account, order.to.address());
        if !is_made_by_hand(cx, account, &order.key) || to.is_some() && named.contains(&to.copied()) {
            return true;
        }
        let read = || {
            let (mut number, mut payees) = (1, Vec::new());
            while let Ok(Reply::Payment(it)) = self.find(cx, account, &format!("{series}:{number}")) {
                payees.extend((!is_made_by_hand(cx, account, &it.order.key)).then_some(it.order.to));
                number += 1;
            }
            payees
        };
        tried.get_or_insert_with(read).contains(&order.to)
    }

    /// The payment that returns a review, from the node's own account. Once that has the money, nothing refuses it.
    pub(crate) fn return_of(
        &mut self,
        cx: &mut Context<'_>,
        host: &Host<'_>,
        review: &Review,
        way: WayBack,
    ) -> Result<Order, Refusal> {
        let Review { id, account, method, amount, .. } = *review;
        let key = format!("return:{account}:{id}");
        let return_address = review.return_address.clone();
        let series = Series { account: own_account(), key, method, amount, return_address };
        self.next_try(cx, host, series, way, format!("return of {id}"))
    }

    /// The order to pay or repeat. The next key is used only when the last has ended, which is final, and only for
    /// what is left. So nothing is sent twice. It goes in pieces if it must, since it may have come so.
    fn next_try(
        &mut self,
        cx: &mut Context<'_>,
        host: &Host<'_>,
        Series { account, key, method, amount, return_address }: Series,
        WayBack { to, minimum }: WayBack,
        memo: String,
    ) -> Result<Order, Refusal> {
        let shortcut = shortcut(account, &key);
        let (mut number, mut sent) = shortcut.find(cx).unwrap_or((1, Total::ZERO));
        let (first, mut latest, mut written_off) = (number, None, Vec::new());
        let (mut usual, mut completed) = (return_address.as_deref().copied(), None);
        let (mut may_skip, mut tried) = (true, None);
        while let Ok(Reply::Payment(it)) = self.find(cx, account, &format!("{key}:{number}")) {
            if is_made_by_hand(cx, account, &it.order.key) {
                // Whether it counts depends on the request, so the shortcut never skips it.
                may_skip = false;
                let is_comparable = it.order.from.asset() == method.asset();
                if !self.is_try(cx, &it.order, &key, [return_address.as_deref().copied(), to], &mut tried)
                    || !is_comparable && it.standing().is_void()
                {
                    number += 1;
                    continue;
                }
                if !is_comparable {
                    let Order { key, from, .. } = it.order;
                    return Err(Refusal::Invalid(format!(
                        "the payment {key:?} has gone there in {from}, so what is left is unknown: pay that by hand"
                    )));
                }
            }
            // A try that a later one has followed may have brought a part, to the address that it had by default.
            let elsewhere = to.or(usual.filter(|_| it.is_superseded()));
            let order = elsewhere.map(|to| Order { to: to.into(), ..it.order.clone() });
            if let Some(order) = order.filter(|order| self.gives_way(cx, &it, order)) {
                let order = Order { minimum: minimum.unwrap_or(order.minimum), ..order };
                order.check()?;
                self.check_capacity(host, account)?;
                return Ok(order);
            }
            if it.is_paid_otherwise() {
                return Ok(it.order);
            }
            // A lost try was for all that was left, however little that is by these books.
            let settled = if it.state == PaymentState::Complete { it.order.amount } else { it.sent };
            if self.sending.contains_key(&it.order.entry_key()) || sent + settled >= amount {
                // To answer with this try would pass for having sent it to the address that is named.
                if to.is_some_and(|to| Some(&to) != it.order.to.address()) {
                    let state = if sent + settled >= amount {
                        "has already been returned"
                    } else {
                        "is already on its way"
                    };
                    return Err(Refusal::Invalid(format!("it {state} to {}", it.order.to)));
                }
                return Ok(it.order);
            }
            // The shortcut never skips a try that was written off, or that may yet be found at another address.
            if may_skip {
                latest = Some((number, sent));
            }
            may_skip &= it.written_off == Total::ZERO
                && !(it.found_nothing() && self.restore.expects_repeats(cx.now.wall));
            // Whoever turned the money away from the payer's address had a reason.
            usual = it.order.to.address().copied();
            (number, sent) = (number + 1, sent + settled);
            completed = (settled == it.order.amount).then(|| it.order.clone());
            written_off.extend((it.written_off > Total::ZERO).then_some(it));
        }
        // What was written off may have arrived, so it goes again only to an address that is named and new.
        written_off.retain(|it| to.is_none_or(|to| Some(&to) == it.order.to.address()));
        let left = (amount - sent).saturating_sub(written_off.iter().map(|it| it.written_off).sum());
        if let Some(doubtful) = written_off.pop().filter(|_| left == Total::ZERO) {
            return Ok(completed.unwrap_or(doubtful.order));
        }
        let no_address = "the payer gave no return address: say where the money is to go";
        let to = to.or(usual).ok_or_else(|| Refusal::Invalid(no_address.into()))?;
        let order = Order::new(account, format!("{key}:{number}"), method, to, left);
        let minimum = minimum.unwrap_or(order.minimum);
        let order = Order { memo, minimum, mode: Mode::Auto, ..order };
        order.check()?;
        self.check_capacity(host, account)?;
        if let Some(latest) = latest.filter(|(number, _)| *number > first) {
            shortcut.write(cx, &latest);
        }
        Ok(order)
    }
}

/// An earlier release left a connection's receipt open, so another payment may have joined it.
fn refundable(account: Name, id: Id) -> Memo<Total> {
    Memo::new(entry_key("refundable", account, &format!("refund:{id}")))
}

/// Whether the payment that has this key of a refund's try was ordered as any other.
fn made_by_hand(account: Name, key: &str) -> Memo<bool> {
    Memo::new(entry_key("not a refund", account, key))
}

fn is_made_by_hand(cx: &mut Context<'_>, account: Name, key: &str) -> bool {
    made_by_hand(account, key).find(cx) == Some(true)
}

/// The number of a try, and what those before it sent. It spares each request a walk through them all.
fn shortcut(account: Name, key: &str) -> Memo<(u64, Total)> {
    Memo::new(entry_key("tries", account, key))
}

/// What the tries before this one have sent.
fn sent_before(cx: &mut Context<'_>, order: &Order) -> Option<Total> {
    let (key, own) = order.key.rsplit_once(':')?;
    let (first, sent) = shortcut(order.account, key).find(cx).unwrap_or((1, Total::ZERO));
    (first..own.parse().ok()?).try_fold(sent, |sent, number| {
        match Activity::find(cx, &entry_key(KIND, order.account, &format!("{key}:{number}"))) {
            Some(Activity::Sent(it)) => Some(sent + it.sent),
            _ => None,
        }
    })
}

impl Order {
    /// Whether its key is one that a refund's try would have.
    pub fn has_key_of_refund(&self) -> bool {
        let parts = self.key.strip_prefix("refund:").and_then(|rest| rest.split_once(':'));
        parts.is_some_and(|(id, number)| id.parse::<Id>().is_ok() && number.parse::<u64>().is_ok())
    }

    /// For a refund's try. The other payment may have been meant as that refund.
    pub(crate) fn follows_payment_by_hand(&self, cx: &mut Context<'_>) -> bool {
        let parts = self.key.rsplit_once(':').and_then(|(key, own)| Some((key, own.parse::<u64>().ok()?)));
        parts.is_some_and(|(key, own)| is_made_by_hand(cx, self.account, &format!("{key}:{}", own - 1)))
    }

    /// Whether it is a try of a refund or a return, whose key and memo both name the receipt.
    pub fn is_way_back(&self) -> bool {
        let id = ["refund of ", "return of "].iter().find_map(|words| self.memo.strip_prefix(words));
        id.is_some() && id == self.key.rsplit(':').nth(1)
    }
}

/// The payments that together send one amount back. Their keys begin with `key`.
struct Series {
    account: Name,
    key: String,
    method: Method,
    amount: Total,
    return_address: Option<Box<Address>>,
}

impl Host<'_> {
    /// Nothing more arrives under this id.
    pub(in crate::payments) fn close_receipt(&mut self, cx: &mut Context<'_>, id: Id) {
        if let Some(Activity::Received(mut receipt)) = Activity::find(cx, &id.bytes)
            && !receipt.closed
        {
            let is_withheld = receipt.withheld > Total::ZERO;
            receipt.close();
            self.book_receipt(cx, (id.bytes, receipt), Amount::ZERO, is_withheld);
        }
    }

    /// Closes the review, if this payment has ended with nothing left to return. What was written off is left.
    pub(in crate::payments) fn note_return(
        &mut self,
        cx: &mut Context<'_>,
        Payment { order, sent, .. }: &Payment,
    ) {
        if order.account.as_str() != OWN_ACCOUNT || *sent < order.amount {
            return;
        }
        let Some(review) =
            returned_review(order).and_then(|(account, id)| Review::find(cx, account, id).ok())
        else {
            return;
        };
        if sent_before(cx, order).is_none_or(|before| before + *sent < review.amount) {
            return;
        }
        let (return_address, id, account) =
            (order.to.address().copied().map(Box::new), review.id, review.account);
        self.parts
            .accounts
            .reviews
            .amend(cx, &Review { state: ReviewState::Returned, return_address, ..review });
        if account == own_account() {
            self.end_reviews(cx, id);
        }
    }
}

/// The account and the id of the review that one of the node's own payments sends back.
fn returned_review(order: &Order) -> Option<(Name, Id)> {
    let mut parts = order.key.split(':').skip(1);
    Some((parts.next()?.parse().ok()?, parts.next()?.parse().ok()?))
}

impl crate::payments::send::progress::Progress {
    /// Whether it sends back money whose rows have moved to the store meanwhile. Its end would read them.
    pub(in crate::payments) fn awaits_rows(&self, cx: &mut Context<'_>) -> bool {
        let (order, mut needs) = (&self.payment.order, crate::store::Needs::default());
        if let Some(recall) = &self.recall {
            needs.review(cx, own_account(), recall.id);
        } else if order.account.as_str() == OWN_ACCOUNT
            && let Some((account, id)) = returned_review(order)
        {
            needs.return_of(cx, account, id);
        }
        needs.is_in_store()
    }
}
