//! An ordered set for items that nearly all leave before anybody needs their order.
//!
//! A busy sender puts each payment in three of them for a few milliseconds. Sorting it in and out took a twelfth of its time.

use std::collections::{BTreeSet, VecDeque};

/// A set this small is sorted at once, so a light node keeps no queue.
const ALWAYS_SORTED: usize = 32;
/// Beyond this many, the oldest are sorted. It bounds the work of one call, and the gaps behind an item that stays.
const MAX_UNSORTED: usize = 32_768;

#[derive(Debug)]
pub(crate) struct LazySet<T> {
    sorted: BTreeSet<T>,
    /// In order of arrival.
    unsorted: VecDeque<T>,
    /// Which of those are still there, as the first always is. It is apart, so that a removal reads no cold item.
    is_waiting: VecDeque<bool>,
    first: u64,
}

/// Where an item waited to be sorted, if it did.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Spot(u64);

impl<T> Default for LazySet<T> {
    fn default() -> Self {
        Self { sorted: BTreeSet::new(), unsorted: VecDeque::new(), is_waiting: VecDeque::new(), first: 1 }
    }
}

impl<T: Ord + Copy> LazySet<T> {
    /// The item must not be in the set.
    pub fn insert(&mut self, item: T) -> Spot {
        if self.unsorted.is_empty() && self.sorted.len() < ALWAYS_SORTED {
            return self.insert_sorted(item);
        }
        if self.unsorted.len() == MAX_UNSORTED {
            self.sorted.insert(self.unsorted[0]);
            self.is_waiting[0] = false;
            self.trim();
        }
        self.unsorted.push_back(item);
        self.is_waiting.push_back(true);
        Spot(self.first + self.unsorted.len() as u64 - 1)
    }

    pub fn insert_sorted(&mut self, item: T) -> Spot {
        self.sorted.insert(item);
        Spot::default()
    }

    pub fn remove(&mut self, spot: Spot, item: &T) {
        let waiting =
            spot.0.checked_sub(self.first).and_then(|index| self.is_waiting.get_mut(index as usize));
        if waiting.is_some_and(std::mem::take) {
            self.trim();
        } else {
            self.sorted.remove(item);
        }
    }

    /// Sorts the items that are `wanted`.
    pub fn sort(&mut self, mut wanted: impl FnMut(&T) -> bool) {
        for (item, is_waiting) in self.unsorted.iter().zip(&mut self.is_waiting) {
            if *is_waiting && wanted(item) {
                *is_waiting = false;
                self.sorted.insert(*item);
            }
        }
        self.trim();
    }

    /// Those that have been sorted so far.
    pub fn sorted(&self) -> &BTreeSet<T> {
        &self.sorted
    }

    /// All of them, in no order.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        let unsorted = self.unsorted.iter().zip(&self.is_waiting).filter(|(_, is_waiting)| **is_waiting);
        self.sorted.iter().chain(unsorted.map(|(item, _)| item))
    }

    pub fn pop_sorted(&mut self) -> Option<T> {
        self.sorted.pop_first()
    }

    pub fn is_all_sorted(&self) -> bool {
        self.unsorted.is_empty()
    }

    fn trim(&mut self) {
        while self.is_waiting.pop_front_if(|is_waiting| !*is_waiting).is_some() {
            self.unsorted.pop_front();
            self.first += 1;
        }
        if self.unsorted.is_empty() {
            self.unsorted.shrink_to(ALWAYS_SORTED);
            self.is_waiting.shrink_to(ALWAYS_SORTED);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_that_stay_are_all_listed_and_do_not_make_the_queue_grow() {
        let (mut set, mut kept) = (LazySet::default(), BTreeSet::new());
        for item in (0..4 * MAX_UNSORTED).rev() {
            let spot = set.insert(item);
            if item % 1_000 == 0 {
                kept.insert(item);
            } else {
                set.remove(spot, &item);
            }
            assert!(set.unsorted.len() <= MAX_UNSORTED);
        }
        assert!(!set.is_all_sorted());
        set.sort(|_| true);
        assert!(set.is_all_sorted() && *set.sorted() == kept);
    }
}
