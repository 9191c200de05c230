//! Several hosts with one key. The real sockets' watches are not simulated, only what they achieve.

use std::time::Duration;

use tallow_wire::{Instance, PublicKey};

use super::{Dial, HostId, Net};

impl Net {
    pub(super) fn instances_of(&self, host: HostId) -> Vec<HostId> {
        self.by_key[&self.hosts[host].key].clone()
    }

    /// The other instances of `host`'s key that `at` is connected to, if it takes only one.
    fn rivals(&self, host: HostId, at: HostId) -> Vec<HostId> {
        let (instances, at) = (self.by_key[&self.hosts[host].key].iter().copied(), &self.hosts[at]);
        instances
            .filter(|other| *other != host && !at.tells_instances_apart && at.open.contains_key(other))
            .collect()
    }

    fn epoch(&self, host: HostId) -> Option<u64> {
        self.hosts[host].instance.as_ref()?.epoch
    }

    pub(super) fn is_replaced(&self, host: HostId, at: HostId) -> bool {
        self.rivals(host, at).into_iter().any(|rival| self.epoch(rival) > self.epoch(host))
    }

    /// A standby is not dialled until it announces an epoch, nor an old primary while its successor is connected.
    pub(super) fn is_worth_dialling(&self, from: HostId, to: HostId) -> bool {
        (self.hosts[to].instance.is_none() || self.epoch(to).is_some()) && !self.is_replaced(to, from)
    }

    pub(super) fn leave_other_instances(&mut self, host: HostId, at: HostId) {
        for rival in self.rivals(host, at) {
            self.close(self.hosts[at].open[&rival]);
        }
    }

    pub(super) fn name_of(&self, host: HostId, at: HostId) -> PublicKey {
        let instance = self.hosts[host].instance.as_ref().filter(|_| self.hosts[at].tells_instances_apart);
        self.hosts[host].key.of_instance(instance.map_or(0, |instance| instance.number))
    }

    pub(super) fn announce(&mut self, host: HostId, instance: &Instance) {
        self.hosts[host].instance = Some(instance.clone());
        for watcher in 0..self.hosts.len() {
            if let Some(dial) = self.hosts[watcher].dials.get_mut(&host) {
                *dial = Dial { pause: Duration::ZERO, due: None };
                self.redial(watcher, host);
            }
        }
    }
}
