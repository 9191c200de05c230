//! The operator's fee on a payment. It is fixed and reserved when the payment is accepted, and taken when it ends.

use tallow_journal::Context;
use tallow_money::{Name, Round, Total};

use crate::accounts::Cause;
use crate::business::{Earnings, QuoteId, Tariff};
use crate::payments::host::Host;
use crate::payments::{Payments, Progress};
use crate::store::{Repeat, Side};
use crate::types::history::{Credit, Payment};
use crate::types::request::{Minimum, Refusal};

impl Payments {
    /// The accounts with a pending payment or an open firm quote whose fee goes to `collector`.
    pub(crate) fn payers_to(&self, collector: Name) -> impl Iterator<Item = Name> {
        let quotes =
            self.remittances.quotes.after(None).filter(move |(_, it)| it.collector == Some(collector));
        (self.sending.values().map(|sending| &sending.progress))
            .filter(move |progress| progress.charge.as_ref().is_some_and(|charge| charge.1 == collector))
            .map(|progress| progress.payment.order.account)
            .chain(quotes.map(|(_, quote)| quote.account))
    }

    pub(super) fn set_fee(
        &self,
        cx: &Context<'_>,
        host: &Host<'_>,
        progress: &mut Progress,
        is_remainder: bool,
    ) -> Result<(), Refusal> {
        let order = &progress.payment.order;
        let only_asks = self.may_only_ask(cx, order);
        let firm = if only_asks { None } else { self.honour_firm(cx.now.wall, order)? };
        let honour = |quote: &QuoteId| {
            firm.map_or_else(
                || self.seals.honour(self.restore.time_of_asking(cx.now.wall), order, quote),
                |_| Ok(quote.tariff),
            )
        };
        let quoted = order.quote.as_deref().filter(|_| !only_asks).map(honour).transpose()?;
        let in_force = || {
            let schedule = host.parts.accounts.policies.fee(order.account)?;
            Some((quoted.unwrap_or_else(|| schedule.tariff(order.from)), schedule.credit_to))
        };
        let Some((tariff, collector)) = quoted.zip(firm.and_then(|it| it.collector)).or_else(in_force) else {
            return Ok(());
        };
        let tariff = if is_remainder { Tariff { fixed: Total::ZERO, ..tariff } } else { tariff };
        let fee = firm
            .map_or_else(|| tariff.fee_within(order.amount), |it| Ok(it.fee))
            .map_err(Refusal::Invalid)?;
        if fee > Total::ZERO && order.is_circle(host.parts.id) {
            return Err(Refusal::Invalid("it would come back to the same balance, less the fee".into()));
        }
        progress.payment.fee = fee;
        progress.charge = Some(Box::new((tariff, collector)));
        Ok(())
    }
}

impl Progress {
    /// A stated minimum is a rate on all that the account pays. The fixed part of a fee must not take a payment that
    /// stopped early under it.
    fn fee_within_minimum(&self) -> Total {
        let Payment { order, sent, delivered, minimum, .. } = &self.payment;
        let stated = minimum.filter(|_| !matches!(order.minimum, Minimum::Slippage(_)));
        // What the operator has charged is not counted as delivered, but kept the minimum if it arrived.
        let arrived = self.least(*sent, Round::Down).max(*delivered);
        let worth = stated.and_then(|minimum| arrived.scale(order.amount, minimum, Round::Down));
        worth.map_or(Total::MAX, |worth| worth.saturating_sub(*sent))
    }

    /// Ends the payment's account: a payment that sent less than it might pays the fee on that, and one that sent
    /// nothing pays none.
    pub(super) fn collect_fee(self, cx: &mut Context<'_>, host: &mut Host<'_>) -> Payment {
        let is_whole = self.payment.sent == self.principal();
        let most = self.fee_within_minimum();
        let mut payment = self.payment;
        let Some((tariff, collector)) = self.charge.map(|charge| *charge) else { return payment };
        if payment.sent == Total::ZERO {
            payment.fee = Total::ZERO;
        } else if !is_whole && self.repeat != Repeat::Stated {
            payment.fee = payment.fee.min(tariff.fee_on_top(payment.sent)).min(most);
        }
        let (payer, method, amount) = (payment.order.account, payment.order.from, payment.fee);
        if amount > Total::ZERO {
            payment.sent += amount;
            host.parts.books.earn(
                cx,
                method,
                Earnings { customer_fees: amount.into(), ..Earnings::default() },
            );
            let key = format!("fee:{payer}:{}", payment.order.key);
            let fee = Credit { account: collector, key, method, amount, at: cx.now.wall };
            let (from, to) = (Side::Customer(payer), Side::Customer(collector));
            host.parts.accounts.post(cx, from, to, (method, amount), Cause::Fee(&fee, &payment));
        }
        payment
    }
}
