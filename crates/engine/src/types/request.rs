//! What customers and the operator ask of a node, and what it tells them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_ilp::{Fulfill, Prepare, Reject, address};
use tallow_journal::EntryKey;
use tallow_money::{Amount, Method, Name, Ppm, Signed, Total};
use tallow_oversight::Caller;
use tallow_wire::{NodeId, PublicKey, TokenHash, WallTime};
use utoipa::ToSchema;

use super::seen::Seen;
use crate::books::UnpaidPacket;
use crate::business::{self, BalanceSheet, Invoice, QuoteId, Tariff, Tokens};
use crate::frame::BundleId;
use crate::payments::send::prepared::{PreparedOrder, Preparer};
use crate::prices::{Adjustment, Hedge, PricesView, Reading};
use crate::routes::NodePage;
use crate::settings::{Account, Change, Difference, Gateway, OpenAccounts, Proposal, Settings, Webhook};
use crate::treasury::TreasuryView;
use crate::types::address::Address;
use crate::types::event::Event;
use crate::types::history::{Payment, Receipt};
use crate::types::order::DEFAULT_SLIPPAGE;
pub use crate::types::order::{Minimum, Mode, Order, Purpose};
use crate::types::payee::{Payee, StreamDetails};
pub use crate::types::refusal::{LONGEST_KEY, LONGEST_MEMO, Refusal};
pub(crate) use crate::types::refusal::{check_key, check_new_key};
use crate::types::view::{AccountView, CreditView, PayoutView, PeerView, Status};

/// Each packet costs the node work, and costs the customer nothing.
const MAX_PACKETS_ORDERED: u64 = 100_000;

pub const MAX_TIMEOUT_S: u32 = 3600;

/// Chosen by the caller. Each request gets exactly one [`Output::Reply`] with its ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

impl Ticket {
    /// For a request that has just been approved. Its caller has long had an answer, and gets no other.
    pub(crate) const APPROVED: Self = Self(u64::MAX);
}

/// What becomes of the amount that an abandoned payment's receiver may have taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// It stays reserved until the receiver says.
    #[default]
    Reserve,
    /// The account gets it back, at the operator's cost.
    WriteOff,
    /// The account pays it: the operator has learnt in some other way that it arrived.
    Charge,
}

/// The operator's word on a payment that books which a restore has lost may have made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ruling {
    Send,
    Charge(Paid),
}

/// The figures of a lost payment, as far as the operator gives them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paid {
    /// With the fee.
    pub sent: Option<Total>,
    pub delivered: Option<Total>,
}

/// A place in the list of pending payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PendingCursor(pub(crate) Name, pub(crate) WallTime, pub(crate) EntryKey);

/// What must still be true in the round that carries a request out.
#[derive(Clone, Debug)]
pub enum Proviso {
    /// The account has this token.
    Token(Name, TokenHash),
    /// No other edition of the account's file has begun. A repeat is answered regardless.
    Edition(Name, Edition),
    /// The API drew the token that the request sets, and the same request does not wait with another.
    DrawnToken,
    /// What the request changes is still as its caller saw it.
    Seen(Box<Seen>),
    /// The remittance that it returns was taken by its caller, if by anybody, unless it `overrides` that.
    Taker {
        /// The key of its caller's take.
        key: Option<String>,
        overrides: bool,
    },
}

/// One content of a file of payments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Edition {
    /// The file's key.
    pub file: String,
    pub number: u64,
}

/// A payment that waits for its approval, or after that for its turn. It has reserved nothing yet.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct WaitingPayment {
    pub approval: Name,
    pub at: WallTime,
    pub order: Order,
}

/// What the account's own records say of a receipt that a restore has lost.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LostReceipt {
    pub id: business::Id,
    /// Where a refund goes.
    pub return_address: Option<Address>,
    /// The invoice that it paid.
    pub invoice: Option<business::Id>,
}

