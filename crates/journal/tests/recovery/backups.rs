//! A keeper beside a journal under load, and restores from what it has stored.

mod false_answers;

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::task::Poll;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, join3};
use rand::RngExt;
use rand::seq::IteratorRandom;
use tallow_journal::backup::{Ends, Folder, Keeper, News, Reader, Snapshot, Source, Stored};
use tallow_journal::memory::{MemoryBucket, Objects, ShelvedHistory};
use tallow_journal::{BackupStatus, Disk, Eager, FileId, JournalSettings, Process, Sizes};

use crate::chain::Chain;
use crate::host::Host;
use crate::world::World;
use false_answers::{Liar, Proven};

/// Segments and slices of 16 KiB, so that a short run joins many.
const KEEPER_SIZES: Sizes = Sizes { log_bytes: 1024, ..Sizes::SMALL };
const PERIOD_STEPS: u32 = 25;

struct Shared {
    world: RefCell<World>,
    objects: Objects,
    /// The chance that a call to the store, or its answer, is lost.
    failures: Cell<f64>,
    /// The chance that an answer is false.
    lies: Cell<f64>,
    /// How many links had been confirmed at the last snapshot that was reported as stored.
    promised: Cell<usize>,
}

struct Link {
    shared: Rc<Shared>,
    host: usize,
    confirmed: Cell<usize>,
}

impl Link {
    fn with<T>(&self, call: impl FnOnce(&mut Process<Chain>, tallow_wire::Now) -> T) -> T {
        let world = &mut *self.shared.world.borrow_mut();
        world.hosts[self.host]
            .with(world.now, |process, io| call(process, io.now))
            .expect("a keeper dies with its process")
    }
}

impl Source for Link {
    async fn snapshot(&self, stored: Stored) -> Option<Snapshot> {
        self.confirmed.set(self.shared.world.borrow().confirmed());
        let snapshot = self.with(|process, now| process.snapshot(now, stored))?;
        while !self.with(|process, _| process.is_committed(&snapshot)) {
            wait(1).await;
        }
        Some(snapshot)
    }

    fn read_archive(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let host = &mut self.shared.world.borrow_mut().hosts[self.host];
        host.disk.read(FileId::Archive(host.key), offset, length)
    }

    fn report(&self, news: News) {
        if let News::Stored(Ok(Some(_))) = news {
            self.shared.promised.set(self.confirmed.get());
        }
        self.with(|process, now| process.hear_keeper(now.time, news));
    }
}

async fn wait(mut steps: u32) {
    poll_fn(|_| steps.checked_sub(1).map(|left| steps = left).map_or(Poll::Ready(()), |()| Poll::Pending))
        .await;
}

struct Site {
    shared: Rc<Shared>,
    keepers: BTreeMap<usize, LocalBoxFuture<'static, ((), (), ())>>,
}

impl Site {
    fn new(seed: u64, mirrors: usize) -> Self {
        let mut world = World::new(seed, 1, mirrors, Eager::Mirrors);
        (world.journals[0].settings.has_backup, world.load) = (true, 0.5);
        let (objects, failures, lies, promised) = Default::default();
        let shared = Rc::new(Shared { world: world.into(), objects, failures, lies, promised });
        let mut site = Self { shared, keepers: BTreeMap::new() };
        site.restart(0);
        site
    }

