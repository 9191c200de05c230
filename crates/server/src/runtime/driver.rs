//! The two halves of a round, which are the same for a node, a hub and a mirror.

use std::net::SocketAddr;
use std::task::Waker;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tallow_journal::{Io, Service};
use tallow_net::{Sockets, Transport};
use tallow_wire::{Now, SecretKey, Time, WallTime, earliest};

use super::pacing::Pace;
use super::{Harness, cpus};
use crate::storage::{DataFolder, ThreadedDisk};

pub struct Driver<'a> {
    harness: &'a dyn Harness,
    net: Box<dyn Transport>,
    disk: ThreadedDisk,
    waker: Waker,
    started: Instant,
    pace: Pace,
    ready: bool,
}

impl<'a> Driver<'a> {
    pub fn new(
        key: &SecretKey,
        listen: SocketAddr,
        data: &DataFolder,
        longest_round: Duration,
        harness: &'a dyn Harness,
    ) -> anyhow::Result<Self> {
        raise_open_file_limit();
        let sockets =
            Sockets::new(key, Some(listen)).with_context(|| format!("cannot listen on {listen}"))?;
        tracing::info!(key = %key.public(), %listen, "starting");
        let waker = sockets.waker();
        Ok(Self {
            harness,
            waker: sockets.waker(),
            net: harness.transport(sockets),
            disk: ThreadedDisk::new(harness.device(data.files()), move || waker.wake_by_ref()),
            started: Instant::now(),
            pace: Pace::new(longest_round),
            ready: false,
        })
    }

    /// Causes a round, from any thread.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    pub fn now(&self) -> Now {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.harness.clock(Now { time: Time(0) + self.started.elapsed(), wall: WallTime(0) + since_1970 })
    }

    pub fn io(&mut self) -> Io<'_> {
        Io { now: self.now(), net: &mut *self.net, disk: &mut self.disk }
    }

    pub fn start(&mut self, service: &mut impl Service) -> anyhow::Result<()> {
        service.start(&mut self.io());
        self.finish(service)
    }

    /// Waits until a round is due, at `latest` if that is set, and steps through all that has arrived.
    pub fn receive(&mut self, service: &mut impl Service, latest: Option<Time>) -> anyhow::Result<()> {
        let now = self.now().time;
        let pause = self.pace.rest(now, latest, cpus::read);
        if !pause.is_zero() {
            thread::sleep(pause);
            self.pace.woke_late(self.now().time.since(now + pause));
        }
        let timeout = earliest([service.deadline(), latest]).map(|deadline| deadline.since(self.now().time));
        self.net.wait(timeout).context("cannot wait for the network")?;
        self.pace.begin_round(self.now().time);
        loop {
            // A frame may carry its sender's clock, so it must never be given a time from before it was read.
            let (now, disk) = (self.now(), &mut self.disk);
            self.net.deliver(&mut |net, event| service.on_net(&mut Io { now, net, disk }, event));
            if self.pace.commits_early(now.time) {
                service.commit_early(&mut self.io());
            }
            if !self.net.read_more() {
                return Ok(());
            }
        }
    }

    /// Commits, and writes once to each connection.
    pub fn finish(&mut self, service: &mut impl Service) -> anyhow::Result<()> {
        service.end_round(&mut self.io());
        if let Some(cause) = service.halted() {
            bail!("{cause}");
        }
        self.net.flush();
        if !self.ready && service.is_ready() {
            self.ready = true;
            tracing::info!(after = ?self.started.elapsed(), "ready");
        }
        Ok(())
    }
}

/// Many systems start a process with 1,024, which a hub outgrows.
pub fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
