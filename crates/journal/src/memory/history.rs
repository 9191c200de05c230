use std::collections::{HashMap, HashSet};
use std::io;

use crate::{Entry, EntryKey, History};

/// An index that forgets everything, so its process builds it again from the archive at each start.
#[derive(Debug, Default)]
pub struct MemoryHistory {
    values: HashMap<EntryKey, Vec<u8>>,
    /// Oldest first.
    keys: Vec<EntryKey>,
    owners: HashSet<String>,
    indexed: u64,
}

impl History for MemoryHistory {
    fn indexed(&self) -> u64 {
        self.indexed
    }

    fn add(&mut self, entries: Vec<Entry>, end: u64) -> io::Result<()> {
        self.keys.extend(entries.iter().map(|entry| entry.key));
        for entry in entries {
            self.values.insert(entry.key, entry.value);
            self.owners.insert(entry.owner);
        }
        self.indexed = end;
        Ok(())
    }

    fn clear(&mut self) -> io::Result<()> {
        *self = Self::default();
        Ok(())
    }

    fn find(&mut self, key: &EntryKey) -> io::Result<Option<Vec<u8>>> {
        Ok(self.values.get(key).cloned())
    }

    fn has_owner(&mut self, owner: &str) -> io::Result<bool> {
        Ok(self.owners.contains(owner))
    }

    fn values_after(&mut self, place: u64) -> io::Result<(Vec<Vec<u8>>, u64)> {
        let keys = self.keys.iter().skip(place as usize);
        Ok((keys.map(|key| self.values[key].clone()).collect(), self.keys.len() as u64))
    }
}
