//! A hub's logic: accounts, holds, and the movements of money between them. No I/O.
//!
//! A hub promises that only an owner or the operator moves an account's money, that only a hold's payee
//! captures or releases it, that an order takes effect once, and that all it says is on disk.

mod history;
mod hub;
mod ledger;
mod orders;
mod protocol;
mod record;
mod sessions;
mod settings;
#[cfg(test)]
mod tests;

pub use hub::Hub;
pub use ledger::{Ledger, MOST_HOLDS_FUNDED};
pub use protocol::*;
pub use sessions::LAZY_PUSH;
pub use settings::{MOST_ASSETS, Settings, SettingsError};
