//! What a witness remembers across its node's deaths, and the file that holds it.
//!
//! The file is a version byte and a list of [`Changes`]. A round's changes are written before its frames
//! leave, and never synced: they survive SIGKILL, and cost one system call.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tallow_engine::frame::BundleId;
use tallow_money::{Ppm, Total};
use tallow_wire::{NodeId, WallTime, decode, encode_into};

use super::arrivals::Arrival;
use super::flights::Flight;
use crate::report::Histogram;
use crate::scenario::Act;

const VERSION: u8 = 8;
/// The file is written afresh once this much, and as much again as its first entry, follows that entry.
const SLACK_BYTES: usize = 256 * 1024;

/// One lane, as the wire at one node showed it. Fulfills count once, and only if their preimages fit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneTally {
    /// Fulfills that reached the node in time: the most that it can owe.
    pub heard: Total,
    /// Those of them that it passed on or said it had stored: the least that it can owe.
    pub acknowledged: Total,
    /// Fulfills that the node sent: the least that it has earned.
    pub answered: Total,
    /// Prepares that it never answered or had before, which it may have earned too.
    pub unanswered: Total,
    /// Bundles that it sent for itself or an honest peer, and that were neither acknowledged nor rejected: the most
    /// that it can have lost on the lane with no hostile neighbour's help.
    pub honestly_unended: Total,
    /// The same for bundles that it forwarded for this lane's peer, if that is hostile, as they came in.
    pub left_unended: Total,
    /// The peer's packets that the node's ILP client fulfilled in time, and those of them that the node said it had
    /// paid for, or refused to.
    pub client_fulfilled: Total,
    pub client_paid: Total,
    pub client_refused: Total,
    /// Bundles that it sent or forwarded over one of the lane's caps.
    pub over_cap: u32,
    /// Bundles that it sent beyond the credit that the hub had reported.
    pub over_credit: u32,
    /// Bundles that it relayed in one method, and of which it kept more or less than its fee.
    pub wrong_fee: u32,
    /// Prepares that it sent under the id of a flight that was still open.
    pub sent_twice: u32,
    /// Flights that it gave up asking for, though the next hop had not answered.
    pub dropped: u32,
    /// The peer's early bundles that it called durable before their marks had come.
    pub passed_unmarked: u32,
    /// Bundles for which it gave the next hop more extra time than their sources had given.
    pub over_extended: u32,
    /// Flights that were unended when its operator closed the lane, and that it has neither acknowledged nor seen rejected.
    pub cut_off: Total,
    /// How many of those it has given up.
    pub judged: u32,
    /// Their value, with that of overdue ones whose Rejects may have come too late.
    pub judged_value: Total,
}