#[derive(Clone, Debug)]
pub enum Request {
    /// For an account that pays no fee. Answers [`Reply::Quote`].
    Quote {
        from: Method,
        to: Address,
        amount: Total,
        mode: Mode,
    },
    /// Answers [`Reply::Payment`] when the payment ends, or after `wait` with the payment still pending.
    Pay {
        order: Order,
        wait: Duration,
    },
    /// The same, with some of its work done by a [`Preparer`].
    PayPrepared {
        order: Box<PreparedOrder>,
        wait: Duration,
    },
    /// The same for a [`Payee::Outside`]. A repeat needs no details, and can be a [`Request::Pay`].
    PayOutside {
        order: Order,
        details: Box<StreamDetails>,
        wait: Duration,
    },
    /// The same for a URL. Without `details`, a new payment that could go now answers [`Reply::Unresolved`].
    PayUrl {
        /// As its caller gave it.
        order: Order,
        /// Its caller gave no minimum, so a bill gets what it lacks.
        pays_due: bool,
        details: Option<Box<StreamDetails>>,
        wait: Duration,
    },
    /// Approves a [`Request::PayUrl`] whose approval has answered [`Reply::Unresolved`]. Only within [`Request::By`].
    ApproveResolved(tallow_oversight::Request, Box<StreamDetails>),
    /// Bars or allows one relay, and leaves the others as they are by then.
    SetRelay {
        node: tallow_wire::NodeId,
        may_relay: bool,
    },
    /// Checks the payee of the payment that waits as this approval. Answers [`Reply::Check`], or [`Reply::Done`] for any
    /// other request.
    CheckWaiting(Name),
    /// A page of them, which may be empty though more follow. Answers [`Reply::WaitingPayments`].
    WaitingPayments {
        account: Name,
        after: Option<Name>,
        limit: usize,
    },
    /// Begins a new edition of a file, unless the latest has these `rows`. Answers [`Reply::Edition`] with the latest.
    Edition {
        account: Name,
        file: String,
        rows: Option<business::Id>,
    },
    /// Answers [`Reply::Payment`] at once.
    Payment {
        account: Name,
        key: String,
    },
    /// Where a slow payment's time has gone. Answers [`Reply::Phases`].
    Phases {
        account: Name,
        key: String,
    },
    /// A page of the payments that are pending or in doubt, by account and then oldest first. Answers [`Reply::Pending`].
    Pending {
        account: Option<Name>,
        after: Option<PendingCursor>,
        limit: usize,
    },
    /// The operator stops a payment whose receiver will not say what arrived. Answers [`Reply::Payment`].
    Abandon {
        account: Name,
        key: String,
        doubt: Doubt,
    },
    /// The operator adds to a customer's balance, once for each key. Answers [`Reply::Credit`].
    Credit {
        account: Name,
        key: String,
        method: Method,
        amount: Total,
    },
    /// The same, in the place of a receipt that a restore has lost.
    CreditLost {
        account: Name,
        key: String,
        method: Method,
        amount: Total,
        lost: Box<LostReceipt>,
    },
    /// Moves a balance to the hub account `to`, or out of the hub, once for each key. Answers
    /// [`Reply::Payout`] as soon as the payout is durable, with its state; asking again gives the state then.
    Payout {
        account: Name,
        key: String,
        method: Method,
        amount: Total,
        to: Option<PublicKey>,
        memo: Option<Name>,
    },

    /// An account's own ILP client sends a packet. Answers [`Reply::Packet`].
    Send {
        account: Name,
        prepare: Prepare,
    },
    /// The client's answer to an [`Output::Deliver`]. With no client connected, answer T01. Refused if it is late.
    Answer {
        id: BundleId,
        answer: Result<Fulfill, Reject>,
    },
    /// The client may have acted on an [`Output::Deliver`], and no answer can come. The sender is told `reject`.
    BrokenAnswer {
        id: BundleId,
        reject: Reject,
    },
    /// A Fulfill that answers no open delivery, and may answer one from before a restart. Refused if it cannot.
    LateFulfill {
        account: Name,
        fulfill: Fulfill,
    },
    /// A page of them. Answers [`Reply::UnpaidPackets`].
    UnpaidPackets {
        after: Option<business::Id>,
        limit: usize,
    },
    /// Takes one off that list, and credits its account if it `pays`.
    SettlePacket {
        id: business::Id,
        pays: bool,
    },

