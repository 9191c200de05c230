//! The thread whose late waking shows that the machine keeps this process from running.

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};

use anyhow::Context;
use tallow_journal::{Machine, Process, Watch};
use tallow_wire::Time;

use crate::clock::since_boot;
use crate::config::ProcessConfig;

pub struct Watcher {
    watch: Arc<Mutex<Watch>>,
    thread: Thread,
}

fn lock(watch: &Mutex<Watch>) -> MutexGuard<'_, Watch> {
    watch.lock().expect("a panic ends the process")
}

impl Watcher {
    /// None for a process without standbys, which has nowhere to go.
    pub fn spawn(config: &ProcessConfig) -> anyhow::Result<Option<Self>> {
        if config.instance.is_none() {
            return Ok(None);
        }
        let watch = Arc::<Mutex<Watch>>::default();
        let shared = watch.clone();
        let run = move || {
            loop {
                let now = Time(0) + since_boot();
                let due = lock(&shared).wake(now);
                due.map_or_else(thread::park, |due| thread::sleep(due.since(now)));
            }
        };
        let thread =
            thread::Builder::new().name("watch".into()).spawn(run).context("cannot start a thread")?;
        Ok(Some(Self { watch, thread: thread.thread().clone() }))
    }

    pub fn should_hand_over(&self, process: &mut Process<impl Machine>, now: Time) -> bool {
        let mut watch = lock(&self.watch);
        let goes = process.should_hand_over(now, &mut watch);
        if watch.needs_start() {
            self.thread.unpark();
        }
        if goes {
            tracing::warn!(
                "this machine keeps the process from running, and a standby's does not: handing over"
            );
        }
        goes
    }
}
