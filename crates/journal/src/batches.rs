//! The batches of a log. A mirror's client chooses how many there are, so no step here costs more for a longer log.

use std::collections::VecDeque;
use std::ops::Deref;

use bytes::Bytes;
use serde::{Serialize, Serializer};

use crate::seal::{LEAST_SEALED_BYTES, sealed_length};

#[derive(Clone, Debug, Default)]
pub struct Batches {
    /// The first `dropped` are empty, and go once they are the greater part.
    all: Vec<Bytes>,
    dropped: usize,
    /// How many have gone from `all`.
    gone: usize,
    bytes: usize,
    /// Where each group begins among all that were ever added, and its batch's place among those.
    groups: VecDeque<(usize, usize)>,
    groups_end: usize,
}

impl Batches {
    /// By [`weight`].
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Of those, the archive's.
    pub fn group_bytes(&self) -> usize {
        self.groups.front().map_or(0, |(start, _)| self.groups_end - start)
    }

    pub fn push(&mut self, batch: Bytes) {
        if let length @ 1.. = group_of(&batch).len() {
            self.groups.push_back((self.groups_end, self.gone + self.all.len()));
            self.groups_end += length;
        }
        self.bytes += weight(&batch);
        self.all.push(batch);
    }

    pub fn drop_first(&mut self, count: usize) {
        for batch in &mut self.all[self.dropped..][..count] {
            self.bytes -= weight(&std::mem::take(batch));
        }
        self.dropped += count;
        while self.groups.pop_front_if(|(_, place)| *place < self.gone + self.dropped).is_some() {}
        if self.dropped > self.len() {
            self.all = self.all.split_off(self.dropped);
            self.gone += std::mem::take(&mut self.dropped);
        }
    }

    /// The groups from the one that holds their byte number `skip`, and where that one begins.
    pub fn groups_from(&self, skip: usize) -> (usize, impl Iterator<Item = &[u8]>) {
        let origin = self.groups_end - self.group_bytes();
        let begun = self.groups.partition_point(|(start, _)| start - origin <= skip);
        let first = if skip < self.group_bytes() { begun - 1 } else { begun };
        let start = self.groups.get(first).map_or(self.groups_end, |(start, _)| *start);
        (start - origin, self.groups.range(first..).map(|(_, place)| group_of(&self.all[place - self.gone])))
    }

    /// Up to `length` bytes of the groups, end to end, after the first `skip`.
    pub fn read_groups(&self, skip: usize, length: usize) -> Vec<u8> {
        let (start, groups) = self.groups_from(skip);
        let (mut skip, mut bytes) =
            (skip - start, Vec::with_capacity(length.min(self.group_bytes() - start)));
        for group in groups {
            let rest = &group[std::mem::take(&mut skip)..];
            bytes.extend_from_slice(&rest[..rest.len().min(length - bytes.len())]);
            if bytes.len() == length {
                break;
            }
        }
        bytes
    }
}

impl Deref for Batches {
    type Target = [Bytes];

    fn deref(&self) -> &[Bytes] {
        &self.all[self.dropped..]
    }
}

impl FromIterator<Bytes> for Batches {
    fn from_iter<I: IntoIterator<Item = Bytes>>(all: I) -> Self {
        let mut batches = Self::default();
        all.into_iter().for_each(|batch| batches.push(batch));
        batches
    }
}

impl Serialize for Batches {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

/// Its length. One that is too short to be real takes memory all the same.
pub fn weight(batch: &Bytes) -> usize {
    batch.len().max(LEAST_SEALED_BYTES)
}

pub fn total_bytes(batches: &[Bytes]) -> usize {
    batches.iter().map(weight).sum()
}

/// How many there are up to the first that ends beyond `max_bytes`.
pub fn count_up_to(batches: &[Bytes], max_bytes: usize) -> usize {
    let mut taken = 0;
    let fills = |batch: &Bytes| {
        taken += weight(batch);
        taken >= max_bytes
    };
    batches.iter().position(fills).map_or(batches.len(), |last| last + 1)
}

/// A batch's part of the archive, which follows its records.
fn group_of(batch: &[u8]) -> &[u8] {
    sealed_length(batch).and_then(|length| batch.get(length.try_into().ok()?..)).unwrap_or_default()
}
