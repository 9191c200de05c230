//! The sender's end of a return. What comes back adds up in the node's own account, until one round restores the customer.
//!
//! The receiver may be in league with the customer. So the cover and the fee are given only in proportion to what has
//! come back, and never more than the customer paid.

use tallow_journal::{Context, EntryKey};
use tallow_money::{Amount, Name, Round, Signed, Total};
use tallow_wire::ExchangeKey;

use super::cover::share_of;
use crate::accounts::Cause;
use crate::business::{Earnings, Id, RemittanceState, Review, USUAL_COVER};
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::send::orders::KIND;
use crate::store::{Needs, Party, Recourse, Side, entry_key};
use crate::types::address::Address;
use crate::types::history::{Activity, Credit, News, Payment, PaymentState, Receipt, Returned, own_account};
use crate::types::origin::{Recall, Voucher};
use crate::types::refusal::Refusal;

impl Payment {
    /// Whether its customer has been given what came back.
    pub fn is_restored(&self) -> bool {
        self.returned.as_ref().is_some_and(|it| it.restored.is_some())
    }

    /// What left the node.
    fn outlay(&self, recourse: &Recourse) -> Total {
        let by_gain = Total((Signed::from(self.sent - self.fee) - recourse.gain).0.unsigned_abs());
        self.cost.as_deref().copied().unwrap_or(by_gain)
    }

    /// What a return must bring to earn the whole cover and fee: all that left the node, less the cover's share of it.
    fn whole_return(&self, recourse: &Recourse) -> Total {
        let cost = self.outlay(recourse);
        let cover = recourse.cover.map(|cover| share_of(cost, cover.share).min(cover.amount));
        cost - cover.unwrap_or_else(|| share_of(cost, USUAL_COVER))
    }

    /// Adds what has happened since its row was written.
    pub(super) fn show_return(&mut self, recourse: &Recourse) -> &mut Returned {
        let is_by_choice = recourse.is_waived && self.said() != Some(RemittanceState::Returned);
        self.covered = recourse.cover.is_some() && (recourse.is_granted || !is_by_choice);
        let (reached, whole) = (self.delivered, self.whole_return(recourse));
        let (came_back, restored, fee, unarrived) = Default::default();
        let blank = Returned { reached, minimum: whole, came_back, restored, fee, unarrived };
        let returned = self.returned.get_or_insert_with(|| blank.into());
        returned.minimum = recourse.accepted.unwrap_or(returned.minimum);
        returned.came_back += recourse.waiting;
        returned
    }

    fn is_all_back(&self, recourse: &Recourse) -> bool {
        self.is_restored() && !recourse.is_awaited
    }
}

impl Payments {
    /// A payment that has ended, as it is now.
    pub(in crate::payments) fn with_return(&self, key: &EntryKey, mut payment: Box<Payment>) -> Box<Payment> {
        let recourse = self.remittances.recourses.get(key);
        if let Some(recourse) = recourse.filter(|it| it.is_awaited) {
            payment.show_return(recourse);
        } else if payment.returned.is_none()
            && payment.said().is_none_or(|it| !it.is_decided() || it.goes_back())
        {
            // Its cover may have lapsed.
            payment.covered &= recourse.is_some_and(|it| it.cover.is_some());
        }
        payment
    }

    /// The payments whose money a receiver has yet to send back, and the cursor of the next page.
    pub(crate) fn awaited(
        &self,
        cx: &mut Context<'_>,
        after: Option<Id>,
        limit: usize,
    ) -> (Vec<Payment>, Option<Id>) {
        let keys = Vec::from_iter(self.awaited_keys(after).take(limit));
        let next = keys.last().filter(|_| keys.len() == limit).map(|key| Id { bytes: *key });
        (keys.iter().map(|key| *self.with_return(key, ended(cx, key))).collect(), next)
    }

    pub(crate) fn list_awaited_needs(
        &self,
        cx: &mut Context<'_>,
        needs: &mut Needs,
        after: Option<Id>,
        limit: usize,
    ) {
        self.awaited_keys(after).take(limit).for_each(|key| _ = needs.row(cx, key));
    }

    fn awaited_keys(&self, after: Option<Id>) -> impl Iterator<Item = EntryKey> {
        let all = self.remittances.recourses.after(after.map(|id| id.bytes));
        all.filter(|(_, it)| it.is_awaited).map(|(key, _)| key)
    }

