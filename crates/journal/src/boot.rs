//! The clock that outlives a process: it never steps, and runs until its machine boots again.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::Time;

use crate::MachineId;

/// Where this run's [`Time`] lies on it.
#[derive(Clone, Copy, Debug)]
pub struct Boot {
    pub machine: MachineId,
    pub started: Duration,
}

/// A time that later runs can read. Its layout is a stored format.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BootTime(MachineId, Time);

impl Boot {
    pub fn write(self, time: Time) -> BootTime {
        BootTime(self.machine, time + self.started)
    }

    /// None after a reboot, or on another machine. A time before this run's start gives that start.
    pub fn read(self, BootTime(machine, time): BootTime) -> Option<Time> {
        (machine == self.machine).then(|| time - self.started)
    }
}
