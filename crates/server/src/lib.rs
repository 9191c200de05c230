//! Node, hub and mirror processes, with the API and the console.

pub mod api;
pub mod backup;
mod clock;
pub mod config;
mod directory;
mod events;
mod feed;
mod fetch;
mod handle;
mod hub_client;
mod inline;
mod interledger;
mod logs;
mod memory;
mod runtime;
pub mod signed;
pub mod statements;
pub mod storage;
pub mod web;

pub use clock::wall_time;
pub(crate) use handle::{Handle, Labelled, Unavailable};
pub use hub_client::{HubClient, HubError};
pub use logs::{end_logs, queued_stderr, start_logs};
pub use runtime::{
    Direct, Harness, Permit, cpu_columns, defer_reloads, raise_open_file_limit, run_hub, run_mirror, run_node,
};
pub(crate) use runtime::{NodeAccess, NodeHandle, Round, Signs};
pub use tallow_journal::{is_fenced, is_twin};
