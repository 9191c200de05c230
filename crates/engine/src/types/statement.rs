//! What a row of the history did to a balance, and how people are shown it.

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Name, Signed, Total};
use tallow_wire::WallTime;
use utoipa::ToSchema;

use crate::business::{InvoiceState, PayeeDetails, Payer, ReviewState};
use crate::types::address::Address;
use crate::types::history::{Activity, PaymentState, PayoutState, own_account};

/// Stored with each row that moves money, so that a statement needs no sum over earlier rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Booking {
    pub change: Signed,
    /// Afterwards. A payment counts from its end, so this leaves out what pending ones have sent.
    pub balance: Signed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = ActivityKind)]
pub enum Kind {
    Sent,
    Received,
    Credit,
    Reversal,
    Fee,
    Return,
    Payout,
    Invoice,
    Review,
    Action,
    Trade,
    Hedge,
    /// The sum of the ILP packets that the account's own client sent and received.
    Packets,
}

/// The states of all kinds of activity. What happens at once is `complete`, and so is whatever was paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = ActivityState)]
pub enum State {
    #[serde(alias = "returning")]
    Pending,
    #[serde(alias = "paid")]
    Complete,
    #[serde(alias = "closed")]
    Partial,
    Failed,
    Abandoned,
    Open,
    Expired,
    Void,
    #[serde(alias = "processing")]
    Held,
    Released,
    Returned,
}

impl Activity {
    pub fn kind(&self) -> Kind {
        match self {
            Self::Sent(_) => Kind::Sent,
            Self::Received(_) => Kind::Received,
            Self::Credit(_) => Kind::Credit,
            Self::Reversal(_) => Kind::Reversal,
            Self::Fee(_) => Kind::Fee,
            Self::Return(_) => Kind::Return,
            Self::Payout(_) => Kind::Payout,
            Self::Invoice(_) => Kind::Invoice,
            Self::Review(_) => Kind::Review,
            Self::Trade(_) => Kind::Trade,
            Self::Hedge(_) => Kind::Hedge,
            Self::Action(_) | Self::Oversight(_) => Kind::Action,
            Self::Packets(..) => Kind::Packets,
        }
    }

    pub fn state(&self) -> State {
        match self {
            Self::Sent(payment) => match payment.standing() {
                PaymentState::Pending | PaymentState::Returning => State::Pending,
                PaymentState::Returned => State::Returned,
                PaymentState::Complete => State::Complete,
                PaymentState::Partial => State::Partial,
                PaymentState::Failed => State::Failed,
                PaymentState::Abandoned => State::Abandoned,
            },
            Self::Received(receipt) if !receipt.closed => State::Open,
            Self::Received(receipt) if receipt.is_part() => State::Partial,
            Self::Payout(payout) => match payout.state {
                PayoutState::Pending => State::Pending,
                PayoutState::Paid => State::Complete,
                PayoutState::Returned(_) => State::Returned,
            },
            Self::Invoice(invoice) => match invoice.state {
                InvoiceState::Open => State::Open,
                InvoiceState::Paid => State::Complete,
                InvoiceState::Expired => State::Expired,
                InvoiceState::Void => State::Void,
                InvoiceState::Processing => State::Held,
                InvoiceState::Closed => State::Partial,
            },
            Self::Review(review) => match review.state {
                ReviewState::Held => State::Held,
                ReviewState::Released => State::Released,
                ReviewState::Returning => State::Pending,
                ReviewState::Returned => State::Returned,
            },
            Self::Action(action) if action.error.is_some() => State::Failed,
            _ => State::Complete,
        }
    }

    /// When it began.
    pub fn at(&self) -> Option<WallTime> {
        Some(match self {
            Self::Sent(payment) => payment.at,
            Self::Received(receipt) => receipt.at,
            Self::Credit(it) | Self::Reversal(it) | Self::Fee(it) | Self::Return(it) => it.at,
            Self::Payout(payout) => payout.at,
            Self::Invoice(invoice) => invoice.at,
            Self::Review(review) => review.at,
            Self::Action(action) => action.at,
            Self::Trade(trade) => trade.at,
            Self::Hedge(hedge) => hedge.at,
            Self::Packets(..) | Self::Oversight(_) => return None,
        })
    }