    fn world(&self) -> RefMut<'_, World> {
        self.shared.world.borrow_mut()
    }

    fn kill(&mut self, host: usize) {
        self.keepers.remove(&host);
        self.world().kill(host);
    }

    fn restart(&mut self, host: usize) {
        self.kill(host);
        self.world().boot(host);
        let (shared, key) = (self.shared.clone(), self.world().journals[0].settings.key.clone());
        let link = Link { shared: shared.clone(), host, confirmed: Cell::new(0) };
        let travel = async move || {
            let steps = shared.world.borrow_mut().random.random_range(1..4);
            wait(steps).await;
            let fails = shared.world.borrow_mut().random.random_bool(shared.failures.get());
            if fails { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
        };
        let bucket = MemoryBucket { objects: self.shared.objects.clone(), travel };
        let bucket = Proven(Liar(bucket, self.shared.clone()), Ends::Marked);
        let keeper = Keeper::new(&key, KEEPER_SIZES, bucket, link);
        async fn repeat(round: impl AsyncFn()) {
            loop {
                round().await;
                wait(PERIOD_STEPS).await;
            }
        }
        let keep = async move {
            join3(repeat(|| keeper.store()), repeat(|| keeper.tidy()), repeat(|| keeper.shelve())).await
        };
        self.keepers.insert(host, keep.boxed_local());
    }

    fn run(&mut self, steps: u32) {
        for _ in 0..steps {
            self.world().step();
            self.world().now.wall.0 += 2;
            self.keepers.retain(|host, _| self.shared.world.borrow().hosts[*host].service.is_some());
            self.keepers.values_mut().for_each(|keeper| _ = keeper.now_or_never());
        }
    }

    fn until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) {
        let has_happened = (0..10_000).any(|_| {
            self.run(1);
            holds(self)
        });
        assert!(has_happened, "never happened: {what}: {:?}", self.world().status(0));
    }

    fn await_point(&mut self) {
        let confirmed = self.world().confirmed();
        self.shared.promised.set(0);
        self.until("a new point", |site| site.shared.promised.get() > confirmed);
    }

    fn status(&self) -> BackupStatus {
        *self.world().status(0).backup.unwrap()
    }

    fn names(&self, folder: &str) -> Vec<String> {
        self.shared.objects.borrow().keys().filter(|name| name.starts_with(folder)).cloned().collect()
    }

    /// The files that a restore writes, and the damage that it meets.
    fn fetch(&self) -> (Option<Files>, Vec<String>) {
        let key = self.world().journals[0].settings.key.clone();
        let mut reader = Reader::new(&key, self.shared.objects.clone());
        let files = reader.read_to_memory(Sizes::SMALL).now_or_never().unwrap();
        (files.ok().map(|(_, files)| files), Vec::from_iter(reader.damage))
    }

    /// The chain that a start on them finds in both its log and its history.
    fn start_apart(&self, files: Files) -> Vec<u64> {
        let world = &mut *self.world();
        let settings = JournalSettings::new(world.journals[0].settings.key.clone(), Vec::new(), 0);
        let mut host = Host::new(settings.key.public());
        let settings = JournalSettings { accept_loss: true, sizes: Sizes::SMALL, ..settings };
        host.disk.files = files;
        let history = ShelvedHistory::new(&settings.key, self.shared.objects.clone(), |_| false);
        host.boot(world.now, Process::new(settings, Chain::default(), Box::new(history)));
        loop {
            host.step(world.now, &mut world.random);
            let process = host.service.as_mut().unwrap_or_else(|| panic!("{:?}", host.halted));
            if let Some(chain) = process.machine_mut().recovered.take() {
                return chain;
            }
        }
    }

    /// Returns what a restore gives.
    fn expect_whole(&self) -> Vec<u64> {
        let (files, damage) = self.fetch();
        assert_eq!(damage, [""; 0]);
        let chain = files.map(|files| self.start_apart(files)).unwrap_or_default();
        let promised = self.shared.promised.get();
        assert_eq!(chain.get(..promised), Some(&self.world().journals[0].confirmed[..promised]));
        chain
    }

    fn disks(&self) -> Vec<Files> {
        let world = self.world();
        let mirrors = world.mirrors.iter().map(|mirror| mirror.disk.files.clone());
        [world.hosts[0].disk.files.clone()].into_iter().chain(mirrors).collect()
    }

    /// Every machine starts again on one of these, or on an empty disk. What they lack no longer counts as confirmed.
    fn start_on(&mut self, disks: Vec<Files>, accepts_loss: bool) {
        self.kill(0);
        let (mut world, mut disks) = (self.world(), disks.into_iter());
        world.hosts[0].disk.files = disks.next().unwrap_or_default();
        for mirror in 0..world.mirrors.len() {
            world.kill_mirror(mirror);
            world.mirrors[mirror].disk.files = disks.next().unwrap_or_default();
            world.boot_mirror(mirror);
        }
        world.journals[0].confirmed.clear();
        world.journals[0].settings.accept_loss = accepts_loss;
        drop(world);
        self.restart(0);
        self.world().journals[0].settings.accept_loss = false;
    }

    fn expect_halt(&mut self, words: &str) {
        self.until("a halt", |site| site.world().hosts[0].halted.is_some());
        let cause = self.world().hosts[0].halted.clone().unwrap();
        assert!(cause.contains(words), "{cause}");
    }
}

type Files = BTreeMap<FileId, Vec<u8>>;

