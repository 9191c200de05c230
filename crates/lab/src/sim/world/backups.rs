//! A node or a hub keeps a backup in a store that is slow and fails, through all that befalls the process.
//!
//! The store must never stop it, and must always give the last point that was reported, with books that add up.

use std::cell::{Cell, RefCell};
use std::io;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{join3, select};
use tallow_engine::{Node, Settings};
use tallow_journal::Sizes;
use tallow_journal::backup::{
    Backup, Extent, HURRIED_PERIOD, Keeper, News, Reader, Snapshot, Source, Stored,
};
use tallow_journal::memory::{MemoryBucket, Objects};
use tallow_wire::WallTime;

use super::stage::{SECOND, Stage};
use crate::plan::{Instance, Process};
use crate::scenario::{Disk, Fault};

const COMMIT_POLL: Duration = Duration::from_millis(20);

pub async fn play(stage: Stage) -> Result<()> {
    let Some(node) = stage.any_of(&stage.act.nodes) else { return Ok(()) };
    let hub = Process::Hub(stage.one_of(&stage.plan().hubs_of(node)));
    let process =
        if stage.once_in(3) && !stage.act.put_back.contains(&hub) { hub } else { Process::Node(node) };
    let vault = Vault::new(&stage, process);
    let check = async {
        while !stage.is_over() {
            stage.sleep(stage.millis(&[5_000, 20_000])).await;
            if vault.has_point() {
                vault.verify().await?;
            }
        }
        Ok(())
    };
    vault.keep_during(check).await
}

/// A point that has taken this long shows a slow store. A request waits 8 s, for the one under way and its own.
const SLOW_POINT: Duration = Duration::from_secs(4);

/// One process's store.
pub struct Vault<'a> {
    stage: &'a Stage,
    pub process: Process,
    objects: Objects,
    /// Old history moves to the store.
    pub retains: Cell<bool>,
    /// Until the act's faults end, it is too slow for that, and fails too often.
    lags: bool,
    /// The same, but only once it has a point, which one that always lags seldom gets before the act ends.
    falls_behind: bool,
    was_emptied: Cell<bool>,
    lost_objects: RefCell<Vec<String>>,
    has_edition: Cell<bool>,
    /// The time of the last point that was reported, and how many points were begun since.
    reported: Cell<Option<(WallTime, u32)>>,
    /// The keys of the payments that have left Tallow while the journal had a backup.
    pub exits: RefCell<Vec<String>>,
    pub is_down: Cell<bool>,
    /// It answers every call, after more than a second.
    pub is_slow: Cell<bool>,
    /// When the point that is under way was begun.
    point_begun: Cell<Option<Duration>>,
}

/// One run of the process.
struct Run<'a> {
    vault: &'a Vault<'a>,
    instance: Instance,
    epoch: u64,
}

impl<'a> Vault<'a> {
    pub fn new(stage: &'a Stage, process: Process) -> Self {
        Self {
            stage,
            process,
            objects: stage.mesh().store_of(process),
            retains: Cell::new(matches!(process, Process::Node(_)) && !stage.once_in(3)),
            lags: stage.once_in(3),
            falls_behind: stage.once_in(3),
            was_emptied: Cell::new(false),
            lost_objects: RefCell::default(),
            reported: Cell::new(None),
            has_edition: Cell::new(false),
            exits: RefCell::default(),
            is_down: Cell::new(false),
            is_slow: Cell::new(false),
            point_begun: Cell::new(None),
        }
    }

    pub fn has_point(&self) -> bool {
        self.reported.get().is_some()
    }

    pub fn awaits_edition(&self) -> bool {
        self.retains.get() && !self.lags && !self.falls_behind && !self.has_edition.get()
    }

    /// Whether it has old history, and all of that can be fetched back.
    pub fn can_be_left(&self) -> bool {
        self.has_edition.get() && !self.was_emptied.get() && self.lost_objects.borrow().is_empty()
    }

    pub fn lose(&self) {
        self.objects.take();
        self.was_emptied.set(true);
        self.note_loss();
    }

    pub fn lose_an_object(&self) {
        let names = Vec::from_iter(self.objects.borrow().keys().cloned());
        let name = &names[self.stage.within(0..names.len())];
        self.stage.tell(format_args!("the store of {} loses {name}", self.process));
        self.objects.borrow_mut().remove(name);
        self.lost_objects.borrow_mut().push(name.clone());
        self.stage.count("objects lost");
        self.note_loss();
    }

