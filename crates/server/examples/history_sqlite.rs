//! Times SQLite as the history's index: `cargo run --release -p tallow-server --example history_sqlite -- FOLDER ENTRIES`.

use std::fs;
use std::path::Path;
use std::time::Instant;

use anyhow::Context;
use tallow_journal::{Entry, EntryKey, History};
use tallow_wire::{WallTime, sha256};

const BATCH: u64 = 300;
const VALUE_BYTES: usize = 160;
const LOOKUPS: u64 = 200_000;

fn key(number: u64) -> EntryKey {
    *sha256(&number.to_le_bytes()).first_chunk().expect("a hash is longer than a key")
}

fn entry(number: u64) -> Entry {
    let owner = format!("account-{}", number % 1_000);
    Entry { key: key(number), owner, at: WallTime(number), value: vec![7; VALUE_BYTES] }
}

fn time<T>(what: &str, count: u64, work: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let began = Instant::now();
    let result = work()?;
    println!("{what}: {:.2} µs", began.elapsed().as_secs_f64() * 1e6 / count as f64);
    Ok(result)
}

fn counter(file: &str, name: &str) -> anyhow::Result<u64> {
    let text = fs::read_to_string(file)?;
    let line = text.lines().find_map(|line| line.strip_prefix(name)).context("no such counter")?;
    Ok(line.trim_end_matches("kB").trim().parse()?)
}

fn main() -> anyhow::Result<()> {
    let [_, parent, entries] = &std::env::args().collect::<Vec<_>>()[..] else {
        anyhow::bail!("give a folder and a number of entries");
    };
    let (scratch, entries) = (tempfile::tempdir_in(Path::new(parent))?, entries.parse::<u64>()?);
    let folder = scratch.path().join("history");

    time("add an entry, until its flush is over", entries, || {
        let mut index = HistoryIndex::open(&folder)?;
        for first in (0..entries).step_by(BATCH as usize) {
            let end = entries.min(first + BATCH);
            index.add((first..end).map(entry).collect(), end)?;
        }
        Ok(())
    })?;
    println!("written for each entry: {} bytes", counter("/proc/self/io", "write_bytes:")? / entries);

    let mut index = time("open", 1, || Ok(HistoryIndex::open(&folder)?))?;
    let (kept, reader) = (index.indexed(), index.reader());
    for (what, first, step) in [("miss", entries, 1), ("hit", 0, kept / LOOKUPS)] {
        let keys: Vec<_> = (0..LOOKUPS).map(|count| key(first + count * step)).collect();
        time(what, LOOKUPS, || Ok(keys.iter().try_for_each(|key| index.find(key).map(drop))?))?;
    }
    time("a page of 100", 1_000, || {
        Ok((0..1_000).try_for_each(|number| reader.page(&entry(number).owner, None, 100).map(drop))?)
    })?;
    println!("peak memory: {} MiB", counter("/proc/self/status", "VmHWM:")? >> 10);
    Ok(())
}

struct HistoryIndex(std::rc::Rc<rusqlite::Connection>, Vec<Entry>);

impl HistoryIndex {
    /// As many as the real index gathers for one flush.
    const TRANSACTION: usize = 10_000;

    fn open(path: &Path) -> rusqlite::Result<Self> {
        let db = rusqlite::Connection::open(path)?;
        db.execute_batch(
            "pragma locking_mode = exclusive; pragma journal_mode = wal; pragma synchronous = normal;
             create table if not exists entry (key blob unique, owner text, at integer, value blob);
             create index if not exists by_owner on entry (owner);",
        )?;
        Ok(Self(db.into(), Vec::new()))
    }

    fn reader(&self) -> Self {
        Self(self.0.clone(), Vec::new())
    }

    fn page(&self, owner: &str, _: Option<u64>, limit: i64) -> rusqlite::Result<Vec<Vec<u8>>> {
        let mut query =
            self.0.prepare_cached("select value from entry where owner = ? order by rowid desc limit ?")?;
        query.query_map((owner, limit), |row| row.get(0))?.collect()
    }

    fn write(&mut self) -> rusqlite::Result<()> {
        let transaction = self.0.unchecked_transaction()?;
        let mut insert = self.0.prepare_cached("insert or replace into entry values (?, ?, ?, ?)")?;
        for entry in self.1.drain(..) {
            insert.execute((entry.key, entry.owner, entry.at.0 as i64, entry.value))?;
        }
        transaction.commit()
    }
}

impl History for HistoryIndex {
    fn indexed(&self) -> u64 {
        self.0.query_row("select max(rowid) from entry", [], |row| row.get::<_, i64>(0)).unwrap_or(0) as u64
    }

    fn add(&mut self, entries: Vec<Entry>, _: u64) -> std::io::Result<()> {
        self.1.extend(entries);
        if self.1.len() >= Self::TRANSACTION { self.write().map_err(std::io::Error::other) } else { Ok(()) }
    }

    fn find(&mut self, key: &EntryKey) -> std::io::Result<Option<Vec<u8>>> {
        use rusqlite::OptionalExtension;
        let query = self.0.prepare_cached("select value from entry where key = ?");
        query
            .and_then(|mut query| query.query_row([key], |row| row.get(0)).optional())
            .map_err(std::io::Error::other)
    }
}
