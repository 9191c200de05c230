//! The batch numbers of nodes that have no account yet, from which they too can tell that their books are old.
//!
//! Anybody can call, so these cost the hub no disk and bounded memory. A number that is forgotten harms nobody else.

use std::collections::HashMap;

use tallow_wire::PublicKey;

/// A number lasts until at least this many other keys have given one.
const REMEMBERED: usize = 16_384;

#[derive(Default)]
pub(crate) struct Guests {
    recent: HashMap<PublicKey, u64>,
    older: HashMap<PublicKey, u64>,
}

impl Guests {
    pub fn sequence(&self, key: PublicKey) -> u64 {
        self.recent.get(&key).or(self.older.get(&key)).copied().unwrap_or(0)
    }

    pub fn note(&mut self, key: PublicKey, sequence: u64) {
        self.recent.insert(key, sequence.max(self.sequence(key)));
        if self.recent.len() > REMEMBERED {
            self.older = std::mem::take(&mut self.recent);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_keys_takes_bounded_room_and_the_latest_are_kept() {
        let (mut guests, last) = (Guests::default(), 5 * REMEMBERED);
        let key = |number: usize| PublicKey(tallow_wire::hmac(b"", &number.to_le_bytes()));
        (1..=last).for_each(|number| guests.note(key(number), 7));
        assert!(guests.recent.len() + guests.older.len() <= 2 * REMEMBERED + 1);
        assert!((last - REMEMBERED..=last).all(|number| guests.sequence(key(number)) == 7));
    }
}