    fn note_loss(&self) {
        self.stage.begin_store_trouble(self.process);
        self.reported.set(None);
    }

    /// One that was begun after this call. The next may have been under way.
    pub async fn await_new_point(&self) -> Result<()> {
        for _ in 0..2 {
            self.reported.set(None);
            self.stage.until("a point was stored", async || Ok(self.reported.get())).await?;
        }
        Ok(())
    }

    pub async fn keep_during(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        let keep = async {
            loop {
                self.keep_one_run().await;
                self.stage.sleep(SECOND / 4).await;
            }
        };
        let outcome = select(Box::pin(work), Box::pin(keep)).await.factor_first().0;
        // The store ends with this script, and without `backup off` much would wait for it for ever.
        self.stage.begin_store_trouble(self.process);
        let turn_off = async || {
            let primary = self.stage.mesh().primary(self.process);
            let status = self.stage.mesh().journal_status(primary).filter(|it| it.waiting_for.is_none());
            let is_off = status.is_some_and(|it| {
                it.commits > 0 && it.backup.is_none() && !it.is_backed_up && !it.is_changing
            });
            if !is_off {
                self.stage.mesh().give_up_backup(primary);
            }
            Ok(is_off.then_some(()))
        };
        let turned_off = self.stage.until("the backup was turned off", turn_off).await;
        self.stage.end_store_trouble(self.process);
        outcome.and(turned_off)
    }