    Business(business::Request),
    Remit(Name, business::Remit),
    /// A payment, credit, payout or invoice whose method is only the default. A repeat has that of its first use.
    Defaulted(Box<Request>),
    /// Whatever comes with an operator's token. It is held to that token's roles, and to the policy.
    By(Caller, Box<Request>),
    /// It goes inside [`Request::By`], and outside [`Request::Defaulted`].
    Provided(Proviso, Box<Request>),
    /// Only within [`Request::By`]. Answers [`Reply::Oversight`].
    Oversight(tallow_oversight::Request),
    /// For an order that is signed with the node's key, as is the next.
    ResetPolicy,
    /// Raises the event that names such an order.
    NoteKeyUse(&'static str),
    /// Reads one stretch of the history for remittances that were sent `before`, and that their receivers have yet to
    /// decide on. It is refused if there is one, and otherwise answers [`Reply::Place`].
    CheckDecided {
        before: tallow_wire::WallTime,
        place: u64,
    },
    /// A page of the payments that may repeat what a restore has lost. Answers [`Reply::Pending`].
    Undecided {
        after: Option<PendingCursor>,
    },
    /// Charges or sends one of those, or charges one that a restore has left in doubt. Answers [`Reply::Payment`].
    Decide {
        id: business::Id,
        ruling: Ruling,
    },
    /// No outside payment or retry that a restore has lost is still to be repeated. Answers [`Reply::Done`].
    AllRepeated,

    Change(Change),
    /// Opens an account even if a closed one has the name, which [`Request::Change`] refuses.
    Reopen(Name, Account),
    /// Answers [`Reply::Difference`].
    Apply(Box<Proposal>),
    /// What a file changes, as it waits for approval. All are made, or none.
    Changes {
        changes: Vec<Change>,
        /// If the file has no version: the one that it was compared with.
        follows: Option<u64>,
        /// As in [`Proposal`].
        digest: Option<EntryKey>,
    },
    /// The settings without the routes that connectors have announced, and their version. Answers [`Reply::Export`].
    Export,
    /// Replaces or removes the admin token, the read token or both.
    ResetTokens(Vec<(business::Role, Option<String>)>),
    /// Further addresses of hubs, which a start that waits for one dials too. It changes no setting.
    SeekHubs(BTreeMap<Name, String>),
    Freeze {
        peer: Name,
        frozen: bool,
    },
    /// Charges an account for its lost packets, or writes them off.
    SettleLost {
        key: String,
        account: Name,
        method: Method,
        amount: Total,
        charges: bool,
    },
    /// At most the lane's known loss.
    WriteOff {
        /// With one, a repeat writes off nothing more.
        key: Option<String>,
        peer: Name,
        method: Method,
        amount: Total,
    },
    /// After a restore: raises what the lane has earned to the total that the peer counts as owed.
    Claim {
        key: String,
        peer: Name,
        method: Method,
        owed: Total,
    },
    Feed(Reading),
    Adjust(Adjustment),
    /// Refuses new work from now on, and answers when nothing is in flight.
    Drain,
    /// Sets or removes bookmarks, all at once. They mean nothing to the node, which keeps them for its standbys.
    Mark(Vec<(String, Option<String>)>),
    /// Those whose names begin so. Answers [`Reply::Bookmarks`].
    Bookmarks(String),

    Status,
    /// The status. It also pings the peers and hubs that are quiet, so that the next one names any that hang.
    Probe,
    Peers,
    /// A page of the nodes in the route table, by id. Answers [`Reply::Nodes`].
    Nodes {
        after: Option<NodeId>,
    },
    Prices,
    /// The same. It also asks the nearest makers for their snapshots, which the next one shows.
    FetchPrices,
    Account(Name),
    /// A page of accounts, by name.
    Accounts {
        after: Option<Name>,
    },
    Settings,
    /// The routes to other networks, without the rest of the settings.
    Routes,
    /// One that a connector has announced.
    LearnRoute(String, Gateway),
}

#[derive(Clone, Debug)]
pub enum Reply {
    Done,
    /// Where the history goes on, if it does.
    Place(Option<u64>),
    Quote(Quote),
    Payment(Box<Payment>),
    Phases(Box<super::phases::Phases>),
    /// With the cursor of the next page, if there is one.
    Pending(Vec<Payment>, Option<PendingCursor>),
    WaitingPayments((Vec<WaitingPayment>, Option<Name>)),
    /// Nothing has changed. Ask again with what this order's URL says.
    Unresolved(Box<Order>),
    /// Zero if there has been none.
    Edition(u64),
    FirmQuote(Box<business::FirmQuote>),
    CheckedQuote(Box<business::FirmQuote>, business::Check),
    Budgets(Vec<business::Budget>),
    /// With the cursor of the next page, if there may be one.
    Awaited(Vec<Payment>, Option<business::Id>),
    Credit(CreditView),
    Books(Vec<BalanceSheet>),
    Income(business::IncomeStatement),
    Profit(Box<business::Profit>),
    /// Its number, or zero.
    LastTrade(u64),
    Hedge(Box<Hedge>),
    Treasury(Box<TreasuryView>),
    Balance(Signed),
    Fingerprint(Option<business::Id>),
    Invoice(Box<Invoice>),
    Receipt(Box<Receipt>),
    Review(Box<business::Review>),
    Reviews(Vec<business::Review>),
    Check(business::Check),
    OpenChecks(Vec<business::OpenCheck>),
    Payout(Box<PayoutView>),
    Packet(Result<Fulfill, Reject>),
    UnpaidPackets(Vec<UnpaidPacket>),
    Status(Box<Status>),
    Peers(Vec<PeerView>),
    Nodes(NodePage),
    Prices(Box<PricesView>),
    Account(Box<AccountView>),
    Accounts(Vec<AccountView>),
    Settings(Box<Settings>),
    Terms(Box<Account>),
    Routes(BTreeMap<String, Gateway>),
    Bookmarks(BTreeMap<String, String>),
    Difference(Box<Difference>),
    Oversight(tallow_oversight::Reply),
    /// With the accounts' policies, which the caller puts into the file at its leisure.
    Export(Box<Settings>, u64, crate::accounts::policies::Policies),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Quote {
    pub from: Method,
    pub amount: Total,
    pub to: Address,
    pub delivered: Total,
    /// Why the payment must state its `minimum`, if one on the default slippage would fail.
    pub needs_minimum: Option<String>,
    pub route: Vec<QuotedHop>,
    #[serde(flatten)]
    pub terms: Box<QuoteTerms>,
}

/// What a quote promises to a payment that names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QuoteTerms {
    /// A payment that names it pays this fee, and gets at least this minimum.
    pub id: QuoteId,
    pub expires_at: WallTime,
    /// The part of `amount` that this node's operator takes, and the terms that it follows from.
    pub fee: Total,
    pub tariff: Tariff,
    /// What arrives for each unit that is left after `fee`, rounded down. Relays' fees and makers' spreads are in it.
    pub rate: Total,
    pub minimum: Total,
    /// The `amount` to give the payment. For an exact amount it leaves room for the price to move.
    pub maximum: Total,
    /// What the receiver says of the payee, if the request named one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check: Option<business::Check>,
    /// Only in the mode atomic: whether the operator would now bear the cost of a return. Otherwise the account does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub covered: Option<bool>,
}

/// What reaches one node on the route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QuotedHop {
    pub node: NodeId,
    pub method: Method,
    pub amount: Total,
}

