//! Where answers wait for the records that they depend on.

use std::collections::VecDeque;

use crate::Position;

/// Lets items out in the order that they went in, each once its position is durable.
#[derive(Debug)]
pub struct Gate<T>(VecDeque<(Position, T)>);

impl<T> Default for Gate<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Gate<T> {
    pub fn hold(&mut self, until: Position, item: T) {
        self.0.push_back((until, item));
    }

    pub fn release(&mut self, committed: Position) -> Option<T> {
        self.0.pop_front_if(|(until, _)| *until <= committed).map(|(_, item)| item)
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&T) -> bool) {
        self.0.retain(|(_, item)| is_wanted(item));
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
