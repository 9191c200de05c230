//! How a journal is doing, for its operator.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::PublicKey;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalStatus {
    /// What a process that is not ready waits for.
    pub waiting_for: Option<String>,
    pub epoch: u64,
    /// Since the process started.
    pub commits: u64,
    pub lag: Duration,
    /// Commits have stopped, so the process refuses new work.
    pub stalled: bool,
    pub mirrors: Vec<MirrorStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorStatus {
    pub key: PublicKey,
    pub connected: bool,
    /// It takes writes, has no known damage, and lacks nothing that is over a few seconds old.
    pub caught_up: bool,
    /// Why it takes no writes from this journal, if it has said so.
    pub refusal: Option<String>,
}
