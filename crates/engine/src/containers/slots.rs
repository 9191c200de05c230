//! Numbered places that can be emptied and used again.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

/// A new value takes the lowest free number. That depends only on which numbers are in use, so a replay from a
/// checkpoint gives out the same numbers as the run that wrote it.
#[derive(Debug)]
pub(crate) struct Slots<T> {
    /// Boxed, so that a gap costs little. The last is never empty.
    values: Vec<Option<Box<T>>>,
    gaps: BTreeSet<usize>,
}

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Self { values: Vec::new(), gaps: BTreeSet::new() }
    }
}

impl<T> Slots<T> {
    pub fn next_free(&self) -> usize {
        self.gaps.first().copied().unwrap_or(self.values.len())
    }

    pub fn insert(&mut self, number: usize, value: T) {
        self.gaps.extend(self.values.len()..number);
        self.gaps.remove(&number);
        self.values.resize_with(self.values.len().max(number + 1), || None);
        assert!(self.values[number].replace(Box::new(value)).is_none(), "a number is given out twice");
    }

    pub fn remove(&mut self, number: usize) -> T {
        let value = self.values[number].take().expect("the number is in use");
        self.gaps.insert(number);
        while self.values.pop_if(|last| last.is_none()).is_some() {
            self.gaps.pop_last();
        }
        self.values.shrink_to(self.values.len() * 4);
        *value
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        self.values.iter().enumerate().filter_map(|(number, value)| Some((number, value.as_deref()?)))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.values.iter_mut().filter_map(Option::as_deref_mut)
    }
}

impl<T> Index<usize> for Slots<T> {
    type Output = T;
    fn index(&self, number: usize) -> &T {
        self.values[number].as_deref().expect("the number is in use")
    }
}

impl<T> IndexMut<usize> for Slots<T> {
    fn index_mut(&mut self, number: usize) -> &mut T {
        self.values[number].as_deref_mut().expect("the number is in use")
    }
}
