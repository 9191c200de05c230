//! Room beyond a full window, so that one upstream party cannot shut a link to the others.
//!
//! The window goes to whoever asks first, and bundles of nothing cost nothing. Of the reserve, a party may take only
//! half of what the others leave.

use std::collections::{HashMap, VecDeque};

use crate::store::Party;

#[derive(Debug, Default)]
pub(super) struct Reserve {
    /// Each bundle's place in the stream of bytes, its party and its size.
    bundles: VecDeque<(usize, Party, usize)>,
    by_party: HashMap<Party, usize>,
    pub used: usize,
}

impl Reserve {
    pub fn allows(&self, room: usize, from: Party, bytes: usize) -> bool {
        let own = self.by_party.get(&from).copied().unwrap_or_default();
        own + bytes <= room.saturating_sub(self.used - own) / 2
    }

    pub fn take(&mut self, place: usize, from: Party, bytes: usize) {
        self.bundles.push_back((place, from, bytes));
        *self.by_party.entry(from).or_default() += bytes;
        self.used += bytes;
    }

    pub fn give_back(&mut self, arrived: usize) {
        while let Some((_, from, bytes)) = self.bundles.pop_front_if(|(place, ..)| *place < arrived) {
            let own = self.by_party.get_mut(&from).expect("each bundle is counted");
            *own -= bytes;
            if *own == 0 {
                self.by_party.remove(&from);
            }
            self.used -= bytes;
        }
    }
}
