//! A store whose objects and names are damaged, lost and swapped, between a keeper's rounds. The process never halts,
//! and a restore gives only records that it wrote.
#![no_main]

use std::cell::RefCell;
use std::io;
use std::time::Duration;

use arbitrary::Arbitrary;
use futures_util::FutureExt;
use libfuzzer_sys::fuzz_target;
use tallow_fuzz::{Damage, Scribe, key};
use tallow_journal::backup::{BackupError, Keeper, News, Reader, Snapshot, Source, Stored};
use tallow_journal::memory::{MemoryDisk, MemoryHistory, Objects, RecordingNetwork};
use tallow_journal::{Disk, FileId, Io, JournalSettings, Process, Service, Sizes};
use tallow_wire::Now;

const SIZES: Sizes = Sizes { sector_bytes: 64, log_bytes: 512 };
/// Short slices and segments.
const KEEPER_SIZES: Sizes = Sizes { log_bytes: 8, ..SIZES };

#[derive(Arbitrary, Debug)]
enum Step {
    Append { length: u8, archive: bool },
    Store,
    Tidy,
    DamageObject(u8, Damage),
    DamageName(u8, Damage),
    Lose(u8),
    Copy { from: u8, over: u8 },
}

/// A process without mirrors, whose writes end at once.
struct Lone(RefCell<(Process<Scribe>, MemoryDisk, Now)>);

impl Lone {
    fn start(disk: MemoryDisk, accept_loss: bool) -> Self {
        let settings =
            JournalSettings { sizes: SIZES, accept_loss, ..JournalSettings::new(key(0), Vec::new(), 1) };
        let process = Process::new(settings, Scribe, Box::<MemoryHistory>::default());
        let lone = Self(RefCell::new((process, disk, Now::default())));
        lone.round(|process, io| process.start(io));
        lone
    }

    fn round<T>(&self, work: impl FnOnce(&mut Process<Scribe>, &mut Io<'_>) -> T) -> T {
        let ((process, disk, now), net) = (&mut *self.0.borrow_mut(), &mut RecordingNetwork::default());
        (now.time, now.wall) = (now.time + Duration::from_secs(1), now.wall + Duration::from_secs(600));
        let outcome = work(process, &mut Io { now: *now, net, disk });
        for _ in 0..10_000 {
            process.end_round(&mut Io { now: *now, net, disk });
            if !disk.finish_write() && process.is_ready() {
                return outcome;
            }
        }
        panic!("the process does not come to rest: {:?}", process.halted());
    }
}

impl Source for &Lone {
    async fn snapshot(&self, stored: Stored) -> Option<Snapshot> {
        self.round(|process, io| process.snapshot(io.now, stored).filter(|it| process.is_committed(it)))
    }

    fn read_archive(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.0.borrow_mut().1.read(FileId::Archive(key(0).public()), offset, length)
    }

    fn report(&self, news: News) {
        self.round(|process, io| process.hear_keeper(io.now.time, news));
    }
}

fn spoil(objects: &Objects, step: Step) -> Option<()> {
    let names = Vec::from_iter(objects.borrow().keys().cloned());
    let name = |index: u8| names.get(usize::from(index).checked_rem(names.len())?);
    let objects = &mut *objects.borrow_mut();
    match step {
        Step::DamageObject(index, damage) => {
            let mut bytes = objects[name(index)?].to_vec();
            damage.apply(&mut bytes);
            objects.insert(name(index)?.clone(), bytes.into())
        }
        Step::DamageName(index, damage) => {
            let (mut new, bytes) = (name(index)?.clone().into_bytes(), objects.remove(name(index)?)?);
            damage.apply(&mut new);
            objects.insert(String::from_utf8_lossy(&new).into(), bytes)
        }
        Step::Lose(index) => objects.remove(name(index)?),
        Step::Copy { from, over } => objects.insert(name(over)?.clone(), objects[name(from)?].clone()),
        Step::Append { .. } | Step::Store | Step::Tidy => None,
    }
    .map(drop)
}

fuzz_target!(|steps: Vec<Step>| {
    let (lone, objects) = (Lone::start(MemoryDisk::default(), false), Objects::default());
    let keeper = Keeper::new(&key(0), KEEPER_SIZES, objects.clone(), &lone);
    for step in steps.into_iter().take(64) {
        match step {
            Step::Append { length, archive } => {
                lone.round(|process, io| process.call(io, |_, cx| Scribe::append(cx, length, archive)))
            }
            Step::Store => keeper.store().now_or_never(),
            Step::Tidy => keeper.tidy().now_or_never(),
            step => spoil(&objects, step),
        };
    }
    match Reader::new(&key(0), objects).read_to_memory(SIZES).now_or_never().expect("nothing waits") {
        Ok((_, files)) => {
            let mut disk = MemoryDisk::default();
            disk.files = files;
            Lone::start(disk, true);
        }
        Err(error) => assert!(matches!(error, BackupError::NoBackup), "{error}"),
    }
});
