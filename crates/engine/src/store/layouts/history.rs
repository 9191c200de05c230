use std::collections::{BTreeMap, BTreeSet};

use tallow_oversight::Notice;

use super::*;
use crate::business::{Action, Id, Invoice, PayeeDetails, Payer};
use crate::prices::{Hedge, Trade};
use crate::store::ClosedAccounts;
use crate::store::HistoryRow;
use crate::types::address::Address;
use crate::types::history::{Activity, Credit, Payment, Payout, Receipt};
use crate::types::origin::Origin;
use crate::types::statement::Booking;

layout!(enum Activity {
    0 => Sent(payment: Box<Payment>),
    1 => Received(receipt: Receipt),
    2 => Credit(credit: Credit),
    3 => Payout(payout: Payout),
    4 => Reversal(credit: Credit),
    5 => Fee(credit: Credit),
    6 => Invoice(invoice: Box<Invoice>),
    7 => Action(action: Box<Action>),
    8 => Packets(account: Name, method: Method),
    9 => Review(review: Box<Review>),
    10 => Return(credit: Credit),
    20 => Trade(trade: Trade),
    21 => Hedge(hedge: Box<Hedge>),
    30 => Oversight(notice: Box<Notice>),
});
scalars!(Notice);
layout!(
    struct HistoryRow<'_> {
        activity: Cow<'_, Activity>,
        #[since(2, None)]
        booking: Option<Booking>,
        #[since(4, Vec::new())]
        sealed: Vec<u8>,
    }
);
layout!(
    struct Booking {
        change: Signed,
        balance: Signed,
    }
);

impl<'a> Stored<'a> for Signed {
    fn write(&self, out: &mut Vec<u8>) {
        self.0.write(out);
    }

    fn read(from: &mut Reader<'a>) -> Result<Self, Malformed> {
        i128::read(from).map(Self)
    }
}
layout!(
    struct Receipt {
        account: Name,
        method: Method,
        at: WallTime,
        delivered: Total,
        taken: Total,
        packets: u32,
        closed: bool,
        memo: String,
        #[since(2, (0, 0))]
        volley: (u32, u16),
        #[since(2, None)]
        id: Option<Id>,
        #[since(2, None)]
        invoice: Option<Id>,
        #[since(2, None)]
        return_address: Option<Box<Address>>,
        #[since(2, None)]
        payer: Option<Box<Payer>>,
        #[since(2, Total::ZERO)]
        withheld: Total,
        #[since(3, if closed { Total::ZERO } else { delivered })]
        stream_total: Total,
        #[since(4, None)]
        intended: Option<Total>,
        #[since(4, false)]
        short: bool,
        #[since(4, None)]
        origin: Option<Box<Origin>>,
        #[since(4, Total::ZERO)]
        apart: Total,
        #[since(4, None)]
        payee: Option<Box<PayeeDetails>>,
        #[since(5, None)]
        mark: Option<[u8; 4]>,
    }
);
layout!(
    struct Origin {
        node: NodeId,
        method: Method,
        ticket: [u8; 16],
    }
);
layout!(
    struct ClosedAccounts {
        methods: BTreeMap<Name, BTreeSet<Method>>,
    }
);
layout!(
    struct Credit {
        account: Name,
        key: String,
        method: Method,
        amount: Total,
        at: WallTime,
    }
);
