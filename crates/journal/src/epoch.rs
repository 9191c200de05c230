//! The name of a run, which orders logs and keys their seals.

use serde::{Deserialize, Serialize};
use tallow_wire::MAX_INSTANCES;

/// One run of a process. A mirror that has promised an epoch refuses all earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u64,
    /// Tells apart two runs that chose the same number.
    pub entropy: u64,
}

/// Above the writer's number, in an epoch that has one. Those of earlier releases are random there.
const MARK: u64 = 0x7a11;

impl Epoch {
    /// The number of the instance goes in the entropy, so that every log and report names its writer.
    pub fn new(number: u64, instance: u8, random: u64) -> Self {
        Self { number, entropy: random << 19 | MARK << 3 | u64::from(instance & MAX_INSTANCES) }
    }

    pub fn random(self) -> u64 {
        self.entropy >> 19
    }

    /// The instance that ran under it, and so whose data folder a log counts on, if any. None before release 0873548.
    pub fn writer(self) -> Option<u8> {
        (u64::from((self.entropy >> 3) as u16) == MARK).then_some(self.entropy as u8 & MAX_INSTANCES)
    }
}
