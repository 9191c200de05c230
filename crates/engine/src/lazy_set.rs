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
    /// In order of arrival. The first is never a gap.
    unsorted: VecDeque<Option<T>>,
    first: u64,
}

/// Where an item waited to be sorted, if it did.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Spot(u64);

impl<T> Default for LazySet<T> {
    fn default() -> Self {
        Self { sorted: BTreeSet::new(), unsorted: VecDeque::new(), first: 1 }
    }
}

impl<T: Ord> LazySet<T> {
    /// The item must not be in the set.
    pub fn insert(&mut self, item: T) -> Spot {
        if self.unsorted.is_empty() && self.sorted.len() < ALWAYS_SORTED {
            return self.insert_sorted(item);
        }
        if self.unsorted.len() == MAX_UNSORTED {
            self.sorted.extend(self.unsorted[0].take());
            self.trim();
        }
        self.unsorted.push_back(Some(item));
        Spot(self.first + self.unsorted.len() as u64 - 1)
    }

    pub fn insert_sorted(&mut self, item: T) -> Spot {
        self.sorted.insert(item);
        Spot::default()
    }

    pub fn remove(&mut self, spot: Spot, item: &T) {
        let waiting = spot.0.checked_sub(self.first).and_then(|index| self.unsorted.get_mut(index as usize));
        if waiting.and_then(Option::take).is_some() {
            self.trim();
        } else {
            self.sorted.remove(item);
        }
    }

    /// Sorts the items that are `wanted`.
    pub fn sort(&mut self, mut wanted: impl FnMut(&T) -> bool) {
        self.sorted.extend(self.unsorted.iter_mut().filter_map(|item| item.take_if(|item| wanted(item))));
        self.trim();
    }

    /// Those that have been sorted so far.
    pub fn sorted(&self) -> &BTreeSet<T> {
        &self.sorted
    }

    pub fn pop_sorted(&mut self) -> Option<T> {
        self.sorted.pop_first()
    }

    pub fn is_all_sorted(&self) -> bool {
        self.unsorted.is_empty()
    }

    fn trim(&mut self) {
        while self.unsorted.pop_front_if(|item| item.is_none()).is_some() {
            self.first += 1;
        }
        if self.unsorted.is_empty() {
            self.unsorted.shrink_to(ALWAYS_SORTED);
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
