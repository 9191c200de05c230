//! A node's logic: lanes, switch, funding, prices, routes and payments.
//!
//! [`Node`] has no socket, file, clock or randomness of its own, so the server and the simulator run the
//! same code. Start reading at [`books`], which holds the rules that bound a node's loss.

mod accounts;
mod address;
mod advice;
mod allowance;
mod announcer;
mod band;
mod bookmarks;
pub mod books;
pub mod business;
pub mod demand;
mod event;
mod failure;
mod folding;
pub mod frame;
pub mod funding;
mod gate;
mod history;
mod lazy_set;
mod likeness;
mod link;
mod node;
mod order;
mod origin;
mod payee;
mod payments;
pub mod prices;
mod recount;
mod refusal;
mod request;
pub mod routes;
mod settings;
mod slots;
mod snapshot;
pub mod statement;
mod store;
mod switch;
mod timers;
pub mod treasury;
mod upstream;
mod view;

pub use address::{Address, AddressError, PAYMENT_MARK, PREFIX as MESH_PREFIX};
pub use band::{Band, Move, MoveAction};
pub use event::Event;
pub use failure::{Failure, LoggedAttempt, RouteHop};
pub use folding::fold;
pub use history::PaymentOutcome;
pub use history::{
    Activity, Credit, News, Payment, PaymentState, Payout, PayoutState, Receipt, Returned, own_account,
};
pub use likeness::Sums;
pub use node::{Engine, Node};
pub use payee::{Bill, Payee};
pub use payments::{Invitations, MOST_SUPERSEDED, PreparedOrder, Preparer, StreamDetails, key_of_try};
pub use request::{
    Doubt, Edition, LONGEST_KEY, LONGEST_MEMO, LostReceipt, Minimum, Mode, Order, Output, Paid,
    PendingCursor, Proviso, Purpose, Quote, QuoteTerms, QuotedHop, Refusal, Reply, Request, Ruling, Ticket,
    WaitingPayment,
};
pub use settings::{
    Account, Change, Difference, Gateway, HIDDEN, Interledger, Limits, OpenAccounts, Peer, Proposal, Seed,
    Settings, Webhook, name_entries,
};
pub use store::stays_on_disk;
pub use store::{HistoryRow, Numbering, TradePage};
pub use switch::{CopyLimit, EXTRA_TIME, LONGEST_EXPIRY, LONGEST_SWAP_EXPIRY, MARGIN, MAX_POSTS};
pub use view::{
    AccountView, BalanceView, CodeCounts, CreditView, HubAccountView, LaneView, OwnFlight, PayoutView,
    PayoutWait, PeerView, Status, Traffic,
};
