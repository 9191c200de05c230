//! What an operator needs to serve paying customers: a balance sheet, fees, invoices, and control over each account.

/// For a type that is text in JSON.
macro_rules! serde_as_text {
    ($type:ty) => {
        impl TryFrom<String> for $type {
            type Error = &'static str;
            fn try_from(text: String) -> Result<Self, Self::Error> {
                text.parse()
            }
        }

        impl From<$type> for String {
            fn from(value: $type) -> Self {
                value.to_string()
            }
        }

        impl utoipa::PartialSchema for $type {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                String::schema()
            }
        }

        impl utoipa::ToSchema for $type {}
    };
}

mod fee;
mod id;
mod income;
mod invoice;
mod payee;
mod payer;
mod policy;
mod profit;
mod remit;
mod review;
mod sheet;
mod sight;
mod staff;
mod status;
mod underwriting;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Name, Total};
use tallow_wire::{PublicKey, WallTime};
use utoipa::ToSchema;

pub use self::fee::{FeeSchedule, QuoteId, Tariff};
pub use self::id::Id;
pub(crate) use self::id::key_of_line;
pub use self::income::{Earnings, Income, IncomeStatement};
pub(crate) use self::income::{Standing, Totals};
pub(crate) use self::invoice::Unpayable;
pub use self::invoice::{Incoming, Invoice, InvoiceState, Opener};
pub use self::payee::{Check, CheckResult, Finding, OpenCheck, PayeeDetails};
pub(crate) use self::payee::{check_name, compare as compare_names};
pub use self::payer::Payer;
pub use self::policy::AccountPolicy;
pub(crate) use self::policy::Policy;
pub use self::profit::Profit;
pub use self::remit::Remit;
pub use self::review::{HubDeposit, Review, ReviewCursor, ReviewState};
pub(crate) use self::sheet::Auditor;
pub use self::sheet::BalanceSheet;
pub use self::sight::{HIDDEN, Personal, Sight};
pub use self::staff::{Action, ApiTokens, Role, Tokens};
pub use self::status::{Disbursement, PaymentStatus, RemittanceState, SignedStatus};
pub use self::underwriting::{Budget, BudgetTerms, FirmOrder, FirmQuote, Fixed, USUAL_COVER, USUAL_MARGIN};
use crate::prices::NewHedge;
use crate::types::address::Address;
use crate::types::order::{Minimum, Mode};

/// What has become of the payouts that a lost hub never answered. The node cannot know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LostPayouts {
    /// The payees have the money, from the hub or from the operator.
    Paid,
    /// They go back to the customers' balances.
    Returned,
}

