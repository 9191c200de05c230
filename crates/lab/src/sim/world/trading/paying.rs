//! A business's payments, refunds and returns.

use std::time::Duration;

use anyhow::{Result, ensure};
use tallow_engine::business::{self, InvoiceState, WayBack};
use tallow_engine::{
    Doubt, LONGEST_EXPIRY, Minimum, Mode, Order, Payment, PaymentState, Refusal, Reply, Request,
};
use tallow_money::Total;

use super::Day;
use super::model::{Arrival, Outcome, Try};
use crate::sim::world::desk::{Who, check_ending, reply};
use crate::sim::world::stage::SECOND;

impl Day<'_> {
    pub(super) async fn pay(&mut self, from: Who, invoice: Option<usize>) -> Result<()> {
        let (stage, payer) = (self.stage, self.model.customers[&from]);
        let bill = invoice.map(|index| self.model.bills[index]);
        let (to, amount) = match bill {
            Some(bill) if bill.owner == from => return Ok(()),
            Some(bill) => {
                let most = Total(stage.worth(bill.amount, bill.owner.0, from.0).0 * 11 / 10);
                (bill.owner, most + payer.fee_on(most))
            }
            None => (self.anyone_but(from), self.any_amount(from.0)),
        };
        let order =
            Order::new(from.1, self.keys.to_string(), stage.address(from).method, stage.address(to), amount);
        let minimum = stage.minimum(from.0, to.0, amount.saturating_sub(payer.fee_of(amount)));
        let order = match bill {
            Some(bill) => Order { minimum: Minimum::Exact(bill.amount), invoice: Some(bill.id), ..order },
            None => Order { mode: Mode::Auto, minimum: minimum.unwrap_or(order.minimum), ..order },
        };
        let request = Request::Pay { order: Order { refundable: true, ..order }, wait: self.wait() };

        let has_expired = bill.is_some_and(|it| self.may_have_expired(&it) && !self.has_bad_clock(to.0));
        let expected = self.model.outcome(from, to, amount, invoice);
        let Some(payment) = self.begin_payment(from, &request, expected).await? else { return Ok(()) };
        self.keys += 1;
        let (payment, arrived) = self.end_payment(from.0, to, payment).await?;
        let expected = match expected {
            Outcome::Paid if has_expired => Outcome::Failed,
            Outcome::Paid if bill.is_some_and(|it| self.may_have_expired(&it)) => Outcome::Taken,
            expected => expected,
        };
        self.judge(&payment, arrived, expected)?;
        if payment.state == PaymentState::Complete {
            let fee =
                if bill.is_some() { payer.fee_on(payment.sent - payment.fee) } else { payer.fee_of(amount) };
            ensure!(payment.fee == fee, "the fee is {fee} of {payment:?}");
            stage.count(if bill.is_some() { "invoices paid" } else { "business payments" });
        }
        self.debit(from, &payment);
        self.book((from, to), &payment, arrived, invoice);
        self.remember(from.0, request, &Reply::Payment(payment.into()));
        Ok(())
    }

    pub(super) async fn refund(&mut self, index: usize) -> Result<()> {
        let receipt = self.model.receipts[index].clone();
        let (from, to) = (receipt.to, self.any_way_back(&receipt));
        let (left, payer) = (receipt.left_for(to), self.model.customers[&from]);
        // What is left of a refund may be under its fee, which is then waived.
        if left == Total::ZERO || (left < receipt.amount && payer.fee_of(left) >= left) {
            return Ok(());
        }
        let way = self.way(from, to, left.saturating_sub(payer.fee_of(left)));
        let request = business::Request::Refund { account: from.1, id: receipt.id, way, wait: self.wait() };
        let expected = self.model.outcome(from, to, left, None);
        let (receipt, tries) = self.try_way_back(receipt, to, request.into(), expected).await?;
        for payment in &tries {
            let is_whole = payment.state == PaymentState::Complete && payment.order.amount == receipt.amount;
            ensure!(
                !is_whole || payment.fee == payer.fee_of(receipt.amount),
                "the fee is wrong of {payment:?}"
            );
            self.debit(from, payment);
        }
        if receipt.unsent() == Total::ZERO {
            self.stage.count("refunds");
            self.model.receipts.remove(index);
        } else {
            self.model.receipts[index] = receipt;
        }
        Ok(())
    }

    pub(super) async fn send_back(&mut self, index: usize) -> Result<()> {
        let review = self.model.reviews[index].clone();
        let (from, to) = (review.to, self.any_way_back(&review));
        if review.left_for(to) == Total::ZERO {
            return Ok(());
        }
        let (way, amount) = (self.way(from, to, review.left_for(to)), Some(review.amount));
        let request =
            business::Request::Return { account: from.1, id: review.id, amount, way, wait: self.wait() };
        let expected = if self.model.of(to).closed { Outcome::Failed } else { Outcome::Paid };
        self.model.mark(review.invoice, InvoiceState::Open);
        let (review, _) =
            self.try_way_back(Arrival { invoice: None, ..review }, to, request.into(), expected).await?;
        if review.unsent() == Total::ZERO {
            self.stage.count("reviews returned");
            self.model.reviews.remove(index);
        } else {
            self.model.reviews[index] = review;
        }
        Ok(())
    }

    /// After this a payment is answered as pending, and its operator may lose patience.
    fn wait(&self) -> Duration {
        self.stage.millis(&[0, 50, 6_000, 6_000, 6_000, 6_000])
    }

    /// Mostly to the payer.
    fn any_way_back(&self, arrival: &Arrival) -> Who {
        if self.stage.once_in(4) { self.anyone_but(arrival.to) } else { arrival.from }
    }

    fn way(&self, from: Who, to: Who, net: Total) -> WayBack {
        WayBack { to: Some(self.stage.address(to)), minimum: self.stage.minimum(from.0, to.0, net) }
    }

    /// A repeat after a crash begins the next try if the last fell short, so one request may make several.
    async fn try_way_back(
        &mut self,
        mut arrival: Arrival,
        to: Who,
        request: Request,
        expected: Outcome,
    ) -> Result<(Arrival, Vec<Payment>)> {
        let (from, mut tries) = (arrival.to, Vec::new());
        let Some(last) = self.begin_payment(from, &request, expected).await? else {
            return Ok((arrival, tries));
        };
        let (series, count) = last.order.key.rsplit_once(':').expect("a try's key ends in its number");
        ensure!(count.parse::<usize>()? > arrival.tries.len(), "no try began for {arrival:?}: {last:?}");
        let last = self.end_payment(from.0, to, last.clone()).await?;
        for number in arrival.tries.len() + 1..=count.parse()? {
            let earlier =
                self.stage.read_payment(from.0, last.0.order.account, &format!("{series}:{number}")).await?;
            let (payment, arrived) = self.end_payment(from.0, to, earlier).await?;
            ensure!(payment.order.amount == arrival.left_for(to), "{payment:?} is a try for {arrival:?}");
            self.judge(&payment, arrived, expected)?;
            self.book((from, to), &payment, arrived, None);
            arrival.tries.push(Try { to, sent: payment.sent, written_off: payment.written_off });
            tries.push(payment);
        }
        if arrival.unsent() == Total::ZERO {
            self.remember(from.0, request, &Reply::Payment(last.0.into()));
        }
        Ok((arrival, tries))
    }

    async fn begin_payment(
        &self,
        from: Who,
        request: &Request,
        expected: Outcome,
    ) -> Result<Option<Payment>> {
        // An earlier payment's overdue flight may still hold some of the balance.
        let before = if self.stage.is_calm() { None } else { Some(self.stage.balance(from).await?) };
        let answer = self.ask(from.0, request.clone()).await?;
        if let (Some(before), Err(Refusal::Insufficient { needed, .. })) = (before, &answer)
            && before.reserved > Total::ZERO
            && before.balance.saturating_sub(before.reserved) < *needed
        {
            return Ok(None);
        }
        ensure!(
            answer.is_err() == (expected == Outcome::Refused),
            "{request:?} should be {expected:?}: {answer:?}"
        );
        let Ok(answer) = answer else { return Ok(None) };
        Ok(Some(*reply!(Payment, answer)))
    }

    /// Gives it as it has ended, with what its receiver says has arrived.
    async fn end_payment(&self, node: usize, to: Who, payment: Payment) -> Result<(Payment, Total)> {
        let stage = self.stage;
        if payment.state == PaymentState::Pending && !stage.is_calm() && stage.once_in(2) {
            let (account, key) = (payment.order.account, payment.order.key.clone());
            _ = self.ask(node, Request::Abandon { account, key, doubt: Doubt::WriteOff }).await?;
        }
        let mut payment = stage.await_end(node, payment).await?;
        if payment.state == PaymentState::Abandoned {
            // What was written off may still be on its way.
            stage.sleep(LONGEST_EXPIRY + SECOND).await;
            stage.count("business payments abandoned");
            payment = stage.read_payment(node, payment.order.account, &payment.order.key).await?;
        }
        let arrived = stage.arrived(to, payment.id).await?;
        check_ending(&payment, arrived)?;
        Ok((payment, arrived))
    }

    fn judge(&self, payment: &Payment, arrived: Total, expected: Outcome) -> Result<()> {
        let Payment { state, sent, fee, hops, ref order, .. } = *payment;
        let is_right = match expected {
            Outcome::Paid => state == PaymentState::Complete || !self.must_pass(),
            Outcome::Taken => true,
            Outcome::Failed | Outcome::Refused => sent == Total::ZERO && arrived == Total::ZERO,
        };
        ensure!(is_right, "it should be {expected:?}: {payment:?}");
        let is_direct = self.nodes[0] == self.nodes[1] || self.stage.plan().nodes.len() == 2;
        let is_free = is_direct && hops <= 1 && order.to.address().is_some_and(|to| to.method == order.from);
        ensure!(
            !is_free || state != PaymentState::Complete || sent == arrived + fee,
            "it lost money: {payment:?}"
        );
        Ok(())
    }

    fn debit(&mut self, from: Who, payment: &Payment) {
        self.model.of(from).balance -= payment.sent;
        self.model.of(self.till(from.0)).balance += payment.fee;
    }

    fn book(&mut self, (from, to): (Who, Who), payment: &Payment, amount: Total, invoice: Option<usize>) {
        self.stage.book(from.0, payment.sent + payment.written_off - payment.fee, Total::ZERO);
        self.stage.book(to.0, Total::ZERO, amount);
        if let Some(id) = payment.id.filter(|_| amount > Total::ZERO) {
            self.model.arrive(Arrival { id, from, to, amount, invoice, tries: Vec::new() });
        }
    }
}
