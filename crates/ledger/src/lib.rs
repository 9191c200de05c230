//! A hub's logic: accounts, holds, and the movements of money between them. No I/O.
//!
//! A hub promises that only an owner or the operator moves an account's money, that only a hold's payee
//! captures or releases it, that an order takes effect once, and that all it says is on disk.

mod arrears;
mod assets;
mod attribution;
mod budgets;
mod deposits;
mod exits;
mod guests;
mod hub;
mod ledger;
mod marks;
pub mod office;
mod operators;
mod orders;
mod proof;
mod protocol;
mod roll_call;
mod sessions;
mod settings;
mod staff;
mod store;
#[cfg(test)]
mod tests;
mod wire;

pub use exits::Unconfirmed;
pub use hub::Hub;
pub use ledger::Ledger;
pub use orders::MAX_LIVE_HOLDS;
pub use protocol::*;
pub use sessions::LAZY_PUSH;
pub use settings::{MAX_ASSETS, Settings, SettingsError};
pub use store::rows::line_in;
pub use wire::Frame;
