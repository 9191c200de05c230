//! A hub's logic: accounts and holds.

mod protocol;
mod settings;

pub use protocol::*;
pub use settings::{MOST_ASSETS, Settings, SettingsError};