    async fn keep_one_run(&self) {
        let (stage, instance) = (self.stage, self.stage.mesh().primary(self.process));
        let Some(epoch) = epoch_of(stage, instance) else { return };
        let run = Run { vault: self, instance, epoch };
        // Short segments, so that a world joins some. To drop any takes shorter ones, and so a better store.
        let (log_bytes, trouble) = if self.retains.get() { (64, 16) } else { (2_048, 1) };
        let travel = async || {
            let lags = self.lags || self.falls_behind && self.has_point();
            let trouble = if lags && !stage.is_over() { 1 } else { trouble };
            stage
                .sleep(stage.millis(if stage.once_in(trouble) { &[1, 1, 10, 10, 50, 300] } else { &[1] }))
                .await;
            if self.is_slow.get() {
                stage.begin_store_trouble(self.process);
                stage.sleep(SECOND * 6 / 5).await;
            }
            // A keeper is part of its process, which would otherwise miss its news.
            while run.check_alive().map(|()| stage.mesh().is_paused(instance))? {
                stage.sleep(COMMIT_POLL).await;
            }
            let fails = self.is_down.get() || stage.once_in(40 * trouble);
            if fails || self.point_begun.get().is_some_and(|at| at + SLOW_POINT < stage.now()) {
                stage.begin_store_trouble(self.process);
            }
            if fails { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
        };
        stage.mesh().set_keeper(instance, true);
        // A paused process has not heard that.
        if !stage.mesh().keeps_backup(instance) {
            return;
        }
        let bucket = MemoryBucket { objects: self.objects.clone(), travel };
        let keeper = Keeper::new(
            &stage.mesh().key_of(self.process),
            Sizes { log_bytes, ..Sizes::SMALL },
            bucket,
            &run,
        );
        join3(run.repeat(|| keeper.store()), run.repeat(|| keeper.tidy()), run.repeat(|| keeper.shelve()))
            .await;
    }

    pub async fn verify(&self) -> Result<()> {
        let mut reader = self.reader();
        let backup = reader.read(&mut (), Extent::HistoryAndIndex).await?;
        self.check(&reader, &backup)
    }

    /// Writes the data folder of an instance that is dead. There is no point until its next run has stored one.
    pub async fn restore(&self, instance: Instance, extent: Extent) -> Result<()> {
        let (mut reader, sizes) = (self.reader(), self.stage.mesh().sizes());
        if extent == Extent::History {
            let mut archive = self.stage.mesh().archive_of(instance).clone();
            let backup = reader.read(&mut archive, extent).await?;
            *self.stage.mesh().archive_of(instance) = archive;
            return self.check(&reader, &backup);
        }
        let (backup, files) = reader.read_to_memory(sizes).await?;
        self.check(&reader, &backup)?;
        self.stage.mesh().replace_files(instance, files);
        if self.retains.get() && (self.lags || self.falls_behind) {
            self.stage.count("sites with retention restored from a lagging store");
        }
        self.reported.set(None);
        Ok(())
    }

    fn reader(&self) -> Reader<Objects> {
        Reader::new(&self.stage.mesh().key_of(self.process), self.objects.clone())
    }

    fn check(&self, reader: &Reader<Objects>, backup: &Backup) -> Result<()> {
        let process = self.process;
        ensure!(reader.damage.is_empty(), "the backup of {process} is damaged: {:?}", reader.damage);
        // Clocks are set back too, so a later point may have any time.
        let is_recent = self.reported.get().is_some_and(|(at, later)| at == backup.at() || later > 0);
        ensure!(is_recent, "the backup of {process} is older than was reported");
        if let Process::Node(_) = process {
            let node = Node::new(self.stage.mesh().key_of(process), Settings::default());
            let mut node = node.map_err(anyhow::Error::msg)?;
            backup.replay(&mut node)?;
            node.check_books().map_err(anyhow::Error::msg)?;
        }
        self.stage.count("backups verified");
        Ok(())
    }
}

/// None unless the instance serves.
fn epoch_of(stage: &Stage, instance: Instance) -> Option<u64> {
    stage
        .mesh()
        .journal_status(instance)
        .filter(|it| it.waiting_for.is_none() && it.epoch > 0)
        .map(|it| it.epoch)
}

impl Run<'_> {
    fn check_alive(&self) -> io::Result<()> {
        let is_alive = epoch_of(self.vault.stage, self.instance) == Some(self.epoch);
        if is_alive { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    }

    async fn repeat(&self, round: impl AsyncFn()) {
        while self.check_alive().is_ok() {
            round().await;
            let stage = self.vault.stage;
            for _ in 0..stage.one_of(&[1, 4, 8]) {
                stage.sleep(HURRIED_PERIOD).await;
                if stage.mesh().wants_point(self.instance) {
                    break;
                }
            }
        }
    }
}

impl Source for &Run<'_> {
    async fn snapshot(&self, stored: Stored) -> Option<Snapshot> {
        let Vault { stage, reported, retains, .. } = self.vault;
        stage.mesh().retain(self.instance, retains.get().then_some(0));
        let snapshot = stage.mesh().snapshot(self.instance, stored)?;
        self.vault.point_begun.set(Some(stage.now()));
        while !stage.mesh().is_committed(self.instance, &snapshot) {
            self.check_alive().ok()?;
            stage.sleep(COMMIT_POLL).await;
        }
        reported.update(|last| last.map(|(at, later)| (at, later + 1)));
        Some(snapshot)
    }

    fn read_archive(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.check_alive()?;
        self.vault.stage.mesh().read_archive(self.instance, offset, length)
    }

    fn report(&self, news: News) {
        let Vault { stage, process, reported, .. } = self.vault;
        if let News::Stored(_) = news {
            self.vault.point_begun.set(None);
        }
        match &news {
            News::Stored(Ok(Some(at))) => {
                reported.set(Some((at.wall, 0)));
                stage.note_point(*process, at.wall);
                stage.end_store_trouble(*process);
            }
            News::Lost(name)
                if !self.vault.was_emptied.get()
                    && !self.vault.lost_objects.borrow().iter().any(|it| it.starts_with(name)) =>
            {
                stage.fail(format_args!("the keeper of {process} misses {name}"))
            }
            News::Shelved(Ok(Some(_))) => {
                self.vault.has_edition.set(true);
                stage.count("editions stored")
            }
            _ => {}
        }
        if self.check_alive().is_ok() {
            stage.mesh().hear_keeper(self.instance, news);
            let failure = stage.mesh().journal_status(self.instance).and_then(|it| it.backup?.failure);
            if let Some(failure) = failure.filter(|it| it.contains("archive is damaged")) {
                let episodes = stage.plan().schedule.episodes_of(self.instance);
                if episodes.iter().all(|it| it.fault != Fault::Kill(Disk::Corrupt)) {
                    stage.fail(format_args!("{process} has a sound disk, and says that {failure}"));
                }
            }
        }
    }
}