#[derive(Clone, Debug)]
pub enum Request {
    /// Answers [`crate::Reply::Books`].
    Books,
    /// Answers [`crate::Reply::Income`].
    Income {
        since: WallTime,
        until: WallTime,
    },
    /// Answers [`crate::Reply::Profit`]. The unit defaults to the maker's.
    Profit {
        since: WallTime,
        until: WallTime,
        unit: Option<Name>,
    },
    /// Has the history list every swap so far. Answers [`crate::Reply::LastTrade`].
    ListTrades,
    /// Once for each key. Answers [`crate::Reply::Hedge`].
    Hedge(NewHedge),
    /// Answers [`crate::Reply::Treasury`].
    Treasury,
    /// Moves some of the operator's equity to the hub account `to`, or out of the hub, once for each key. Answers
    /// [`crate::Reply::Payout`].
    WithdrawCapital {
        key: String,
        method: Method,
        amount: Total,
        to: Option<PublicKey>,
        memo: Option<Name>,
    },
    /// Stops using a hub that is lost for good, whatever it keeps.
    RetireHub {
        hub: Name,
        payouts: Option<LostPayouts>,
        /// Those that were paid whatever `payouts` says, each as `ACCOUNT/KEY`.
        paid: Vec<String>,
    },
    /// What a statement up to now ends with. Answers [`crate::Reply::Balance`].
    BookedBalance {
        account: Name,
        method: Method,
    },
    /// Nothing leaves a frozen account.
    Freeze {
        account: Name,
        frozen: bool,
    },
    /// What arrives later is held for review. What is held stays so when screening ends.
    Screen {
        account: Name,
        screened: bool,
    },
    /// A page of those that are held or returning, oldest first. Answers [`crate::Reply::Reviews`].
    Reviews {
        after: Option<ReviewCursor>,
        limit: usize,
    },
    /// This and the next answer [`crate::Reply::Review`].
    Review {
        account: Name,
        id: Id,
    },
    Release {
        account: Name,
        id: Id,
        /// It is refused if the review holds another amount, as is a return.
        amount: Option<Total>,
    },
    /// A deposit's answer is [`crate::Reply::Review`]. Anything else is answered as [`crate::Request::Pay`] is.
    Return {
        account: Name,
        id: Id,
        amount: Option<Total>,
        way: WayBack,
        wait: Duration,
    },
    /// Takes back the whole of the operator's credit that has this key, once. Answers [`crate::Reply::Credit`].
    Reverse {
        account: Name,
        key: String,
    },
    /// A [`crate::Request::Quote`] with this account's fee.
    Quote {
        account: Name,
        from: Method,
        to: Address,
        amount: Total,
        mode: Mode,
    },
    /// The same, for exactly what is to arrive.
    QuoteExact {
        account: Name,
        from: Method,
        to: Address,
        deliver: Total,
        mode: Mode,
    },
    /// Answers [`crate::Reply::FirmQuote`]. While the quote is open, its key gives it again.
    QuoteFirm(Box<FirmOrder>),
    FirmQuote {
        account: Name,
        key: String,
    },
    WithdrawQuote {
        account: Name,
        key: String,
    },
    /// This and the next two answer [`crate::Reply::Budgets`].
    Budgets,
    SetBudget(Method, BudgetTerms),
    RenewBudget(Method),
    /// A page of the payments whose money has yet to come back. Answers [`crate::Reply::Awaited`].
    Awaited {
        after: Option<Id>,
        limit: usize,
    },
    /// Lowers what a payment's return must bring. Answers [`crate::Reply::Payment`].
    Accept {
        account: Name,
        key: String,
        minimum: Total,
    },
    /// For the account's later payments.
    SetFee {
        account: Name,
        fee: Option<FeeSchedule>,
    },
    /// Once for each key. Answers [`crate::Reply::Invoice`].
    OpenInvoice {
        account: Name,
        key: String,
        method: Method,
        amount: Total,
        reference: String,
        expires_in_s: u32,
    },
    Invoice {
        account: Name,
        id: Id,
    },
    /// Answers [`crate::Reply::Invoice`].
    Incoming(Incoming),
    /// Answers [`crate::Reply::Invoice`].
    VoidInvoice {
        account: Name,
        id: Id,
    },
    Receipt {
        account: Name,
        id: Id,
    },
    /// Opens an account, or changes its terms. Answers [`Reply::Terms`](crate::Reply::Terms).
    SetAccount {
        account: Name,
        terms: crate::Account,
        keep: Keep,
    },
    /// The same, for its token alone.
    ReplaceToken {
        account: Name,
        token: tallow_wire::TokenHash,
    },
    /// Adds an [`Action`] to the history, in place of any that has this `id`.
    Record {
        id: [u8; 16],
        by: Option<Name>,
        request: String,
        body: String,
        error: Option<u16>,
    },
    /// Answers [`crate::Reply::Fingerprint`] with the first that was offered for the file which is paid under `key`.
    Fingerprint {
        account: Name,
        key: String,
        offered: Option<Id>,
    },
    /// Stops a payment of which nothing has arrived, and answers as [`crate::Request::Pay`] does.
    Cancel {
        account: Name,
        key: String,
        /// The operator will bear the cost of its return, as if it had failed.
        keeps_cover: bool,
        wait: Duration,
    },
    /// Pays a receipt back, and answers as [`crate::Request::Pay`] does.
    Refund {
        account: Name,
        id: Id,
        way: WayBack,
        wait: Duration,
    },
}

/// How a refund or a return goes, if this request begins a try.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WayBack {
    /// In place of the return address.
    pub to: Option<Address>,
    /// For what this try sends. Without it, the default slippage.
    pub minimum: Option<Minimum>,
}

/// What an account has already, and keeps whatever its new terms say.
#[derive(Clone, Copy, Debug, Default)]
pub struct Keep {
    pub token: bool,
    pub connector_token: bool,
    /// The balances and history of a closed account of that name, which is refused otherwise.
    pub past: bool,
}

impl Request {
    /// Whose request it is, unless it is the operator's.
    pub fn customer(&self) -> Option<Name> {
        match *self {
            Self::Quote { account, .. }
            | Self::QuoteExact { account, .. }
            | Self::FirmQuote { account, .. }
            | Self::WithdrawQuote { account, .. }
            | Self::Accept { account, .. }
            | Self::BookedBalance { account, .. }
            | Self::OpenInvoice { account, .. }
            | Self::Invoice { account, .. }
            | Self::Receipt { account, .. }
            | Self::Review { account, .. }
            | Self::VoidInvoice { account, .. }
            | Self::Fingerprint { account, .. }
            | Self::Cancel { account, .. }
            | Self::Refund { account, .. } => Some(account),
            Self::QuoteFirm(ref order) => Some(order.account),
            _ => None,
        }
    }

    pub fn only_reads(&self) -> bool {
        matches!(
            self,
            Self::Books
                | Self::Reviews { .. }
                | Self::Review { .. }
                | Self::Income { .. }
                | Self::Profit { .. }
                | Self::ListTrades
                | Self::Treasury
                | Self::BookedBalance { .. }
                | Self::Incoming(Incoming::Read { .. })
                | Self::Quote { .. }
                | Self::QuoteExact { .. }
                | Self::FirmQuote { .. }
                | Self::Budgets
                | Self::Awaited { .. }
                | Self::Invoice { .. }
                | Self::Receipt { .. }
                | Self::Fingerprint { offered: None, .. }
        )
    }
}
