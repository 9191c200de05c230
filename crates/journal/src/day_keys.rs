//! A key for each day, so that destroying the early ones erases what they sealed, wherever its copies lie.
//!
//! Each key is a hash of the one before. So the journal records only the first that is left, and no earlier one follows
//! from it, or from the process's own key.

use std::sync::{Arc, Mutex, PoisonError};

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, UnboundKey};
use serde::{Deserialize, Serialize};
use tallow_wire::{WallTime, hmac};

use crate::seal::nonce;

const DAY_MS: u64 = 86_400_000;
/// In days since 1970. An earlier or later date is a wrong clock's, and shares the nearest key.
const FIRST_DAY: u64 = 20_454;
const LAST_DAY: u64 = FIRST_DAY + 73_000;

/// Its layout is a stored format.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstKey {
    day: u64,
    key: [u8; 32],
}

#[derive(Clone)]
pub struct DayKeys {
    pub(crate) first: FirstKey,
    /// Those that follow it, as far as they have been needed.
    later: Arc<Mutex<Vec<[u8; 32]>>>,
}

impl FirstKey {
    pub(crate) fn new(random: [u8; 32]) -> Self {
        Self { day: FIRST_DAY, key: random }
    }

    /// What began before this has been erased.
    pub fn erased_before(self) -> Option<WallTime> {
        (self.day > FIRST_DAY).then_some(WallTime(self.day * DAY_MS))
    }
}

impl std::fmt::Debug for FirstKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("FirstKey").field("day", &self.day).finish_non_exhaustive()
    }
}

impl std::fmt::Debug for DayKeys {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.first.fmt(f)
    }
}

impl From<FirstKey> for DayKeys {
    fn from(first: FirstKey) -> Self {
        Self { first, later: Arc::default() }
    }
}

/// These open nothing that a journal has sealed.
impl Default for DayKeys {
    fn default() -> Self {
        FirstKey::new([0; 32]).into()
    }
}

impl DayKeys {
    /// Under the key of the day of `at`, or else the first that is left.
    pub fn seal(&self, at: WallTime, mut plain: Vec<u8>) -> Vec<u8> {
        let at = at.0.clamp(self.first.day * DAY_MS, LAST_DAY * DAY_MS);
        // With this cipher, two that share a nonce show only whether they are the same.
        let sealed =
            cipher(self.key(at / DAY_MS)).seal_in_place_append_tag(nonce(at), Aad::empty(), &mut plain);
        sealed.expect("an entry is far below the cipher's limit");
        plain.extend(at.to_le_bytes());
        plain
    }

    /// None once it has been erased.
    pub fn open(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        let (sealed, at) = sealed.split_last_chunk()?;
        let at = Some(u64::from_le_bytes(*at))
            .filter(|at| (self.first.day..=LAST_DAY).contains(&(at / DAY_MS)))?;
        Some(
            cipher(self.key(at / DAY_MS))
                .open_in_place(nonce(at), Aad::empty(), &mut sealed.to_vec())
                .ok()?
                .to_vec(),
        )
    }

    /// What is left without the days before that of `at`.
    pub(crate) fn first_from(&self, at: WallTime) -> FirstKey {
        let day = (at.0 / DAY_MS).clamp(self.first.day, LAST_DAY);
        FirstKey { day, key: self.key(day) }
    }

    fn key(&self, day: u64) -> [u8; 32] {
        let Some(place) = ((day - self.first.day) as usize).checked_sub(1) else { return self.first.key };
        let mut later = self.later.lock().unwrap_or_else(PoisonError::into_inner);
        while later.len() <= place {
            let next = hmac(later.last().unwrap_or(&self.first.key), b"next day");
            later.push(next);
        }
        later[place]
    }
}

fn cipher(key: [u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &key).expect("a hash is as long as a key"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn erasing_takes_the_earlier_days_and_no_other() {
        let (keys, midnight) = (DayKeys::from(FirstKey::new([7; 32])), (FIRST_DAY + 400) * DAY_MS);
        let sealed = [0, midnight - 1, midnight, u64::MAX].map(|at| keys.seal(WallTime(at), b"Amina".into()));
        let readable =
            |keys: &DayKeys| sealed.each_ref().map(|it| keys.open(it).is_some_and(|it| it == b"Amina"));
        let left = DayKeys::from(keys.first_from(WallTime(midnight + 5)));
        assert_eq!([readable(&keys), readable(&left)], [[true; 4], [false, false, true, true]]);
        assert_eq!(left.first_from(WallTime(0)), left.first);
        assert!(left.open(&left.seal(WallTime(0), b"late".into())).is_some());
    }
}
