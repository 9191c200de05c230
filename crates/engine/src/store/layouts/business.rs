use std::collections::BTreeMap;

use super::*;
use crate::address::Address;
use crate::business::{Action, FeeSchedule, Id, Invoice, InvoiceState, Opener, Payer, QuoteId, Tariff};

layout!(
    struct Policy {
        frozen: bool,
        fee: Option<Box<FeeSchedule>>,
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
        reference: String,
        at: WallTime,
        expires_at: WallTime,
        state: InvoiceState,
        payment: Option<Id>,
        opened_by: Option<Box<Opener>>,
    }
);
layout!(
    struct Opener {
        client: Id,
        metadata: String,
    }
);
layout!(enum InvoiceState { 0 => Open, 1 => Paid, 2 => Expired, 4 => Closed });
layout!(
    struct NamedToken {
        hash: TokenHash,
        read_only: bool,
    }
);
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
    }
);
layout!(
    struct Periods {
        first: u64,
        current: u64,
    }
);
