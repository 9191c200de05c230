//! Backups and restores on real stores, files and clocks. [`tallow_journal::backup`] has their logic.

mod folder;
mod keeping;
mod library;
mod reliance;
mod restore;
mod s3;
mod store;

pub(crate) use keeping::Keeping;
pub use library::Library;
pub use reliance::Reliance;
pub(crate) use restore::Acceptance;
pub use restore::{Restore, Restored};
pub use store::Store;