/// Nothing comes out before the records that it depends on are durable.
#[derive(Clone, Debug)]
pub enum Output {
    Reply(Ticket, Result<Reply, Refusal>),
    /// A packet for an account's own ILP client.
    Deliver {
        id: BundleId,
        account: Name,
        prepare: Prepare,
    },
    /// Every account at start, so that tokens can be checked elsewhere.
    Accounts(OpenAccounts),
    /// An account that has changed since.
    Account(Name, Option<Arc<Account>>),
    /// All of the operator's tokens, at start and when one changes. Before the start, as the log shows them.
    Tokens(Tokens),
    /// All of them, at start and when one changes.
    Webhooks(BTreeMap<Name, Webhook>),
    /// At start.
    Preparer(Preparer),
    /// It depends on no record.
    Event(Event),
}

impl Request {
    /// For a caller that named no method. A prepared order says so itself, which spares the logic a cold box.
    pub fn defaulted(mut self) -> Self {
        let Self::PayPrepared { order, .. } = &mut self else { return Self::Defaulted(self.into()) };
        order.is_defaulted = true;
        self
    }

    /// A prepared order keeps its token itself too.
    pub fn provided(mut self, proviso: Proviso) -> Self {
        let (Self::PayPrepared { order, .. }, Proviso::Token(_, token)) = (&mut self, &proviso) else {
            return Self::Provided(proviso, self.into());
        };
        order.token = Some(*token);
        self
    }

    /// For a payment to a Tallow address.
    pub fn with_purpose(self, purpose: Purpose) -> Self {
        match self {
            Self::Pay { order, wait } if purpose != Purpose::Plain => {
                Self::PayPrepared { order: Box::new(order.into()), wait }.with_purpose(purpose)
            }
            Self::PayPrepared { mut order, wait } => {
                order.purpose = purpose;
                Self::PayPrepared { order, wait }
            }
            other => other,
        }
    }

    /// For a payment that has a purpose.
    pub fn in_file(mut self, file: Option<crate::business::Id>) -> Self {
        if let Self::PayPrepared { order, .. } = &mut self {
            order.file = file;
        }
        self
    }

    /// Whoever asks, and on whatever proviso.
    pub fn inner(&self) -> &Self {
        if let Self::By(_, request) | Self::Provided(_, request) = self { request.inner() } else { self }
    }

