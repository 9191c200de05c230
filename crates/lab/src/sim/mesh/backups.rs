//! What a keeper and a restore ask of a simulated process.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use tallow_engine::prices::Trade;
use tallow_engine::{Engine, TradePage};
use tallow_journal::backup::{News, Snapshot, Stored};
use tallow_journal::memory::Objects;
use tallow_journal::{Disk, FileId, Sizes};
use tallow_wire::{SecretKey, WallTime};

use super::Mesh;
use crate::plan::{Instance, Process};
use crate::sim::program::Running;

/// Calls a node's or a hub's process, which are of different types, if the instance runs.
macro_rules! call {
    ($mesh:ident, $instance:ident, |$process:ident, $now:pat_param| $call:expr) => {{
        let id = $mesh.id_of($instance);
        $mesh.wake(id);
        let ($now, host) = ($mesh.clock(id), &mut $mesh.hosts[id]);
        match &mut host.running {
            _ if host.life.is_none() || host.condition.paused => None,
            Running::Node($process) => Some($call),
            Running::Hub($process) => Some($call),
            Running::Mirror(_) | Running::Operator(_) => None,
        }
    }};
}

/// The same for a question, which causes no round.
macro_rules! look {
    ($mesh:ident, $instance:ident, |$process:ident| $look:expr) => {
        match &$mesh.hosts[$mesh.id_of($instance)].running {
            Running::Node($process) => $look,
            Running::Hub($process) => $look,
            Running::Mirror(_) | Running::Operator(_) => Default::default(),
        }
    };
}

impl Mesh {
    pub fn key_of(&self, process: Process) -> SecretKey {
        self.host(process).program.key.clone()
    }

    pub fn store_of(&self, process: Process) -> Objects {
        self.host(process).program.store.clone()
    }

    pub fn retain(&mut self, instance: Instance, days: Option<u32>) {
        call!(self, instance, |process, _| (process.retention().days != days).then(|| process.retain(days)));
    }

    /// As `tallow erase` does, for all days that are over. Returns whether nothing stood in the way.
    pub fn erase(&mut self, instance: Instance) -> bool {
        let id = self.id_of(instance);
        let (Running::Node(process), now) = (&self.hosts[id].running, self.clock(id).wall) else {
            return false;
        };
        process.machine().node().check_erasure(now, now).is_ok()
            && call!(self, instance, |process, _| process.erase(now).is_ok()) == Some(true)
    }

    pub fn archive_of(&mut self, instance: Instance) -> &mut Vec<u8> {
        let id = self.id_of(instance);
        let host = &mut self.hosts[id];
        host.disk.memory.files.entry(FileId::Archive(host.key)).or_default()
    }

    pub fn sizes(&self) -> Sizes {
        self.hardware.sizes
    }

    pub fn set_keeper(&mut self, instance: Instance, has_keeper: bool) {
        call!(self, instance, |process, now| process.set_keeper(now.time, has_keeper));
    }

    pub fn snapshot(&mut self, instance: Instance, stored: Stored) -> Option<Snapshot> {
        call!(self, instance, |process, now| process.snapshot(now, stored))?
    }

    pub fn is_committed(&mut self, instance: Instance, snapshot: &Snapshot) -> bool {
        call!(self, instance, |process, _| process.is_committed(snapshot)) == Some(true)
    }

    pub fn hear_keeper(&mut self, instance: Instance, news: News) {
        call!(self, instance, |process, now| process.hear_keeper(now.time, news));
    }

    /// Also while it is paused. A dead one starts without a keeper.
    pub fn keeps_backup(&self, instance: Instance) -> bool {
        let id = self.id_of(instance);
        self.hosts[id].life.is_some()
            && look!(self, instance, |process| process.status(self.clock(id).time).backup.is_some())
    }

    pub fn is_paused(&self, instance: Instance) -> bool {
        self.hosts[self.id_of(instance)].condition.paused
    }

    pub fn wants_point(&self, instance: Instance) -> bool {
        look!(self, instance, |process| process.wants_point())
    }

    /// As `tallow backup off` does.
    pub fn give_up_backup(&mut self, instance: Instance) {
        self.set_keeper(instance, false);
        call!(self, instance, |process, _| process.give_up_backup(None).ok());
    }

    /// As `tallow vouch`, at a node that waits for a hub.
    pub fn vouch(&mut self, instance: Instance) {
        let id = self.id_of(instance);
        self.hosts[id].life.iter_mut().for_each(|life| life.rounds.is_vouched_for = true);
        self.wake(id);
    }

    pub fn take_vouch_answer(&mut self, instance: Instance) -> Option<bool> {
        let id = self.id_of(instance);
        self.hosts[id].life.as_mut()?.rounds.vouch_answer.take()
    }

    pub fn finish_restore(&mut self, instance: Instance) {
        call!(self, instance, |process, _| process.finish_restore().ok());
    }

    /// Those after the first number and up to the second, as the API reads them. `None` unless the node is up.
    pub fn trades(
        &mut self,
        node: usize,
        numbers: (u64, u64),
        period: Range<WallTime>,
    ) -> Option<Vec<Trade>> {
        let instance = Some(self.primary(Process::Node(node))).filter(|it| self.is_ready(it.process))?;
        let page = call!(self, instance, |process, _| {
            TradePage::read(|key| Ok(process.find(key)), numbers, period, usize::MAX)
        })?;
        Some(page.expect("the history holds what the node wrote").trades)
    }

    pub fn read_archive(&mut self, instance: Instance, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let id = self.id_of(instance);
        let host = &mut self.hosts[id];
        host.disk.memory.read(FileId::Archive(host.key), offset, length)
    }

    /// Gives an instance that is dead another data folder.
    pub fn replace_files(&mut self, instance: Instance, files: BTreeMap<FileId, Vec<u8>>) {
        let id = self.id_of(instance);
        self.hosts[id].disk = Default::default();
        self.hosts[id].disk.memory.files = files;
    }
}
