//! The end of the index, which is not on disk yet.

use rustc_hash::FxHashMap;

use super::row::Name;
use super::steps::Steps;

pub struct Recent {
    /// Where `rows` will lie in the file of rows.
    pub start: u64,
    pub rows: Vec<u8>,
    /// A name is a salted hash already.
    pub names: FxHashMap<Name, u64>,
    /// How far into the archive the rows reach.
    pub indexed: u64,
    /// Of all rows, and not only these.
    pub steps: Steps,
}

impl Recent {
    pub fn new(start: u64, indexed: u64, steps: Steps) -> Self {
        Self { start, rows: Vec::new(), names: FxHashMap::default(), indexed, steps }
    }

    pub fn end(&self) -> u64 {
        self.start + self.rows.len() as u64
    }

    pub fn empty_successor(&self) -> Self {
        Self::new(self.end(), self.indexed, self.steps.clone())
    }

    pub fn append(&mut self, successor: Self) {
        if self.rows.is_empty() {
            *self = successor;
            return;
        }
        self.rows.extend(successor.rows);
        self.names.extend(successor.names);
        (self.indexed, self.steps) = (successor.indexed, successor.steps);
    }

    pub fn rows_from(&self, offset: u64) -> Option<&[u8]> {
        self.rows.get(offset.checked_sub(self.start)? as usize..)
    }
}