    /// The balance that it concerns.
    pub fn balance(&self) -> Option<(Name, Method)> {
        Some(match self {
            Self::Sent(payment) => (payment.order.account, payment.order.from),
            Self::Received(receipt) => (receipt.account, receipt.method),
            Self::Credit(it) | Self::Reversal(it) | Self::Fee(it) | Self::Return(it) => {
                (it.account, it.method)
            }
            Self::Payout(payout) => (payout.account, payout.method),
            Self::Trade(_) | Self::Hedge(_) => return None,
            Self::Packets(account, method) => (*account, *method),
            Self::Invoice(_) | Self::Review(_) | Self::Action(_) | Self::Oversight(_) => return None,
        })
    }

    /// What names it in the API: its key, or its id if it has no key.
    pub fn reference(&self) -> String {
        match self {
            Self::Sent(payment) => payment.order.key.clone(),
            Self::Received(receipt) => receipt.id.map(String::from).unwrap_or_default(),
            Self::Credit(it) | Self::Reversal(it) | Self::Fee(it) | Self::Return(it) => it.key.clone(),
            Self::Payout(payout) => payout.key.clone(),
            Self::Invoice(invoice) => invoice.id.to_string(),
            Self::Review(review) => review.id.to_string(),
            Self::Action(action) => action.request.clone(),
            Self::Trade(trade) => trade.number.to_string(),
            Self::Hedge(hedge) => hedge.key.clone(),
            Self::Packets(..) | Self::Oversight(_) => String::new(),
        }
    }

    /// The words that came with it.
    pub fn description(&self) -> &str {
        match self {
            Self::Sent(payment) => &payment.order.memo,
            Self::Received(receipt) => &receipt.memo,
            Self::Payout(payout) if let PayoutState::Returned(cause) = &payout.state => cause,
            Self::Invoice(invoice) => &invoice.reference,
            Self::Review(review) => &review.memo,
            Self::Action(action) => &action.body,
            _ => "",
        }
    }

    /// Whom it went to or came from, as far as the node knows.
    pub fn counterparty(&self) -> String {
        match self {
            Self::Sent(payment) if let Some(payee) = &payment.order.payee => {
                format!("{payee} {}", payment.order.to)
            }
            Self::Sent(payment) => payment.order.to.to_string(),
            Self::Received(it) => {
                with_payee(payer_of(it.payer.as_deref(), it.return_address.as_deref()), it.payee.as_deref())
            }
            Self::Payout(payout) => {
                let memo = payout.memo.map(|memo| format!(" {memo}")).unwrap_or_default();
                payout.to.map(|to| format!("{to}{memo}")).unwrap_or_default()
            }
            Self::Review(review) => match review.deposit.and_then(|deposit| deposit.from) {
                Some(sender) => sender.to_string(),
                None => with_payee(
                    payer_of(review.payer.as_deref(), review.return_address.as_deref()),
                    review.payee.as_deref(),
                ),
            },
            Self::Action(action) => action.by.iter().map(Name::to_string).collect(),
            _ => String::new(),
        }
    }

    /// All that it has done to its balance. The first release stored no [`Booking`], so this stands in.
    pub fn total_change(&self) -> Signed {
        match self {
            _ if self.balance().is_none_or(|(account, _)| account == own_account()) => Signed::ZERO,
            Self::Sent(payment) => -payment.sent,
            Self::Received(receipt) => receipt.delivered.into(),
            Self::Credit(credit) | Self::Fee(credit) | Self::Return(credit) => credit.amount.into(),
            Self::Reversal(credit) => -credit.amount,
            Self::Payout(payout) if self.state() != State::Returned => -payout.amount,
            _ => Total::ZERO.into(),
        }
    }
}

fn payer_of(payer: Option<&Payer>, address: Option<&Address>) -> String {
    let parts = [payer.map(|payer| payer.name.clone()), address.map(Address::to_string)];
    parts.into_iter().flatten().collect::<Vec<_>>().join(" ")
}

fn with_payee(payer: String, payee: Option<&PayeeDetails>) -> String {
    payee.map(|payee| format!("{payer} for {payee}").trim_start().into()).unwrap_or(payer)
}
