//! The programs that run one node or hub: its primary and its standbys.

use std::fmt;
use std::time::Duration;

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

    /// When the scenario loses one of several hosts for good.
    pub fn loss_of(&self, host: usize) -> Option<Duration> {
        self.schedule.losses().get(&host).copied().filter(|_| self.placement.machines() > 1)
    }

    /// The host that plays a node's customer and feed, or a hub's treasury. They outlive the process's machine if it
    /// has a standby, so they are never on a host that will be lost.
    pub fn host_of_clients(&self, process: Process) -> usize {
        let own = self.placement.machine_of(process);
        if !self.has_standby(process) {
            return own;
        }
        let near = self.instances_of(process).map(|instance| self.placement.machine_of(instance));
        near.chain(0..self.placement.machines()).find(|&host| self.loss_of(host).is_none()).unwrap_or(own)
    }

    /// The nodes whose customers a host plays.
    pub fn customers_on(&self, host: usize) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(move |&node| self.host_of_clients(Process::Node(node)) == host)
    }

    /// Whether a node may be served from another host than its first.
    pub fn nodes_move(&self) -> bool {
        self.placement.machines() > 1 && self.has_standby(Process::Node(0))
    }

    pub fn instances_on(&self, host: usize) -> impl Iterator<Item = Instance> {
        self.instances().filter(move |&instance| self.placement.machine_of(instance) == host)
    }
}
