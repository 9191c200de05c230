//! Node, hub and mirror processes, with the API and the console.

pub mod config;
mod handle;

pub use handle::{Handle, Inbox, MOST_QUEUED, Pending, Unavailable};