    /// If it is a payment.
    pub(crate) fn order(&self) -> Option<&Order> {
        match self {
            Self::Pay { order, .. } | Self::PayOutside { order, .. } | Self::PayUrl { order, .. } => {
                Some(order)
            }
            Self::PayPrepared { order, .. } => Some(order.order()),
            Self::Defaulted(request) => request.order(),
            _ => None,
        }
    }
}

impl From<business::Request> for Request {
    fn from(request: business::Request) -> Self {
        Self::Business(request)
    }
}

impl Order {
    /// A whole payment that accepts 1% under its quote, and is tried for 30 s.
    pub fn new(
        account: Name,
        key: impl Into<String>,
        from: Method,
        to: impl Into<Payee>,
        amount: impl Into<Total>,
    ) -> Self {
        Self {
            account,
            key: key.into(),
            from,
            to: to.into(),
            amount: amount.into(),
            minimum: Minimum::Slippage(DEFAULT_SLIPPAGE),
            mode: Mode::Whole,
            packet: None,
            memo: String::new(),
            timeout_s: 30,
            quote: None,
            invoice: None,
            refundable: false,
            payer: None,
            payee: None,
        }
    }

    /// What must arrive, if it is exact.
    pub fn exact(&self) -> Option<Total> {
        if let Minimum::Exact(amount) = self.minimum { Some(amount) } else { None }
    }

    pub fn check(&self) -> Result<(), Refusal> {
        check_key(&self.key)?;
        self.payer.iter().try_for_each(|payer| payer.check()).map_err(Refusal::Invalid)?;
        self.payee.iter().try_for_each(|payee| payee.check()).map_err(Refusal::Invalid)?;
        let cause = if self.amount == Total::ZERO || self.packet == Some(Amount::ZERO) {
            "the amount and the packet size must be above zero".into()
        } else if self
            .packet
            .is_some_and(|packet| self.amount.0.div_ceil(packet.0.into()) > MAX_PACKETS_ORDERED.into())
        {
            format!("the packet size would make more than {MAX_PACKETS_ORDERED} packets")
        } else if matches!(self.minimum, Minimum::Slippage(slippage) if slippage > Ppm::WHOLE) {
            "the slippage is over 1,000,000 ppm".into()
        } else if matches!(&self.to, Payee::Outside(name) if name.len() > address::MAX_LENGTH) {
            format!("the receiver's name is over {} bytes", address::MAX_LENGTH)
        } else if self.minimum == Minimum::Exact(Total::ZERO) {
            "the amount to deliver must be above zero".into()
        } else if self.quote.as_ref().is_some_and(|quote| quote.is_firm()) && !self.mode.is_all_or_nothing() {
            "a firm quote is paid in the mode atomic: leave the mode out".into()
        } else if self.exact().is_some() && self.mode == Mode::Streamed && self.to.address().is_some() {
            "a streamed payment cannot deliver an exact amount: use the mode auto".into()
        } else if self.invoice.is_some() && !self.mode.is_all_or_nothing() && self.to.address().is_some() {
            "an invoice is paid whole, or in the mode atomic".into()
        } else if self.invoice.is_some() && self.to.address().is_none() {
            "an invoice outside Tallow is paid by its URL, and not by an id".into()
        } else if self.invoice.is_some() && self.exact().is_none() {
            "a payment for an invoice must say how much to deliver".into()
        } else if self.to.address().is_none() && self.payer.is_some() {
            "a receiver outside Tallow takes no details of the payer".into()
        } else if self.to.address().is_none() && self.payee.is_some() {
            "a receiver outside Tallow takes no details of the payee".into()
        } else if self.payee.is_some() && matches!(self.mode, Mode::Auto | Mode::Streamed) {
            "a payment that names a payee must not stop partway: use the mode atomic".into()
        } else if self.to.address().is_none() && self.refundable {
            "a receiver outside Tallow takes no return address".into()
        } else if self.to.address().is_none() && self.mode.is_all_or_nothing() {
            "a receiver outside Tallow cannot take a payment whole: use the mode auto".into()
        } else if !self.memo.is_empty() && matches!(&self.to, Payee::Outside(name) if address::is_valid(name))
        {
            "outside Tallow, only a wallet address takes a memo".into()
        } else if self.memo.len() > LONGEST_MEMO {
            format!("the memo is over {LONGEST_MEMO} bytes")
        } else if !(1..=MAX_TIMEOUT_S).contains(&self.timeout_s) {
            format!("the timeout must be 1 to {MAX_TIMEOUT_S} seconds")
        } else {
            return Ok(());
        };
        Err(Refusal::Invalid(cause))
    }
}