    /// Whether the books know that it comes back, or has.
    pub(super) fn expects_return(&self, key: &EntryKey, payment: &Payment) -> bool {
        payment.returned.is_some() || self.remittances.recourses.get(key).is_some_and(|it| it.is_awaited)
    }

    /// Whether its return is expected, though none has been signed for and nothing of it has come.
    pub(super) fn only_awaits(&self, key: &EntryKey, payment: &Payment) -> bool {
        let recourse = self.remittances.recourses.get(key);
        payment.said() == Some(RemittanceState::Waiting)
            && payment.returned.is_none()
            && recourse.is_some_and(|it| it.is_awaited && it.waiting == Total::ZERO)
    }

    /// Nothing of a remittance that arrived is taken back before its receiver's signed word. That word decides who bears
    /// the cost, and is what stops a restored receiver from paying it out as well.
    pub(in crate::payments) fn awaits_word(&self, key: &EntryKey, payment: &Payment) -> bool {
        let has_arrived = payment.state == PaymentState::Complete || payment.status.is_some();
        let is_announced =
            payment.said().is_some_and(RemittanceState::goes_back) || self.expects_return(key, payment);
        payment.order.payee.is_some() && has_arrived && !is_announced
    }

    fn recourse_of(&self, cx: &Context<'_>, key: &EntryKey, payment: &Payment) -> Recourse {
        self.remittances
            .recourses
            .get(key)
            .copied()
            .unwrap_or_else(|| Recourse::uncovered(&payment.order, cx.now.wall))
    }

    fn has_place_for_recourse(&self, key: &EntryKey, Payment { order, .. }: &Payment) -> bool {
        let recourses = &self.remittances.recourses;
        recourses.get(key).is_some() || recourses.has_place(Party::Account(order.account, order.from))
    }

    /// Its receiver says that it is on its way back, so it is listed until it has come.
    pub(in crate::payments) fn expect_return(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        payment: &Payment,
    ) {
        let before = self.recourse_of(cx, &key, payment);
        if !before.is_awaited && !payment.is_restored() && self.has_place_for_recourse(&key, payment) {
            let recourse = Recourse { is_awaited: true, ..before };
            self.remittances.recourses.put(cx, host.parts.accounts, key, recourse);
        }
    }

    pub(super) fn expect_no_return(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, key: EntryKey) {
        let recourses = &mut self.remittances.recourses;
        if let Some(&before) = recourses.get(&key).filter(|it| it.is_awaited) {
            recourses.put(cx, host.parts.accounts, key, Recourse { is_awaited: false, ..before });
        }
    }

    /// The payment that `from` may send back to this address. One that is pending does not yet know what it has sent.
    pub(in crate::payments) fn returnable(
        &self,
        cx: &mut Context<'_>,
        (from, to): (&ExchangeKey, &Address),
        recall: &Recall,
    ) -> Option<(EntryKey, Box<Payment>)> {
        self.recalled(cx, from, recall).filter(|(key, payment)| {
            !self.sending.contains_key(key)
                && (to.account, to.method) == (own_account(), payment.order.from)
                && self.has_place_for_recourse(key, payment)
        })
    }

    /// What the rest of its return must bring, if its receiver has `taken` so much.
    pub(in crate::payments) fn lacking(&self, cx: &mut Context<'_>, key: &EntryKey, taken: Total) -> Total {
        let mut payment = ended(cx, key);
        let recourse = self.recourse_of(cx, key, &payment);
        // What was written off and has arrived goes back too, and a hop could keep all that the minimum leaves out.
        let forgiven = match recourse.accepted.is_none() && !payment.is_restored() {
            true => taken.saturating_sub(payment.outlay(&recourse)).min(payment.written_off),
            false => Total::ZERO,
        };
        let forgiven = forgiven - share_of(forgiven, recourse.cover.map_or(USUAL_COVER, |it| it.share));
        let returned = payment.show_return(&recourse);
        (returned.minimum + forgiven).saturating_sub(returned.came_back)
    }

