//! The programs that run one node or hub: its primary and its standbys.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Plan, Process};
use crate::scenario::Standbys;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Instance {
    pub process: Process,
    /// The first starts as the primary. A process without standbys has no other.
    pub number: u8,
}

impl From<Process> for Instance {
    fn from(process: Process) -> Self {
        Self { process, number: 1 }
    }
}

impl fmt::Display for Instance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.number {
            1 => write!(f, "{}", self.process),
            number => write!(f, "{}-{number}", self.process),
        }
    }
}

impl Plan {
    pub fn has_standby(&self, process: Process) -> bool {
        let network = &self.scenario.network;
        let standbys = network.standbys.unwrap_or_default();
        let is_asked_for = match process {
            Process::Mirror(_) => false,
            Process::Hub(_) => standbys != Standbys::None,
            Process::Node(_) => standbys == Standbys::All,
        };
        is_asked_for && network.mirrors > 0
    }

    /// With those that start only once a machine is lost.
    pub fn instances_of(&self, process: Process) -> impl Iterator<Item = Instance> + use<> {
        let count = 1 + u8::from(self.has_standby(process)) + self.schedule.replacements(process);
        (1..=count).map(move |number| Instance { process, number })
    }

    /// In a good order to start them in.
    pub fn instances(&self) -> impl Iterator<Item = Instance> {
        self.processes().flat_map(|process| self.instances_of(process))
    }

    pub fn instances_on(&self, host: usize) -> impl Iterator<Item = Instance> {
        self.instances().filter(move |&instance| self.placement.machine_of(instance) == host)
    }
}
