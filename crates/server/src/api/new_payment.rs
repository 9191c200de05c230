//! A payment as a caller writes it, and the order that it becomes.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_engine::business::{Id, PayeeDetails, Payer, QuoteId};
use tallow_engine::{
    Address, Edition, Minimum, Mode, Order, Payee, Proviso, Purpose, Request, StreamDetails,
};
use tallow_money::{Amount, Method, Name, Ppm, Total};
use utoipa::ToSchema;

use super::auth::Sender;
use super::payments::repeats::RepeatCheck;
use super::{Api, ApiError};
use crate::interledger::pointer::{is_pointer, stream_details};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Destination {
    Address(Address),
    /// The sender's own account in this method: a swap.
    Own(Method),
    /// Any other STREAM receiver: a payment pointer, or an ILP address.
    Outside(String),
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewPayment {
    /// The idempotency key, unless it is in the header. It names this payment for ever.
    #[serde(default)]
    pub key: String,
    /// Defaults to the account's home method.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<Method>,
    /// A Tallow address, a method such as `EUR@frankfurt` for a swap, a payment pointer, a wallet address, an incoming
    /// payment's URL, or any ILP address.
    #[schema(value_type = String)]
    pub to: Destination,
    /// With an ILP address that is not a Tallow account's: the receiver's STREAM secret, in base64.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shared_secret: Option<String>,
    /// With `shared_secret`: nobody else pays to that address meanwhile. Only then can the receiver's total show that a
    /// packet whose answer was lost has arrived. Otherwise it stays in doubt, for the operator.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sole_payer: bool,
    /// What the account pays, fees included. With `deliver`, the most that it pays.
    pub amount: Total,
    /// The least that must arrive, in the receiver's method.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub minimum: Option<Total>,
    /// Instead of a minimum: how far under the node's quote it lies. Defaults to 10,000, which is 1%.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slippage_ppm: Option<Ppm>,
    #[serde(default)]
    pub mode: Mode,
    /// The largest packet. Defaults to the largest that the route allows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub packet: Option<Amount>,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub memo: String,
    /// How long the node keeps trying. Defaults to 30.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_s: Option<u32>,
    /// Instead of a minimum: exactly what is to arrive, in the receiver's method.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deliver: Option<Total>,
    /// The `id` of a quote for this receiver and amount. Its fee then applies, and its minimum unless one is given.
    /// That of a firm quote makes the payment exact and atomic.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quote: Option<Box<QuoteId>>,
    /// The receiver's invoice, whose amount `deliver` must be.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub invoice: Option<Id>,
    /// Whether the receiver is told the account's address, and so can refund. Defaults to true only for an invoice.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refundable: Option<bool>,
    /// Who pays. Only the receiver's node can read it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payer: Option<Box<Payer>>,
    /// Whom it is for. Only the receiver's node can read it, and that node then says what became of the money.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payee: Option<Box<PayeeDetails>>,
    /// Has it refused with `possible_repeat` if the same amount waits or is on its way to this receiver, or went in the last 10 minutes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub repeat_check: Option<Box<RepeatCheck>>,
    /// For a row of a file: has it refused if its key is new, and the file has had another edition since this one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub edition: Option<Box<Edition>>,
    /// Until a day after a restore: nothing is sent, and the account pays only for what had arrived under this key.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lost: bool,
}

impl FromStr for Destination {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        if is_pointer(text) {
            return Ok(Self::Outside(text.into()));
        }
        if text.contains('@') {
            return text.parse().map(Self::Own).map_err(|error| error.to_string());
        }
        match text.parse() {
            Ok(address) => Ok(Self::Address(address)),
            Err(_) if tallow_ilp::address::is_valid(text) => Ok(Self::Outside(text.into())),
            Err(error) => Err(error.to_string()),
        }
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Address(address) => address.fmt(f),
            Self::Own(method) => method.fmt(f),
            Self::Outside(name) => name.fmt(f),
        }
    }
}

impl TryFrom<String> for Destination {
    type Error = String;
    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Destination> for String {
    fn from(destination: Destination) -> Self {
        destination.to_string()
    }
}

impl Destination {
    pub(super) fn payee(self, api: &Api, sender: Name) -> Payee {
        match self {
            Self::Address(address) => address.into(),
            Self::Own(method) => Address { node: api.id, method, account: sender }.into(),
            Self::Outside(name) => Payee::Outside(name),
        }
    }
}

impl NewPayment {
    /// A whole payment from the home method, with the default slippage and timeout.
    pub fn new(key: impl Into<String>, to: Destination, amount: impl Into<Total>) -> Self {
        Self {
            key: key.into(),
            from: None,
            to,
            shared_secret: None,
            sole_payer: false,
            amount: amount.into(),

            minimum: None,
            slippage_ppm: None,
            mode: Mode::default(),
            packet: None,
            memo: String::new(),
            timeout_s: None,
            deliver: None,
            quote: None,
            invoice: None,
            refundable: None,
            payer: None,
            payee: None,
            repeat_check: None,
            edition: None,
            lost: false,
        }
    }