    /// A charged doubt that never arrived cannot come back. The receiver's word counts only for that part.
    pub(in crate::payments) fn expect_only(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (key, payment): (EntryKey, &Payment),
        taken: Total,
    ) {
        let recourses = &mut self.remittances.recourses;
        let Some((&before, &(doubt, _))) = recourses.get(&key).zip(payment.unconfirmed.as_deref()) else {
            return;
        };
        let cost = payment.outlay(&before);
        let arrived = taken.max(cost.saturating_sub(doubt));
        let unarrived = cost.saturating_sub(arrived);
        if unarrived > before.unarrived {
            let minimum = payment.whole_return(&before).share(arrived, cost, Round::Down);
            let accepted = Some(before.accepted.map_or(minimum, |accepted| accepted.min(minimum)));
            recourses.put(cx, host.parts.accounts, key, Recourse { accepted, unarrived, ..before });
        }
    }

    /// For the Fulfill of a piece of a return that brings `credit`. It is for what no account has been given.
    pub(in crate::payments) fn vouch_for_return(
        &self,
        cx: &mut Context<'_>,
        key: &EntryKey,
        credit: Amount,
    ) -> Option<Voucher> {
        let id = Some(ended(cx, key)).filter(|it| !it.is_restored())?.id?;
        let waiting = self.remittances.recourses.get(key).map_or(Total::ZERO, |it| it.waiting);
        Some(self.seals.return_voucher(id, waiting + credit))
    }

    /// This node's own voucher may show pieces that a restore has lost. They come from the equity, as any lost receipt does.
    pub(in crate::payments) fn count_lost_return(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (key, id): (EntryKey, Id),
        voucher: Option<&Voucher>,
    ) {
        let is_own = |it: &&Voucher| it.is_sealed_as(self.seals.return_voucher(id, it.pieces));
        let Some(voucher) = voucher.filter(|_| self.restore.was_restored()).filter(is_own) else { return };
        let payment = ended(cx, &key);
        let before = self.recourse_of(cx, &key, &payment);
        let lost = voucher.pieces.saturating_sub(before.waiting);
        // Once it has been given up, the operator may have credited the rest.
        if lost > Total::ZERO && !payment.is_restored() {
            let own = Side::Customer(own_account());
            host.parts.accounts.post(cx, Side::Equity, own, (before.method, lost), Cause::LostReturn(lost));
            let recovered = before.recovered + lost;
            let recourse = Recourse { is_awaited: true, waiting: voucher.pieces, recovered, ..before };
            self.remittances.recourses.put(cx, host.parts.accounts, key, recourse);
        }
    }

    /// A try of the return of the payment with this key has brought `credit`, or has been closed. `may_repeat` says that the
    /// lost books of both ends may have had it.
    pub(in crate::payments) fn take_return(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        (id, receipt): (EntryKey, Receipt),
        (credit, may_repeat): (Amount, bool),
    ) {
        let (has_ended, has_brought) = (receipt.closed, receipt.delivered > Total::ZERO);
        host.parts.accounts.book_apart(cx, (id, receipt), credit);
        let payment = ended(cx, &key);
        let before = self.recourse_of(cx, &key, &payment);
        let recovered = if may_repeat { before.recovered + credit } else { before.recovered };
        let recourse = Recourse { is_awaited: true, waiting: before.waiting + credit, recovered, ..before };
        if has_brought && recourse.waiting > Total::ZERO {
            self.await_or_restore(cx, host, (key, payment), recourse, has_ended);
        }
    }

    /// The customer will take less than the whole return, at its own cost.
    pub(crate) fn accept(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (account, name): (Name, &str),
        minimum: Total,
    ) -> Result<Box<Payment>, Refusal> {
        let key = entry_key(KIND, account, name);
        self.find(cx, account, name)?;
        let payment = (!self.sending.contains_key(&key)).then(|| ended(cx, &key));
        let Some(payment) =
            payment.filter(|it| it.order.is_remittance() && it.sent + it.written_off > Total::ZERO)
        else {
            return Err(Refusal::Invalid("nothing of this payment can come back now".into()));
        };
        let before = self.recourse_of(cx, &key, &payment);
        if minimum > payment.whole_return(&before) {
            let whole = payment.whole_return(&before);
            return Err(Refusal::Invalid(format!("its return needs only {whole}: accept that or less")));
        }
        if !self.has_place_for_recourse(&key, &payment) {
            return Err(Refusal::Busy("too many of the account's payments may yet come back"));
        }
        if !payment.is_all_back(&before) {
            let recourse = Recourse { accepted: Some(minimum), ..before };
            // No customer can make a return of a payment that arrived.
            let may_restore = before.is_awaited;
            self.await_or_restore(cx, host, (key, payment), recourse, may_restore);
        }
        Ok(self.with_return(&key, ended(cx, &key)))
    }

