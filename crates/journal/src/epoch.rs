//! The name of a run, which orders logs and keys their seals.

use serde::{Deserialize, Serialize};

/// One run of a process. A mirror that has promised an epoch refuses all earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u64,
    /// Tells apart two runs that chose the same number.
    pub entropy: u64,
}
