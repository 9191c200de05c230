use std::collections::BTreeMap;

use tallow_oversight::Roles;

use super::*;
use crate::business::{
    Action, Disbursement, FeeSchedule, HubDeposit, Id, Invoice, InvoiceState, Opener, PayeeDetails, Payer,
    QuoteId, ReviewState, Tariff,
};
use crate::store::periods::{Turn, Turns};
use crate::types::address::Address;

layout!(
    struct Policy {
        frozen: bool,
        screened: bool,
        fee: Option<Box<FeeSchedule>>,
        #[since(4, false)]
        pays_out: bool,
        #[since(4, None)]
        holder: Option<String>,
        #[since(6, WallTime(0))]
        frozen_at: WallTime,
        #[since(6, WallTime(0))]
        screened_at: WallTime,
    }
);
layout!(
    struct FeeSchedule {
        fixed: BTreeMap<Method, Total>,
        share_ppm: Ppm,
        credit_to: Name,
    }
);
layout!(
    struct Tariff {
        fixed: Total,
        share_ppm: Ppm,
    }
);
layout!(
    struct QuoteId {
        tariff: Tariff,
        minimum: Total,
        is_exact: bool,
        expires_at: WallTime,
        seal: [u8; 16],
        #[since(4, false)]
        is_firm: bool,
    }
);
layout!(
    struct Id {
        bytes: [u8; 16],
    }
);
layout!(
    struct Invoice {
        id: Id,
        key: String,
        address: Address,
        amount: Option<Total>,
        received: Total,
        withheld: Total,
        reference: String,
        at: WallTime,
        expires_at: WallTime,
        state: InvoiceState,
        payment: Option<Id>,
        opened_by: Option<Box<Opener>>,
        #[since(4, amount.is_none() && matches!(state, InvoiceState::Processing | InvoiceState::Closed))]
        completed: bool,
    }
);
layout!(
    struct Opener {
        client: Id,
        metadata: String,
    }
);
layout!(enum InvoiceState { 0 => Open, 1 => Paid, 2 => Expired, 3 => Void, 4 => Closed, 5 => Processing });

/// Before roles, a token could either change everything or nothing.
impl Stored<'_> for NamedToken {
    fn write(&self, out: &mut Vec<u8>) {
        (self.hash, self.roles == Roles::NONE).write(out);
    }

    fn read(from: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (hash, is_read_only) = Stored::read(from)?;
        Ok(Self { hash, roles: if is_read_only { Roles::NONE } else { Roles::OPERATOR } })
    }
}

layout!(
    struct Action {
        at: WallTime,
        by: Option<Name>,
        request: String,
        body: String,
        error: Option<u16>,
    }
);
layout!(
    struct Payer {
        name: String,
        address: String,
        country: String,
        date_of_birth: String,
        identifier: String,
    }
);
layout!(
    struct Earnings {
        customer_fees: Signed,
        forwarding_fees: Signed,
        spread: Signed,
        recovered: Signed,
        losses: Signed,
        bought: Signed,
        sold: Signed,
        #[since(4, Signed::ZERO)]
        underwriting: Signed,
        #[since(6, Signed::ZERO)]
        surplus: Signed,
    }
);
layout!(
    struct Turns {
        standing: Vec<Turn>,
        undone: Option<(Turn, u64)>,
        count: u32,
        leaps: Vec<(u64, u64)>,
    }
);
layout!(
    struct Turn {
        number: u32,
        first: u64,
        from: u64,
        length: u64,
        ahead_for: Option<u64>,
    }
);
layout!(
    struct Periods {
        first: u64,
        current: u64,
    }
);
layout!(
    struct Review {
        id: Id,
        account: Name,
        method: Method,
        amount: Total,
        at: WallTime,
        state: ReviewState,
        is_arriving: bool,
        memo: String,
        payer: Option<Box<Payer>>,
        return_address: Option<Box<Address>>,
        invoice: Option<Id>,
        deposit: Option<HubDeposit>,
        #[since(4, None)]
        intended: Option<Total>,
        #[since(4, false)]
        short: bool,
        #[since(4, false)]
        goes_to_origin: bool,
        #[since(4, None)]
        payee: Option<Box<PayeeDetails>>,
        #[since(4, None)]
        payout: Option<Box<Disbursement>>,
        #[since(5, None)]
        payers_address: Option<Box<Address>>,
        #[since(5, None)]
        decided_at: Option<WallTime>,
    }
);
layout!(enum ReviewState { 0 => Held, 1 => Released, 2 => Returning, 3 => Returned });
layout!(
    struct HubDeposit {
        line: u64,
        from: Option<PublicKey>,
        #[since(3, 0)]
        rewinds: u32,
    }
);