impl LaneTally {
    pub fn plus(self, other: Self) -> Self {
        Self {
            heard: self.heard + other.heard,
            acknowledged: self.acknowledged + other.acknowledged,
            answered: self.answered + other.answered,
            unanswered: self.unanswered + other.unanswered,
            honestly_unended: self.honestly_unended + other.honestly_unended,
            left_unended: self.left_unended + other.left_unended,
            client_fulfilled: self.client_fulfilled + other.client_fulfilled,
            client_paid: self.client_paid + other.client_paid,
            client_refused: self.client_refused + other.client_refused,
            over_cap: self.over_cap + other.over_cap,
            over_credit: self.over_credit + other.over_credit,
            wrong_fee: self.wrong_fee + other.wrong_fee,
            sent_twice: self.sent_twice + other.sent_twice,
            dropped: self.dropped + other.dropped,
            passed_unmarked: self.passed_unmarked + other.passed_unmarked,
            over_extended: self.over_extended + other.over_extended,
            cut_off: self.cut_off + other.cut_off,
            judged: self.judged + other.judged,
            judged_value: self.judged_value + other.judged_value,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PriceTally {
    /// Snapshots that the node accepted although they were expired, superseded, future-dated or forged.
    pub bad_snapshots: u64,
    /// Bundles that it converted and forwarded when the readings that it had were all too old.
    pub stale_swaps: u64,
}

/// A whole second on the node's wall clock, and a lane.
type Slot = (WallTime, usize);

/// Names a bundle among those that a node has sent, or among those that it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub peer: usize,
    pub id: BundleId,
}

#[derive(Debug, Default)]
pub struct Record {
    tallies: Vec<LaneTally>,
    arrivals: FxHashMap<Key, Arrival>,
    flights: FxHashMap<Key, Flight>,
    pub prices: PriceTally,
    /// The fee that the node last confirmed or was seen to keep, and those that its operator has ordered since. Empty until an order.
    fees: Vec<Ppm>,
    /// The highest that the node could have used from each maker.
    sequences: BTreeMap<NodeId, u64>,
    /// What fulfilled conversions brought in, less what they paid out.
    pub swapped: BTreeMap<Slot, i128>,
    pub lags_ms: Histogram,
    pub tries: BTreeMap<Act, u64>,
    log: Option<Log>,
}

#[derive(Debug)]
struct Log {
    path: PathBuf,
    file: File,
    room: usize,
    unwritten: Changes,
    buffer: Vec<u8>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Changes {
    tallies: Vec<(usize, LaneTally)>,
    arrivals: Vec<(Key, Option<Arrival>)>,
    flights: Vec<(Key, Option<Flight>)>,
    prices: Option<PriceTally>,
    fees: Option<Vec<Ppm>>,
    sequences: Vec<(NodeId, u64)>,
    swapped: Vec<(Slot, i128)>,
    lags_ms: Histogram,
    tries: BTreeMap<Act, u64>,
}

impl Record {
    pub fn new(lanes: usize) -> Self {
        Self { tallies: vec![LaneTally::default(); lanes], ..Self::default() }
    }

    /// Adds what is in the file, if there is one. A last entry that SIGKILL cut short is dropped.
    pub fn load(&mut self, path: &Path) -> io::Result<()> {
        let foreign = || io::Error::other(format!("{} is not this node's witness file", path.display()));
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            bytes => bytes?,
        };
        let mut rest = bytes.strip_prefix(&[VERSION]).ok_or_else(foreign)?;
        while let Some((changes, after)) = next_entry(rest) {
            for (lane, tally) in changes.tallies {
                *self.tallies.get_mut(lane).ok_or_else(foreign)? = tally;
            }
            changes.arrivals.into_iter().for_each(|(key, it)| _ = apply(&mut self.arrivals, key, it));
            changes.flights.into_iter().for_each(|(key, it)| _ = apply(&mut self.flights, key, it));
            self.prices = changes.prices.unwrap_or(self.prices);
            changes.fees.into_iter().for_each(|fees| self.fees = fees);
            self.sequences.extend(changes.sequences);
            self.swapped.extend(changes.swapped);
            self.lags_ms.merge(&changes.lags_ms);
            self.tries.extend(changes.tries);
            rest = after;
        }
        Ok(())
    }

    /// Replaces the file with the whole record, and keeps it up to date from now on.
    pub fn keep_in(&mut self, path: PathBuf) -> io::Result<()> {
        let tallies = self.tallies.iter().copied().enumerate().collect();
        let arrivals = self.arrivals().map(|(key, it)| (key, Some(it))).collect();
        let flights = self.flights().map(|(key, it)| (key, Some(it))).collect();
        let mut buffer = vec![VERSION];
        let sequences = self.sequences.clone().into_iter().collect();
        let swapped = self.swapped.clone().into_iter().collect();
        let (prices, fees) = (Some(self.prices), Some(self.fees.clone()));
        let (lags_ms, tries) = (self.lags_ms.clone(), self.tries.clone());
        push_entry(
            &mut buffer,
            &Changes { tallies, arrivals, flights, prices, fees, sequences, swapped, lags_ms, tries },
        );
        let fresh = path.with_extension("new");
        let mut file = File::create(&fresh)?;
        file.write_all(&buffer)?;
        fs::rename(fresh, &path)?;
        let room = buffer.len() + SLACK_BYTES;
        self.log = Some(Log { path, file, room, unwritten: Changes::default(), buffer });
        Ok(())
    }

    pub fn write(&mut self) -> io::Result<()> {
        let Some(Log { path, file, room, unwritten, buffer }) = &mut self.log else { return Ok(()) };
        // Forgotten bundles can wait: remembering one for too long is harmless. So can sequence numbers.
        if unwritten.tallies.is_empty()
            && unwritten.prices.is_none()
            && unwritten.fees.is_none()
            && unwritten.tries.is_empty()
            && unwritten.flights.is_empty()
        {
            return Ok(());
        }
        unwritten.tallies.iter_mut().for_each(|(lane, tally)| *tally = self.tallies[*lane]);
        buffer.clear();
        push_entry(buffer, unwritten);
        unwritten.tallies.clear();
        unwritten.arrivals.clear();
        unwritten.flights.clear();
        (unwritten.prices, unwritten.fees) = (None, None);
        unwritten.sequences.clear();
        unwritten.swapped.clear();
        unwritten.tries.clear();
        unwritten.lags_ms = Histogram::default();
        let Some(left) = room.checked_sub(buffer.len()) else {
            // A successor has put its own file there, and nothing that this instance does now counts.
            if fs::metadata(&*path)?.ino() != file.metadata()?.ino() {
                self.log = None;
                return Ok(());
            }
            let path = path.clone();
            return self.keep_in(path);
        };
        *room = left;
        file.write_all(buffer)
    }

    /// It reaches the file with the next tally.
    pub fn add_lag(&mut self, lag: Duration) {
        let unwritten = self.log.as_mut().map(|log| &mut log.unwritten.lags_ms);
        unwritten.into_iter().chain([&mut self.lags_ms]).for_each(|lags| lags.add(lag.as_millis() as i64, 1));
    }

    pub fn tally(&self, lane: usize) -> &LaneTally {
        &self.tallies[lane]
    }

    pub fn tally_mut(&mut self, lane: usize) -> &mut LaneTally {
        if let Some(Log { unwritten: Changes { tallies, .. }, .. }) = &mut self.log
            && !tallies.iter().rev().any(|(changed, _)| *changed == lane)
        {
            tallies.push((lane, LaneTally::default()));
        }
        &mut self.tallies[lane]
    }

    pub fn count_prices(&mut self, count: impl FnOnce(&mut PriceTally)) {
        count(&mut self.prices);
        if let Some(log) = &mut self.log {
            log.unwritten.prices = Some(self.prices);
        }
    }

    pub fn fees(&self) -> &[Ppm] {
        &self.fees
    }

    pub fn set_fees(&mut self, fees: Vec<Ppm>) {
        if let Some(log) = &mut self.log {
            log.unwritten.fees = Some(fees.clone());
        }
        self.fees = fees;
    }

    pub fn sequence(&self, maker: NodeId) -> Option<u64> {
        self.sequences.get(&maker).copied()
    }

    pub fn raise_sequence(&mut self, maker: NodeId, sequence: u64) {
        if Some(sequence) > self.sequence(maker) {
            self.sequences.insert(maker, sequence);
            if let Some(Log { unwritten: Changes { sequences, .. }, .. }) = &mut self.log {
                sequences.retain(|(other, _)| *other != maker);
                sequences.push((maker, sequence));
            }
        }
    }

    pub fn swap(&mut self, wall: WallTime, lane: usize, change: i128) {
        let slot = (WallTime(wall.0 - wall.0 % 1000), lane);
        let net = self.swapped.entry(slot).or_default();
        *net += change;
        if let Some(log) = &mut self.log {
            log.unwritten.swapped.push((slot, *net));
        }
    }

    pub fn add_tries(&mut self, act: Act, tries: u64) {
        let total = self.tries.entry(act).or_default();
        *total += tries;
        if let Some(log) = &mut self.log {
            log.unwritten.tries.insert(act, *total);
        }
    }

    pub fn arrival(&self, key: &Key) -> Option<Arrival> {
        self.arrivals.get(key).copied()
    }

    pub fn arrivals(&self) -> impl Iterator<Item = (Key, Arrival)> {
        self.arrivals.iter().map(|(key, arrival)| (*key, *arrival))
    }

    /// Gives what it replaces.
    pub fn set_arrival(&mut self, key: Key, arrival: Option<Arrival>) -> Option<Arrival> {
        self.log.iter_mut().for_each(|log| log.unwritten.arrivals.push((key, arrival)));
        apply(&mut self.arrivals, key, arrival)
    }

    pub fn flight(&self, key: &Key) -> Option<Flight> {
        self.flights.get(key).copied()
    }

    pub fn flights(&self) -> impl Iterator<Item = (Key, Flight)> {
        self.flights.iter().map(|(key, flight)| (*key, *flight))
    }

    /// Gives what it replaces.
    pub fn set_flight(&mut self, key: Key, flight: Option<Flight>) -> Option<Flight> {
        self.log.iter_mut().for_each(|log| log.unwritten.flights.push((key, flight)));
        apply(&mut self.flights, key, flight)
    }
}

fn apply<T>(map: &mut FxHashMap<Key, T>, key: Key, value: Option<T>) -> Option<T> {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    }
}

fn push_entry(bytes: &mut Vec<u8>, changes: &Changes) {
    let start = bytes.len();
    bytes.extend([0; 4]);
    encode_into(changes, bytes);
    let length = (bytes.len() - start - 4) as u32;
    bytes[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

fn next_entry(bytes: &[u8]) -> Option<(Changes, &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (entry, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some((decode(entry).ok()?, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_outlives_its_process_and_its_file_stays_small() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("witness");
        let key = |id| Key { peer: 0, id: BundleId(id) };
        let mut record = Record::new(2);
        record.keep_in(path.clone()).unwrap();
        for id in 1..=50_000 {
            record.set_arrival(key(id - 1), None);
            record.set_arrival(key(id), Some(Arrival::Fulfilled { repeat: None }));
            record.tally_mut(1).answered += Total(1);
            record.write().unwrap();
        }
        let torn = [fs::read(&path).unwrap(), vec![40, 0, 0, 0, 1]].concat();
        assert!(torn.len() < 2 * SLACK_BYTES);
        fs::write(&path, torn).unwrap();

        let mut read = Record::new(2);
        read.load(&path).unwrap();
        assert_eq!(read.tally(1).answered, Total(50_000));
        assert_eq!(read.arrivals, FxHashMap::from_iter([(key(50_000), Arrival::Fulfilled { repeat: None })]));
    }
}