#[test]
fn a_kill_at_any_step_of_storing_loses_nothing_and_stores_nothing_uncommitted() {
    for seed in 0..4 {
        let (mut site, mut seen, mut restored) = (Site::new(seed, 2), BTreeMap::new(), Vec::new());
        site.shared.failures.set(0.02);
        let (mut kills, mut most_segments) = (0, 0);
        for _ in 0..2_500 {
            site.run(1);
            if *site.shared.objects.borrow() != seen {
                seen = site.shared.objects.borrow().clone();
                most_segments = most_segments.max(site.names("history").len());
                restored.push(site.expect_whole());
                if site.world().random.random_bool(0.1) {
                    // What only its own disk had is lost.
                    site.kill(0);
                    site.world().hosts[0].disk.files.clear();
                    site.restart(0);
                    site.world().expect_progress();
                    kills += 1;
                }
            }
        }
        site.await_point();
        let whole = site.expect_whole();
        assert!(restored.iter().all(|chain| whole.starts_with(chain)), "seed {seed}");
        assert!(kills > 3 && most_segments > 3, "seed {seed}: {kills} kills, {most_segments} segments");
    }
}

/// Each start checks that its history has every link of its log.
#[test]
fn a_kill_at_any_step_of_moving_history_to_the_store_loses_nothing() {
    for seed in 0..3 {
        let (mut site, mut seen, mut kills) = (Site::new(seed, 2), None, 0);
        site.world().journals[0].store = Some(site.shared.objects.clone());
        site.world().padding = 1_500;
        site.world().load = 0.1;
        site.restart(0);
        site.await_point();
        let now = site.world().now;
        site.world().hosts[0].with(now, |process, _| process.retain(Some(0))).unwrap().unwrap();
        site.await_point();
        site.shared.failures.set(0.01);
        for _ in 0..5_000 {
            site.run(1);
            let retention = site.world().hosts[0].service.as_ref().map(Process::retention);
            let step = Some((site.names("index"), site.names("rows"), retention));
            if std::mem::replace(&mut seen, step) == seen {
                continue;
            }
            site.expect_whole();
            let (victim, is_emptied) = site.world().random.random::<(u8, bool)>();
            match usize::from(victim % 10) {
                mirror @ 0..2 => {
                    site.world().kill_mirror(mirror);
                    site.world().mirrors[mirror].disk.files.retain(|_, _| !is_emptied);
                    site.world().boot_mirror(mirror);
                }
                2..4 => {
                    site.kill(0);
                    site.world().hosts[0].disk.files.retain(|_, _| !is_emptied);
                    site.restart(0);
                }
                _ => continue,
            }
            site.world().expect_progress();
            site.until("whole mirrors", |site| site.world().status(0).mirrors.iter().all(|it| it.caught_up));
            site.world().expect_progress();
            kills += 1;
        }
        site.run(2_000);
        let archives =
            site.disks().into_iter().flatten().filter(|(file, _)| matches!(file, FileId::Archive(_)));
        for (_, archive) in archives {
            let dropped = archive.iter().take_while(|byte| **byte == 0).count();
            assert!(
                kills > 5
                    && dropped < 8
                    && site.status().edition.is_some_and(|(end, _)| end as usize > archive.len() * 3 / 4),
                "{kills} kills, {dropped} of {}",
                archive.len()
            );
        }
    }
}

#[test]
fn nothing_is_stored_before_it_is_committed() {
    let mut site = Site::new(1, 2);
    site.await_point();
    (0..2).for_each(|mirror| site.world().cut(0, mirror));
    site.run(20);
    let confirmed = site.world().confirmed();
    site.run(300);
    assert!(site.expect_whole().len() <= confirmed);
}

#[test]
fn a_store_holds_little_more_than_the_history() {
    let mut site = Site::new(1, 2);
    site.run(6_000);
    site.world().load = 0.0;
    site.run(1_000);
    let archived =
        site.disks()[0].iter().find(|(file, _)| matches!(file, FileId::Archive(_))).unwrap().1.len();
    let stored: usize = site.shared.objects.borrow().values().map(Bytes::len).sum();
    assert!(stored < archived + 40_000 && archived > 300_000, "{stored} for {archived}");
    assert!(site.names("history").len() <= archived / (16 << 10) + 5 && site.names("log").len() < 25);
    assert_eq!(site.expect_whole().len(), site.world().confirmed());
    assert_eq!(site.status().objects_lost, 0);
}

