//! Writes the index's files. A flush merges only small runs, and each larger merge has a thread of its own, so a flush
//! takes as long with a billion names as with a million.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use tallow_net::Crew;

use super::run::{Run, Slot};
use super::stored::Stored;
use super::{HistoryReader, lock};

/// Each run is this many times as large as the one before. More makes lookups cheaper and merges dearer.
const GROWTH: u64 = 4;
/// The most names that a flush merges itself.
const FLUSH_NAMES: u64 = 1 << 16;
/// A lookup that began before a merge ended is nearly always over after this long.
const LAST_LOOKUP: Duration = Duration::from_millis(5);

/// One of them is there from the start, so a flush never lacks a thread.
pub static THREADS: Crew = Crew::new("history", 16);

pub struct Work {
    is_finished: Arc<AtomicBool>,
    outcome: mpsc::Receiver<io::Result<()>>,
}

impl Work {
    pub fn is_finished(&self) -> bool {
        self.is_finished.load(Relaxed)
    }
}

pub struct Upkeep {
    pub history: HistoryReader,
    /// Held while a manifest is written.
    publishing: Mutex<()>,
    /// Oldest first.
    merges: Mutex<Vec<Merge>>,
    pub is_stopping: AtomicBool,
    /// The last shelving left nothing to do.
    pub has_shelved: AtomicBool,
    /// See [`tallow_journal::History::regain_rows`].
    pub regains_rows: AtomicBool,
}

struct Merge {
    /// Of the run that it writes. It takes in some of the runs before that, and none after.
    id: u64,
    names: u64,
    work: Work,
}

impl Upkeep {
    pub fn new(history: HistoryReader) -> Arc<Self> {
        let (publishing, merges, is_stopping, has_shelved, regains_rows) = Default::default();
        Arc::new(Self { history, publishing, merges, is_stopping, has_shelved, regains_rows })
    }

    pub fn spawn(
        self: &Arc<Self>,
        work: impl FnOnce(&Arc<Self>) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Work> {
        let (upkeep, (sender, outcome), is_finished) =
            (self.clone(), mpsc::channel(), Arc::<AtomicBool>::default());
        let finishing = is_finished.clone();
        THREADS.run(move || {
            let ended = match work(&upkeep) {
                Err(_) if upkeep.is_stopping.load(Relaxed) => Ok(()),
                ended => ended.map_err(|error| upkeep.stored().note_damage(error)),
            };
            drop(upkeep);
            sender.send(ended).ok();
            finishing.store(true, Relaxed);
        })?;
        Ok(Work { is_finished, outcome })
    }

    /// Until a run has its filter, each lookup reads it.
    pub fn load_filters(&self) -> io::Result<()> {
        self.stored()
            .runs
            .iter()
            .filter(|run| run.is_here())
            .try_for_each(|run| run.load_filter(&self.is_stopping))
    }

    pub fn flush(self: &Arc<Self>) -> io::Result<()> {
        self.history.make_rows()?;
        let flushing = {
            let mut layers = self.history.layers();
            let successor = layers.recent.empty_successor();
            let flushing = Arc::new(std::mem::replace(&mut layers.recent, successor));
            layers.flushing.insert(flushing).clone()
        };
        let mut slots = Vec::from_iter(flushing.names.iter().map(|(name, offset)| (*name, *offset)));
        slots.sort_unstable();
        let (id, taken) = self.choose(slots.len() as u64, FLUSH_NAMES)?;
        self.stored().write_rows(&flushing.rows, flushing.start)?;
        self.write(id, slots, taken, |stored| stored.note_rows(&flushing))?;
        self.history.layers().flushing = None;
        self.start_merge()
    }

    fn start_merge(self: &Arc<Self>) -> io::Result<()> {
        // So merges that cannot keep up are still few.
        let most = self.newest_merge()?.map_or(u64::MAX, |(_, names)| names / 2);
        let (id, taken) = self.choose(0, most)?;
        if taken.len() > 1 {
            let names = taken.iter().map(|run| run.shape.names).sum();
            let work = self.spawn(move |it| it.write(id, Vec::new(), taken, |_| {}))?;
            lock(&self.merges).push(Merge { id, names, work });
        }
        Ok(())
    }

    /// The id of a new run, and the runs that it takes in beside `names` new ones: each that is not much larger than all
    /// before it, and that no merge has.
    fn choose(&self, mut names: u64, most: u64) -> io::Result<(u64, Vec<Arc<Run>>)> {
        let (merging, stored) = (self.newest_merge()?.map(|(id, _)| id), self.stored());
        let taken = stored.runs.iter().take_while(|run| {
            let is_due = names == 0 || run.shape.names < names * GROWTH;
            names += run.shape.names;
            is_due && names <= most && Some(run.shape.id) > merging
        });
        let newest = stored.runs.first().map(|run| run.shape.id).max(merging);
        Ok((newest.map_or(0, |id| id + 1), taken.cloned().collect()))
    }

    /// Of those that still run. Fails if one has failed.
    fn newest_merge(&self) -> io::Result<Option<(u64, u64)>> {
        let mut merges = lock(&self.merges);
        merges.extract_if(.., |merge| merge.work.is_finished()).try_for_each(|merge| finish(merge.work))?;
        Ok(merges.last().map(|merge| (merge.id, merge.names)))
    }

    /// Puts one run of `slots` and of all that is `taken` in place of those.
    fn write(
        &self,
        id: u64,
        slots: Vec<Slot>,
        taken: Vec<Arc<Run>>,
        amend: impl FnOnce(&mut Stored),
    ) -> io::Result<()> {
        let folder = self.stored().folder.clone();
        let merged = Run::merge(&folder, (self.history.salt(), id), slots, &taken, &self.is_stopping)?;
        {
            let _turn = lock(&self.publishing);
            let mut stored = self.stored().with_run(merged, &taken);
            amend(&mut stored);
            stored.write_manifest()?;
            self.history.layers().stored = Arc::new(stored);
        }
        // Whoever closes a large run frees its pages, which takes too long for the logic.
        if taken.iter().any(|run| Arc::strong_count(run) > 1) {
            thread::sleep(LAST_LOOKUP);
        }
        taken.into_iter().try_for_each(Run::remove)
    }

    /// Only once no flush runs. A merge that is cut short begins again after a later flush.
    pub fn stop(&self) -> io::Result<()> {
        self.is_stopping.store(true, Relaxed);
        self.finish_merges()
    }

    pub fn finish_merges(&self) -> io::Result<()> {
        lock(&self.merges).drain(..).map(|merge| finish(merge.work)).fold(Ok(()), Result::and)
    }

    pub fn check_running(&self) -> io::Result<()> {
        if self.is_stopping.load(Relaxed) { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) }
    }

    pub fn stored(&self) -> Arc<Stored> {
        self.history.layers().stored.clone()
    }
}

pub fn finish(work: Work) -> io::Result<()> {
    work.outcome.recv().expect("the index's upkeep does not panic")
}