    /// For any receiver but a payment pointer, which has to be asked first.
    pub(super) fn into_request(
        mut self,
        api: &Api,
        sender: &Sender,
        wait: Duration,
        prepare: impl FnOnce(Request) -> Request,
    ) -> Result<Request, ApiError> {
        let (may_be_shared, edition) = (!self.sole_payer, self.edition.take());
        let is_lost = !matches!(self.to, Destination::Outside(_)) && std::mem::take(&mut self.lost);
        let (named, secret, order) = (self.from, self.shared_secret.take(), self.into_order(api, sender)?);
        let request = match (&order.to, secret) {
            (Payee::Mesh(_), None) => Ok(Request::Pay { order, wait }),
            (Payee::Mesh(_), Some(_)) => Err(ApiError::invalid("a Tallow address takes no shared_secret")),
            (Payee::Outside(name), _) if is_pointer(name) => Err(ApiError::invalid(
                "a payment pointer takes no shared_secret, and cannot be paid in a batch",
            )),
            (Payee::Outside(name), None) => Err(ApiError::invalid(format!(
                "{name} is not a Tallow account's address, so it needs a shared_secret"
            ))),
            (Payee::Outside(name), Some(secret)) => {
                let details = stream_details(name.clone(), &secret).map_err(ApiError::invalid)?;
                Ok(Request::PayOutside {
                    order,
                    details: StreamDetails { may_be_shared, ..details }.into(),
                    wait,
                })
            }
        }?;
        let request = sender.request(named, |_| match prepare(request) {
            request if is_lost => request.with_purpose(Purpose::Lost),
            request => request,
        });
        Ok(edition.map(|it| Proviso::Edition(sender.name, *it)).into_iter().fold(request, Request::provided))
    }

    pub(super) fn is_to_pointer(&self) -> bool {
        self.shared_secret.is_none() && matches!(&self.to, Destination::Outside(name) if is_pointer(name))
    }

    pub fn has_firm_quote(&self) -> bool {
        self.quote.as_ref().is_some_and(|quote| quote.is_firm())
    }

    /// What its fields say must arrive, unless they leave that to the default slippage.
    pub fn stated_minimum(&self) -> Result<Option<Minimum>, &'static str> {
        let quoted = match self.quote.as_ref().map(|quote| (quote.minimum(), quote.is_exact())) {
            Some((amount, true)) => amount.map(Minimum::Exact),
            Some((None, false)) if self.minimum.is_none() => {
                return Err(
                    "the quote's price is not confirmed, as its needs_minimum says: check the rate, and state a minimum",
                );
            }
            quote => quote.and_then(|(minimum, _)| minimum).map(Minimum::Amount),
        };
        let minimums = [
            self.minimum.map(Minimum::Amount),
            self.slippage_ppm.map(Minimum::Slippage),
            self.deliver.map(Minimum::Exact).filter(|exact| Some(*exact) != quoted),
            quoted.filter(|quoted| self.minimum.is_none() || matches!(quoted, Minimum::Exact(_))),
        ];
        let mut given = minimums.into_iter().flatten();
        match (given.next(), given.next()) {
            (minimum, None) => Ok(minimum),
            _ => Err("two of minimum, slippage_ppm, deliver and quote are set: give one, not both"),
        }
    }

    pub(super) fn into_order(self, api: &Api, sender: &Sender) -> Result<Order, ApiError> {
        if self.repeat_check.is_some() {
            return Err(ApiError::invalid("repeat_check is for one payment to a Tallow address, or a swap"));
        }
        if self.lost {
            return Err(ApiError::invalid("lost is for a Tallow address, and takes no repeat_check"));
        }
        let stated = self.stated_minimum().map_err(ApiError::invalid)?;
        // The engine refuses a firm quote in any other mode, once it knows that the key is free.
        let mode = if self.has_firm_quote() && self.mode == Mode::Whole { Mode::Atomic } else { self.mode };
        let (from, to) = (self.from.unwrap_or(sender.home), self.to.payee(api, sender.name));
        let usual = Order::new(sender.name, self.key, from, to, self.amount);
        let (minimum, quote, invoice) = (stated.unwrap_or(usual.minimum), self.quote, self.invoice);
        let refundable = self.refundable.unwrap_or(invoice.is_some());
        let timeout_s = self.timeout_s.unwrap_or(usual.timeout_s);
        Ok(Order {
            minimum,
            mode,
            packet: self.packet,
            memo: self.memo,
            timeout_s,
            quote,
            invoice,
            refundable,
            payer: self.payer,
            payee: self.payee,
            ..usual
        })
    }
}

impl From<Order> for NewPayment {
    fn from(order: Order) -> Self {
        let (minimum, slippage_ppm) = match order.minimum {
            Minimum::Amount(amount) => (Some(amount), None),
            Minimum::Exact(_) => (None, None),
            Minimum::Slippage(slippage) => (None, Some(slippage)),
        };
        Self {
            deliver: order.exact(),
            key: order.key,
            from: Some(order.from),
            to: match order.to {
                Payee::Mesh(address) => Destination::Address(address),
                Payee::Outside(name) => Destination::Outside(name),
            },
            shared_secret: None,
            sole_payer: false,
            amount: order.amount,
            minimum,
            slippage_ppm,
            mode: order.mode,
            packet: order.packet,
            memo: order.memo,
            timeout_s: Some(order.timeout_s),
            quote: order.quote,
            invoice: order.invoice,
            payer: order.payer,
            payee: order.payee,
            repeat_check: None,
            edition: None,
            lost: false,
            refundable: (order.refundable != order.invoice.is_some()).then_some(order.refundable),
        }
    }
}