#[test]
fn damage_is_never_restored_and_is_reported_and_mended() {
    for seed in 0..12 {
        let mut site = Site::new(seed, 2);
        site.run(800);
        site.world().load = 0.0;
        site.run(2_000);
        let whole = site.expect_whole();
        let objects = site.shared.objects.clone();
        // An idle journal's later points have no batches, and nothing needs them.
        let names = site.names(["log", "history"][seed as usize % 2]).into_iter();
        let name =
            names.filter(|name| objects.borrow()[name].len() > 100).choose(&mut site.world().random).unwrap();
        let mut bytes = objects.borrow_mut().remove(&name).unwrap().to_vec();
        bytes[50] ^= 1;
        match seed % 3 {
            0 => drop(objects.borrow_mut().insert(name, bytes.into())),
            1 => objects.borrow_mut().clear(),
            _ => {}
        }
        let (files, damage) = site.fetch();
        assert!(seed % 3 == 1 || !damage.is_empty(), "seed {seed}");
        assert!(files.is_none_or(|files| whole.starts_with(&site.start_apart(files))), "seed {seed}");

        site.until("an alert", |site| site.status().has_lost_lately);
        site.run(500);
        assert_eq!(site.expect_whole(), whole, "seed {seed}");
    }
}

#[test]
fn a_damaged_own_archive_is_repaired_before_it_is_stored() {
    let mut site = Site::new(1, 2);
    site.shared.failures.set(1.0);
    site.run(500);
    let key = site.world().hosts[0].key;
    site.world().hosts[0].disk.files.get_mut(&FileId::Archive(key)).unwrap()[1_000] ^= 1;
    site.shared.failures.set(0.0);
    site.run(300);
    assert!(site.expect_whole().len() > 200);
}

#[test]
fn a_store_that_fails_stops_no_commit_and_no_start() {
    let mut site = Site::new(1, 2);
    site.await_point();
    site.shared.failures.set(1.0);
    site.start_on(site.disks(), false);
    site.world().load = 0.05;
    site.run(8_000);
    let problems = Vec::from_iter(site.world().status(0).backup_problems());
    assert!(
        matches!(&problems[..], [one, two] if one.contains("fails") && two.contains("behind")),
        "{problems:?}"
    );
    assert!(site.world().confirmed() > 300);

    site.shared.failures.set(0.0);
    site.await_point();
    site.expect_whole();
    assert_eq!(site.world().status(0).backup_problems().count(), 0);
}

#[test]
fn copies_that_all_went_back_are_stopped_by_the_store() {
    for (mirrors, is_store_down) in [(0, false), (0, true), (2, false), (2, true)] {
        let mut site = Site::new(1, mirrors);
        site.await_point();
        let old = site.disks();
        site.run(100);
        site.await_point();
        site.shared.failures.set(f64::from(is_store_down));
        site.start_on(old, false);
        site.run(500);
        assert_eq!(site.world().confirmed() > 0, is_store_down);
        site.shared.failures.set(0.0);
        for _ in 0..2 {
            site.expect_halt("the backup holds confirmed records");
            site.restart(0);
        }
        let key = site.world().journals[0].settings.key.clone();
        let backup =
            Reader::new(&key, site.shared.objects.clone()).read_log().now_or_never().unwrap().unwrap();
        let folder = backup.compare(&mut site.world().hosts[0].disk, Sizes::SMALL).unwrap();
        assert_eq!(folder, if is_store_down { Folder::HasParted } else { Folder::IsBehind });

        site.start_on(site.disks(), true);
        site.run(500);
        site.await_point();
        site.expect_whole();
    }
}

#[test]
fn a_restore_lasts_until_it_is_finished_and_stops_the_old_site() {
    let mut site = Site::new(1, 2);
    site.run(1_000);
    site.shared.failures.set(1.0);
    site.run(3_000);
    site.shared.failures.set(0.0);
    let (old_site, stored) = (site.disks(), site.expect_whole());
    site.start_on(Vec::from_iter(site.fetch().0), true);
    site.run(500);
    site.restart(0);
    site.await_point();
    assert!(site.expect_whole().starts_with(&stored));

    let (window, now) = (site.shared.world.borrow().status(0).restore, site.shared.world.borrow().now);
    let finished = site.world().hosts[0].with(now, |process, _| process.finish_restore()).unwrap();
    assert!(window.is_some() && finished == Ok(window));
    site.run(50);
    site.restart(0);
    site.await_point();
    assert_eq!(site.world().status(0).restore, None);

    let names = site.names("");
    site.start_on(old_site, false);
    site.expect_halt("the backup holds confirmed records");
    assert_eq!((site.names(""), site.world().confirmed()), (names, 0));
}
