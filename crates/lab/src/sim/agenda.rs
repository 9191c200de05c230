//! Things that are due, in an order that a seed fixes.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use tallow_wire::Time;

/// Items that are due at the same time come out in the order in which they went in.
pub struct Agenda<T> {
    items: BinaryHeap<Item<T>>,
    added: u64,
}

struct Item<T> {
    due: (Time, u64),
    value: T,
}

impl<T> Agenda<T> {
    pub fn add(&mut self, at: Time, value: T) {
        self.added += 1;
        self.items.push(Item { due: (at, self.added), value });
    }

    pub fn next_due(&self) -> Option<Time> {
        self.items.peek().map(|item| item.due.0)
    }

    pub fn pop_due(&mut self, now: Time) -> Option<T> {
        self.next_due().filter(|due| *due <= now)?;
        self.items.pop().map(|item| item.value)
    }
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { items: BinaryHeap::new(), added: 0 }
    }
}

impl<T> Ord for Item<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.due.cmp(&self.due)
    }
}

impl<T> PartialOrd for Item<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Item<T> {
    fn eq(&self, other: &Self) -> bool {
        self.due == other.due
    }
}

impl<T> Eq for Item<T> {}
