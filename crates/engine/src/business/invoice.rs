//! A request to be paid one amount, once.

use serde::{Deserialize, Serialize};
use tallow_money::{Name, Total};
use tallow_wire::WallTime;
use utoipa::ToSchema;

use super::Id;
use crate::types::address::Address;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Invoice {
    pub id: Id,
    pub key: String,
    /// The account that is to be paid, and the method.
    pub address: Address,
    /// Only an Open Payments client can open one without an amount, which takes any.
    pub amount: Option<Total>,
    /// What has arrived. Over STREAM it comes in parts.
    pub received: Total,
    /// The part of that which screening holds.
    #[serde(default)]
    pub withheld: Total,
    /// For the account's own records. The payer does not see it.
    pub reference: String,
    pub at: WallTime,
    pub expires_at: WallTime,
    pub state: InvoiceState,
    /// The payment that paid it, or the latest part of it to be credited.
    pub payment: Option<Id>,
    /// Set if it is not the account's own invoice. Its key and reference are then empty.
    pub opened_by: Option<Box<Opener>>,
    /// That client has ended it, and is told so whatever becomes of the money.
    #[serde(skip)]
    pub completed: bool,
}

/// The Open Payments client that opened an invoice. It can be anyone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Opener {
    /// Stands for the key that signed its request.
    pub client: Id,
    /// A JSON object as text, or nothing. It is the client's own word.
    pub metadata: String,
}

/// What a stranger may ask. `name` is an invoice's id, or the whole invoice under a seal.
#[derive(Clone, Debug)]
pub enum Incoming {
    /// Stores one whose sealed name would be too long. `source` stands for the network address that asks.
    Keep {
        invoice: Box<Invoice>,
        source: u64,
    },
    Read {
        account: Name,
        name: String,
    },
    /// The client that opened it ends it with what has arrived.
    Complete {
        account: Name,
        name: String,
        client: Id,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum InvoiceState {
    Open,
    Paid,
    Expired,
    /// Its owner, or the client that opened it, has ended it short of its amount.
    Closed,
    /// Its owner has withdrawn it.
    Void,
    /// All of it has arrived, and screening holds some. It will be paid, or open again.
    Processing,
}

/// Why a receiver will not take a payment for an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Unpayable {
    Unknown,
    Paid,
    Expired,
    OtherAmount,
    Void,
}

impl Opener {
    /// From the start of a hash of the client's key. It is short, since each sealed name holds it.
    pub fn client_id(hash: [u8; 12]) -> Id {
        Id { bytes: std::array::from_fn(|index| hash.get(index).copied().unwrap_or(0)) }
    }
}

impl Invoice {
    pub(crate) fn new(
        id: Id,
        address: Address,
        amount: Option<Total>,
        (at, expires_at): (WallTime, WallTime),
    ) -> Self {
        let (key, reference, received, withheld, payment, opened_by, completed) = Default::default();
        let state = InvoiceState::Open;
        Self {
            id,
            key,
            address,
            amount,
            received,
            withheld,
            reference,
            at,
            expires_at,
            state,
            payment,
            opened_by,
            completed,
        }
    }

    /// It gets its id when it is sealed.
    pub fn of_stranger(
        address: Address,
        amount: Option<Total>,
        span: (WallTime, WallTime),
        opener: Opener,
    ) -> Self {
        let id = Id { bytes: [0; 16] };
        Self { opened_by: Some(Box::new(opener)), ..Self::new(id, address, amount, span) }
    }

    pub fn was_opened_by(&self, client: Id) -> bool {
        self.opened_by.as_ref().is_some_and(|opener| opener.client == client)
    }

    /// As Open Payments means it.
    pub fn is_complete(&self) -> bool {
        self.completed
            || matches!(self.state, InvoiceState::Paid | InvoiceState::Processing | InvoiceState::Closed)
    }

    /// What is left to pay, if it has an amount.
    pub fn due(&self) -> Option<Total> {
        self.amount.map(|amount| amount.saturating_sub(self.received))
    }

    pub(crate) fn check_open(&self) -> Result<(), Unpayable> {
        match self.state {
            InvoiceState::Open => Ok(()),
            InvoiceState::Paid | InvoiceState::Processing => Err(Unpayable::Paid),
            InvoiceState::Void | InvoiceState::Closed => Err(Unpayable::Void),
            InvoiceState::Expired => Err(Unpayable::Expired),
        }
    }

    /// Nothing is written when an invoice expires, so whoever reads one must ask this.
    pub fn expire_by(&mut self, now: WallTime) {
        if self.state == InvoiceState::Open && now >= self.expires_at {
            self.state = InvoiceState::Expired;
        }
    }
}

impl Unpayable {
    pub fn cause(self) -> &'static str {
        match self {
            Self::Unknown => "this address has no such invoice",
            Self::Paid => "the invoice has already been paid",
            Self::Expired => "the invoice has expired: ask for a new one",
            Self::Void => "the invoice has been voided or closed",
            Self::OtherAmount => "the invoice is for another amount, or a part of it has been paid",
        }
    }
}