    /// For a payment that [`Self::find`] finds: whether [`Self::accept`] would change nothing.
    pub(crate) fn has_accepted(
        &self,
        cx: &mut Context<'_>,
        (account, name): (Name, &str),
        minimum: Total,
    ) -> bool {
        self.has_ended(account, name) && {
            let key = entry_key(KIND, account, name);
            let mut payment = ended(cx, &key);
            let recourse = self.recourse_of(cx, &key, &payment);
            // A minimum that was accepted before the return was awaited has yet to end the wait.
            payment.is_all_back(&recourse)
                || recourse.accepted == Some(minimum)
                    && !(recourse.is_awaited && payment.show_return(&recourse).came_back >= minimum)
        }
    }

    fn await_or_restore(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (key, mut payment): (EntryKey, Box<Payment>),
        recourse: Recourse,
        may_restore: bool,
    ) {
        let returned = payment.show_return(&recourse);
        if may_restore && returned.came_back >= returned.minimum {
            self.restore(cx, host, (key, payment), recourse);
        } else {
            self.remittances.recourses.put(cx, host.parts.accounts, key, recourse);
        }
    }

    /// Gives what all that has come back has earned, less what has been given. The cover ends with the first time.
    fn restore(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (key, mut payment): (EntryKey, Box<Payment>),
        recourse: Recourse,
    ) {
        self.remittances.recourses.remove(cx, host.parts.accounts, key);
        let Recourse { account, method, waiting, recovered, .. } = recourse;
        let mut returned = **payment.returned.as_ref().expect("it was just shown");
        let uncharged = if returned.restored.is_none() { recourse.unarrived } else { Total::ZERO };
        returned.unarrived += uncharged;
        let unproven = host.undo_charge(cx, &payment, uncharged);
        let (whole, net) = (payment.whole_return(&recourse), payment.sent - payment.fee);
        let earned = |all: Total, back: Total| all.share(back.min(whole), whole, Round::Down);
        let first_principal = |back: Total| match payment.covered {
            true => earned(net, back),
            // What the operator gained or added on the way out is undone too.
            false => Total((recourse.gain + back).0.max(0).cast_unsigned()).min(earned(net, back)),
        };
        let given = returned.restored.unwrap_or_default();
        let fee_given = returned.fee.unwrap_or_else(|| {
            let before = (returned.came_back - waiting).min(whole);
            payment.fee.share(before, whole, Round::Down).min(given)
        });
        let (waiting, back) = (waiting + uncharged, returned.came_back + returned.unarrived);
        let fee = earned(payment.fee, back).saturating_sub(fee_given).min(payment.sent - given);
        let principal = match returned.restored {
            Some(_) => waiting.min(payment.sent - given - fee),
            None => first_principal(waiting),
        };
        // The lost books may have given this much to a customer who accepted it, and the operator then credited that.
        let doubted = match recovered > Total::ZERO && Credit::since_restore(account).find(cx).is_some() {
            true => (first_principal(recovered) + earned(payment.fee, recovered)).min(principal + fee),
            false => Total::ZERO,
        };
        let portion = if doubted > Total::ZERO { Portion::Doubted } else { Portion::Unproven };
        let doubted = (doubted + unproven).min(principal + fee);
        let gain = Signed::from(waiting) - principal;
        if recourse.cover.is_some() {
            host.parts.accounts.budgets.count_return(cx, (account, method), recourse.gain + gain);
        }
        let unrefunded = fee - host.refund_fee(cx, &payment, fee, fee_given);
        host.underwrite(cx, (own_account(), method), gain - unrefunded);
        let restored = given + principal + fee;
        host.give_back(cx, &payment, principal + fee - doubted, Portion::Sure { in_all: restored });
        host.give_back(cx, &payment, doubted, portion);

        payment.returned =
            Some(Returned { restored: Some(restored), fee: Some(fee_given + fee), ..returned }.into());
        if payment.state == PaymentState::Returning {
            payment.state = PaymentState::Returned;
        }
        payment.settle_status();
        payment.news = News::Returned;
        Activity::Sent(payment).archive(cx, key);
    }
}

