use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use tallow_wire::{SecretKey, WallTime, decode, encode};

use super::{MemoryHistory, Objects};
use crate::backup::{Draft, Edition, Retention, Volume, Volumes};
use crate::{Entry, EntryKey, History, Whereabouts};

/// What has been fetched stays at hand for this many rounds.
const ROUNDS_AT_HAND: u64 = 2_000;
/// What is fetched again stays until so many others have been. That is the real cache's rule, at a small size.
const FETCHES_AT_HAND: u64 = 64;

/// A [`MemoryHistory`] that has editions. What one of them holds takes a round or two to fetch, unless it is to stay.
pub struct ShelvedHistory {
    all: MemoryHistory,
    store: Volumes<Objects>,
    stays: fn(&Entry) -> bool,
    /// The edition that it follows, how far that reaches, and its rows.
    followed: (Option<Volume>, u64, Vec<Volume>),
    /// Each with its end.
    groups: Vec<(Vec<Entry>, u64)>,
    /// Each entry that has left, with its last fetch.
    away: HashMap<EntryKey, Option<Fetch>>,
    fetches: u64,
    round: u64,
}

#[derive(Clone, Copy)]
struct Fetch {
    number: u64,
    /// The round from which the entry is at hand.
    from: u64,
    is_first: bool,
}

impl ShelvedHistory {
    pub fn new(key: &SecretKey, objects: Objects, stays: fn(&Entry) -> bool) -> Self {
        let (all, followed, groups, away, fetches, round) = Default::default();
        Self { all, store: Volumes::new(key, objects), stays, followed, groups, away, fetches, round }
    }

    fn draft_from(&self, from: u64, earlier: &[Volume], mould: Volume, least: u64) -> Option<Draft> {
        let indexed = Some(self.indexed()).filter(|it| *it >= least)?;
        let bytes = encode(&self.groups[self.groups.partition_point(|(_, end)| *end <= from)..]);
        let new = vec![mould.sibling(indexed, bytes.len() as u64, true)];
        let edition = Edition { volumes: [earlier, &new].concat(), ..Edition::default() };
        let read = move |_, range: std::ops::Range<u64>| {
            Ok(bytes[range.start as usize..range.end as usize].to_vec())
        };
        Some(Draft { indexed, edition, new, read: Box::new(read) })
    }

    fn read<T: serde::de::DeserializeOwned>(&self, volume: Volume) -> io::Result<T> {
        let reading = pin!(self.store.read(volume, 0..volume.bytes));
        let Poll::Ready(read) = reading.poll(&mut Context::from_waker(Waker::noop())) else {
            unreachable!("this store answers at once");
        };
        decode(&read.map_err(io::Error::other)?).map_err(io::Error::other)
    }
}

impl History for ShelvedHistory {
    fn indexed(&self) -> u64 {
        self.all.indexed()
    }

    fn add(&mut self, entries: Vec<Entry>, end: u64) -> io::Result<()> {
        entries.iter().for_each(|entry| _ = self.away.remove(&entry.key));
        self.groups.push((entries.clone(), end));
        self.all.add(entries, end)
    }

    fn clear(&mut self) -> io::Result<()> {
        (self.followed, self.groups, self.away) = Default::default();
        self.all.clear()
    }

    fn find(&mut self, key: &EntryKey) -> io::Result<Option<Vec<u8>>> {
        self.all.find(key)
    }

    fn fetch(&mut self, key: &EntryKey, waits_for: Whereabouts) -> Whereabouts {
        // As if a filter had let a new key past.
        let is_known = self.all.find(key).is_ok_and(|found| found.is_some());
        if !is_known && self.followed.0.is_some() && key[0] < 32 {
            self.away.entry(*key).or_default();
        }
        let place = if is_known { Whereabouts::InStore } else { Whereabouts::OnDisk };
        let Some(last) = self.away.get_mut(key) else { return Whereabouts::AtHand };
        let is_first = last.is_none();
        last.take_if(|it| {
            self.round > it.from + ROUNDS_AT_HAND
                && (it.is_first || self.fetches >= it.number + FETCHES_AT_HAND)
        });
        let fetch = last.get_or_insert_with(|| {
            self.fetches += 1;
            Fetch { number: self.fetches, from: self.round + 2, is_first }
        });
        if self.round < fetch.from && place > waits_for { place } else { Whereabouts::AtHand }
    }

    fn follow(&mut self, retention: Retention) -> io::Result<()> {
        self.round += 1;
        let is_news =
            |it: &crate::backup::Shelved| Some(it.edition) != self.followed.0 && it.indexed <= self.indexed();
        let Some(shelved) = retention.shelved.filter(is_news) else { return Ok(()) };
        // A standby's log may be so old that its edition has gone.
        let Ok(Edition { volumes, .. }) = self.read(shelved.edition) else { return Ok(()) };
        self.followed.0 = Some(shelved.edition);
        if shelved.indexed >= self.followed.1 {
            for (entries, end) in self.groups.iter().filter(|(_, end)| *end > self.followed.1) {
                for entry in entries {
                    match *end <= shelved.indexed && !(self.stays)(entry) {
                        true => self.away.insert(entry.key, None),
                        false => self.away.remove(&entry.key),
                    };
                }
            }
            (self.followed.1, self.followed.2) = (shelved.indexed, volumes);
        }
        Ok(())
    }

    fn adopt(&mut self, retention: Retention) -> io::Result<bool> {
        let edition = self.read::<Edition>(retention.edition().expect("a floor has its edition"));
        let Ok(Edition { volumes, .. }) = edition else { return Ok(false) };
        self.clear()?;
        for volume in volumes {
            let groups: Vec<(Vec<Entry>, u64)> = self.read(volume)?;
            groups.into_iter().try_for_each(|(entries, end)| self.add(entries, end))?;
        }
        self.follow(retention).map(|()| true)
    }

    fn began_at(&mut self) -> Option<WallTime> {
        self.groups.iter().flat_map(|(entries, _)| entries).next().map(|entry| entry.at)
    }

    fn draft(&mut self, last: Option<Volume>, mould: Volume, least: u64) -> Option<Draft> {
        let (edition, from, volumes) = &self.followed;
        (last.is_none() || last == *edition).then(|| self.draft_from(*from, volumes, mould, least))?
    }

    fn redraft(&mut self, mould: Volume, least: u64) -> Option<Draft> {
        self.draft_from(0, &[], mould, least)
    }

    fn has_owner(&mut self, owner: &str) -> io::Result<bool> {
        self.all.has_owner(owner)
    }

    fn values_after(&mut self, place: u64) -> io::Result<(Vec<Vec<u8>>, u64)> {
        self.all.values_after(place)
    }
}
