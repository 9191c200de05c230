//! The first frame in each direction, by which two ends that both dial settle on one connection.
//!
//! The dialler greets, and the listener greets back if it takes the connection. A process greets only when
//! it has given up every earlier connection to that key, so its latest greeting names the one to use. If two
//! greetings cross, the connection that the lower key dialled wins.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Greeting {
    /// Drawn when the process starts, so that a restart is never taken for a late greeting.
    run: u64,
    serial: u64,
}

impl Greeting {
    pub fn first() -> Self {
        Self { run: fastrand::u64(..), serial: 0 }
    }

    pub fn advance(&mut self) -> Vec<u8> {
        self.serial += 1;
        tallow_wire::encode(self)
    }

    pub fn precedes(self, other: Self) -> bool {
        self.run == other.run && self.serial < other.serial
    }
}