/// Of what a customer is given back.
#[derive(Clone, Copy)]
enum Portion {
    Sure {
        in_all: Total,
    },
    /// The operator may have credited it already.
    Doubted,
    /// Only the receiver says that it never arrived, and the next hop may have been paid for it.
    Unproven,
}

impl Host<'_> {
    /// What was charged and never arrived joins the pieces in the node's own account. Returns the part of it that the
    /// node would lose if the receiver lied.
    fn undo_charge(&mut self, cx: &mut Context<'_>, payment: &Payment, amount: Total) -> Total {
        let unproven = payment.unconfirmed.as_ref().map_or(Total::ZERO, |it| it.1.min(amount));
        let (method, own, gain) = (payment.order.from, Side::Customer(own_account()), -(amount - unproven));
        if gain != Signed::ZERO {
            self.parts.accounts.post(cx, own, Side::Equity, (method, gain), Cause::Underwriting(gain));
        }
        if unproven > Total::ZERO {
            self.parts.accounts.post(cx, Side::Equity, own, (method, unproven), Cause::LostReturn(unproven));
            Credit::unproven(payment.order.account, &payment.order.key).write(cx, &unproven);
        }
        if amount > Total::ZERO {
            self.parts.books.earn(cx, method, Earnings { recovered: -amount, ..Earnings::default() });
        }
        unproven
    }

    /// Moves it to the node's own account, as far as its collector still has it. Returns how much that was.
    fn refund_fee(
        &mut self,
        cx: &mut Context<'_>,
        Payment { order, .. }: &Payment,
        fee: Total,
        before: Total,
    ) -> Total {
        let Some(Activity::Fee(row)) = Activity::find(cx, &entry_key("fee", order.account, &order.key))
        else {
            return Total::ZERO;
        };
        let (method, amount) = (row.method, fee.min(self.parts.accounts.available(row.account, row.method)));
        if amount > Total::ZERO {
            let (from, row) = (Side::Customer(row.account), Credit { amount, at: cx.now.wall, ..row });
            let key = entry_key("fee refund", row.account, &format!("{before} {}", row.key));
            self.parts.accounts.post(
                cx,
                from,
                Side::Customer(own_account()),
                (method, amount),
                Cause::FeeRefund(&row, key),
            );
            self.parts.books.earn(cx, method, Earnings { customer_fees: -amount, ..Earnings::default() });
        }
        amount
    }

    /// From the node's own account. As with a payout that comes back, a closed or full account gets a review.
    fn give_back(
        &mut self,
        cx: &mut Context<'_>,
        Payment { order, .. }: &Payment,
        amount: Total,
        portion: Portion,
    ) {
        if amount == Total::ZERO {
            return;
        }
        let (account, method, accounts) = (order.account, order.from, &mut *self.parts.accounts);
        let row = Credit { account, key: order.key.clone(), method, amount, at: cx.now.wall };
        let mut memo = format!("return of {}", order.key);
        let (key, terms) = match portion {
            Portion::Sure { in_all } => (
                entry_key("return", account, &format!("{in_all} {}", order.key)),
                self.parts.settings.accounts.get(&account),
            ),
            Portion::Doubted => {
                memo += ", which a restore had lost: release it, unless you have credited it. Returning it sends nothing";
                (row.doubt_id().bytes, None)
            }
            Portion::Unproven => {
                memo += ", which was charged while overdue: release it, if it never arrived. Returning it sends nothing";
                (row.doubt_id().bytes, None)
            }
        };
        let review = Review::new(Id { bytes: key }, account, method, amount, cx.now.wall);
        let (to, cause) = if terms.is_some_and(|terms| amount <= accounts.room(account, terms, method)) {
            (Side::Customer(account), Cause::Return(&row, key))
        } else {
            Activity::Return(row.clone()).hide(cx, key);
            (Side::Held(account), Cause::Review(&Review { memo, ..review }))
        };
        accounts.post(cx, Side::Customer(own_account()), to, (method, amount), cause);
    }
}

fn ended(cx: &mut Context<'_>, key: &EntryKey) -> Box<Payment> {
    let Some(Activity::Sent(payment)) = Activity::find(cx, key) else {
        unreachable!("the payment has ended")
    };
    payment
}
