//! The requests that can wait for a second person. Under a policy, one that must wait and is not listed here is refused.

use std::time::Duration;

use super::*;
use crate::business::{self, FeeSchedule, Id, Keep, LostPayouts, Remit, WayBack};
use crate::prices::{Adjustment, HedgeSide, NewHedge, Price};
use crate::store::codec::{read_whole, with_written};
use crate::types::address::Address;
use crate::types::order::{DEFAULT_SLIPPAGE, Minimum, Order, Purpose};
use crate::types::payee::StreamDetails;
use crate::types::request::{Doubt, LostReceipt, Request};

/// As `layout!`, for some of an enum's variants. Each is written as its pattern, and then the fields that are stored.
/// Nobody waits for the answer to an approved request, so its `wait` is zero.
macro_rules! requests {
    ($wait:ident; $($number:literal => [$($shape:tt)*] $($field:ident: $kind:ty),*;)*) => {
        #[allow(unused_variables, reason = "a shape is both a pattern and an expression")]
        impl Request {
            fn can_be_stored(&self) -> bool {
                $(matches!(self, $($shape)*))||*
            }
        }

        #[allow(unused_variables, reason = "a shape is both a pattern and an expression")]
        impl<'a> Stored<'a> for Request {
            fn write(&self, out: &mut Vec<u8>) {
                match self {
                    $($($shape)* => {
                        out.push($number);
                        $(<$kind as Stored<'_>>::write($field, out);)*
                    })*
                    other => unreachable!("{other:?} cannot be stored"),
                }
            }

            fn read(from: &mut Reader<'a>) -> Result<Self, Malformed> {
                let $wait = Duration::ZERO;
                match u8::read(from)? {
                    $($number => {
                        $(let $field: $kind = Stored::read(from)?;)*
                        Ok($($shape)*)
                    })*
                    WITH_PURPOSE => {
                        let (order, purpose) = Stored::read(from)?;
                        Ok(Request::Pay { order, wait: $wait }.with_purpose(purpose))
                    }
                    other => Err(Malformed(format!("no request has the number {other}"))),
                }
            }
        }
    };
}

requests! {
    wait;
    0 => [Request::Pay { order, wait }] order: Order;
    1 => [Request::PayOutside { order, details, wait }] order: Order, details: Box<StreamDetails>;
    2 => [Request::Credit { account, key, method, amount }] account: Name, key: String, method: Method, amount: Total;
    149 => [Request::CreditLost { account, key, method, amount, lost }]
        account: Name, key: String, method: Method, amount: Total, lost: Box<LostReceipt>;
    3 => [Request::Payout { account, key, method, amount, to, memo }]
        account: Name, key: String, method: Method, amount: Total, to: Option<PublicKey>, memo: Option<Name>;
    4 => [Request::Abandon { account, key, doubt }] account: Name, key: String, doubt: Doubt;
    5 => [Request::SettlePacket { id, pays }] id: Id, pays: bool;
    6 => [Request::SettleLost { key, account, method, amount, charges }]
        key: String, account: Name, method: Method, amount: Total, charges: bool;
    7 => [Request::WriteOff { key, peer, method, amount }] key: Option<String>, peer: Name, method: Method, amount: Total;
    8 => [Request::Change(change)] change: Change;
    9 => [Request::Changes { changes, follows, digest: None }] changes: Vec<Change>, follows: Option<u64>;
    10 => [Request::Reopen(name, account)] name: Name, account: Account;
    11 => [Request::Freeze { peer, frozen }] peer: Name, frozen: bool;
    12 => [Request::Adjust(Adjustment::Resume)];
    13 => [Request::Adjust(Adjustment::ResetLoss)];
    14 => [Request::Adjust(Adjustment::ClearPosition(asset))] asset: Name;
    15 => [Request::Remit(account, Remit::Return { id, reason, way, seen: None, wait })]
        account: Name, id: Id, reason: String, way: WayBack;
    227 => [Request::Remit(account, Remit::Return { id, reason, way, seen: Some(seen), wait })]
        account: Name, id: Id, reason: String, way: WayBack, seen: business::RemittanceState;
    20 => [Request::Claim { key, peer, method, owed }] key: String, peer: Name, method: Method, owed: Total;

    32 => [Request::Business(business::Request::Freeze { account, frozen })] account: Name, frozen: bool;
    33 => [Request::Business(business::Request::Screen { account, screened })] account: Name, screened: bool;
    34 => [Request::Business(business::Request::SetAccount { account, terms, keep })] account: Name, terms: Account, keep: Keep;
    35 => [Request::Business(business::Request::ReplaceToken { account, token })] account: Name, token: TokenHash;
    36 => [Request::Business(business::Request::SetFee { account, fee })] account: Name, fee: Option<FeeSchedule>;
    37 => [Request::Business(business::Request::WithdrawCapital { key, method, amount, to, memo })]
        key: String, method: Method, amount: Total, to: Option<PublicKey>, memo: Option<Name>;
    38 => [Request::Business(business::Request::Release { account, id, amount })] account: Name, id: Id, amount: Option<Total>;
    39 => [Request::Business(business::Request::Return { account, id, amount, way, wait })]
        account: Name, id: Id, amount: Option<Total>, way: WayBack;
    40 => [Request::Business(business::Request::Refund { account, id, way, wait })] account: Name, id: Id, way: WayBack;
    41 => [Request::Business(business::Request::Reverse { account, key })] account: Name, key: String;
    42 => [Request::Business(business::Request::Accept { account, key, minimum })] account: Name, key: String, minimum: Total;
    43 => [Request::Business(business::Request::SetBudget(method, terms))] method: Method, terms: BudgetTerms;
    44 => [Request::Business(business::Request::RenewBudget(method))] method: Method;
    45 => [Request::Business(business::Request::RetireHub { hub, payouts, paid })]
        hub: Name, payouts: Option<LostPayouts>, paid: Vec<String>;
    46 => [Request::Business(business::Request::Hedge(hedge))] hedge: NewHedge;

    200 => [Request::PayUrl { order, pays_due, details: None, wait }] order: Order, pays_due: bool;
    201 => [Request::Changes { changes, follows, digest: Some(digest) }] changes: Vec<Change>, follows: Option<u64>, digest: EntryKey;
}

/// The number of a payment that has a [`Purpose`].
const WITH_PURPOSE: u8 = 173;

layout!(enum Purpose { 0 => Plain, 1 => Row, 2 => Lost, 3 => Batch });
layout!(enum Doubt { 0 => Reserve, 1 => WriteOff, 2 => Charge });
layout!(enum LostPayouts { 0 => Paid, 1 => Returned });
layout!(
    struct LostReceipt {
        id: Id,
        return_address: Option<Address>,
        invoice: Option<Id>,
    }
);
layout!(
    struct WayBack {
        to: Option<Address>,
        minimum: Option<Minimum>,
    }
);
layout!(
    struct NewHedge {
        key: String,
        side: HedgeSide,
        amount: Total,
        asset: Name,
        price: Price,
        against: Option<Name>,
        settled: bool,
        force: bool,
    }
);
layout!(
    struct Keep {
        token: bool,
        connector_token: bool,
        past: bool,
    }
);

impl Request {
    pub(crate) fn to_stored(&self) -> Option<Vec<u8>> {
        match self {
            Self::PayPrepared { order, wait } if order.purpose == Purpose::Plain => {
                Self::Pay { order: order.order().clone(), wait: *wait }.to_stored()
            }
            Self::PayPrepared { order, .. } => {
                Some(with_written(&(WITH_PURPOSE, (order.order().clone(), order.purpose)), <[u8]>::to_vec))
            }
            // What the URL has said will be old by the approval.
            Self::PayUrl { order, pays_due, details: Some(_), wait } => {
                Self::PayUrl { order: order.clone(), pays_due: *pays_due, details: None, wait: *wait }
                    .to_stored()
            }
            _ => self.can_be_stored().then(|| with_written(self, <[u8]>::to_vec)),
        }
    }

    pub(crate) fn from_stored(bytes: &[u8]) -> Self {
        match read_whole(bytes).expect("the journal holds what we wrote") {
            // Version 4 stored what a URL had said, in the order too. Its approver was shown that, so it goes stale.
            Self::PayOutside { order, details, wait } if order.to.to_string() != details.destination => {
                let pays_due = details.due().is_some_and(|due| order.exact() == Some(due));
                let minimum = if pays_due { Minimum::Slippage(DEFAULT_SLIPPAGE) } else { order.minimum };
                Self::PayUrl { order: Order { minimum, ..order }, pays_due, details: None, wait }
            }
            request => request,
        }
    }
}
