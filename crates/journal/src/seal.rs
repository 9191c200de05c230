//! Encrypts what leaves a process for its disk and its mirrors.
//!
//! Each epoch has its own key and counts its own nonces, so neither a twin nor an old disk can repeat one.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use tallow_wire::{SecretKey, hmac};

use crate::epoch::Epoch;

const VERSION: u8 = 1;
/// The version, then the whole length, the epoch's two halves and the nonce, as little-endian `u64`s.
pub const HEADER_BYTES: usize = 33;
pub const TAG_BYTES: usize = 16;
pub const LEAST_SEALED_BYTES: usize = HEADER_BYTES + TAG_BYTES;

/// Where sealed bytes belong. They open nowhere else.
#[derive(Clone, Copy, serde::Serialize)]
pub enum Place {
    Batch { number: u64 },
    Archive { offset: u64 },
}

pub struct Sealer {
    secret: [u8; 32],
    epoch: Epoch,
    key: LessSafeKey,
    sealed: u64,
}

impl Sealer {
    pub fn new(owner: &SecretKey, epoch: Epoch) -> Self {
        let secret = owner.derive("journal");
        Self { secret, epoch, key: key_for(&secret, &epoch), sealed: 0 }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Appends to `out` the pieces of `plain`, sealed as one.
    pub fn seal(&mut self, place: Place, plain: &[&[u8]], out: &mut Vec<u8>) {
        self.sealed += 1;
        let length = HEADER_BYTES + plain.iter().map(|piece| piece.len()).sum::<usize>() + TAG_BYTES;
        out.reserve(length);
        out.push(VERSION);
        for field in [length as u64, self.epoch.number, self.epoch.entropy, self.sealed] {
            out.extend(field.to_le_bytes());
        }
        let start = out.len();
        plain.iter().for_each(|piece| out.extend_from_slice(piece));
        let tag = self.key.seal_in_place_separate_tag(nonce(self.sealed), aad(place), &mut out[start..]);
        out.extend_from_slice(tag.expect("a batch is far below the cipher's limit").as_ref());
    }

    /// Opens what `bytes` begin with, from any epoch, and returns the bytes that follow it too.
    pub fn open<'a>(&self, place: Place, bytes: &'a [u8]) -> Option<(Vec<u8>, &'a [u8])> {
        let [length, number, entropy, count] = header(bytes)?;
        let (sealed, rest) = bytes.split_at_checked(length.try_into().ok()?)?;
        let mut plain = sealed.get(HEADER_BYTES..)?.to_vec();
        let key = key_for(&self.secret, &Epoch { number, entropy });
        let length = key.open_in_place(nonce(count), aad(place), &mut plain).ok()?.len();
        plain.truncate(length);
        Some((plain, rest))
    }
}

/// How long the sealed bytes at the start of `bytes` say that they are.
pub fn sealed_length(bytes: &[u8]) -> Option<u64> {
    header(bytes).map(|[length, ..]| length)
}

/// The run that says that it sealed them.
pub fn sealed_by(bytes: &[u8]) -> Option<Epoch> {
    header(bytes).map(|[_, number, entropy, _]| Epoch { number, entropy })
}

fn header(bytes: &[u8]) -> Option<[u64; 4]> {
    let fields = bytes.strip_prefix(&[VERSION])?.as_chunks().0.first_chunk()?;
    Some(fields.map(u64::from_le_bytes))
}

pub fn key_for(secret: &[u8; 32], purpose: &impl serde::Serialize) -> LessSafeKey {
    let key = UnboundKey::new(&AES_256_GCM, &hmac(secret, &tallow_wire::encode(purpose)));
    LessSafeKey::new(key.expect("a hash is as long as a key"))
}

pub fn nonce(count: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&count.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

fn aad(place: Place) -> Aad<Vec<u8>> {
    Aad::from(tallow_wire::encode(&place))
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLACE: Place = Place::Batch { number: 7 };

    fn sealer(seed: u8, entropy: u64) -> Sealer {
        Sealer::new(&SecretKey::from_seed([seed; 32]), Epoch { number: 1, entropy })
    }

    fn sealed(sealer: &mut Sealer) -> Vec<u8> {
        let mut bytes = Vec::new();
        sealer.seal(PLACE, &[b"owed ", b"900"], &mut bytes);
        bytes
    }

    #[test]
    fn sealed_bytes_open_only_unchanged_in_their_place_for_their_owner() {
        let (bytes, later) = (sealed(&mut sealer(1, 1)), sealer(1, 2));
        assert_eq!(later.open(PLACE, &bytes), Some((b"owed 900".to_vec(), &[][..])));
        assert_eq!(later.open(Place::Batch { number: 8 }, &bytes), None);
        assert_eq!(sealer(2, 1).open(PLACE, &bytes), None);
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(later.open(PLACE, &flipped), None);
            assert_eq!(later.open(PLACE, &bytes[..bit / 8]), None);
        }
    }

    #[test]
    fn neither_a_twin_nor_a_later_batch_repeats_a_key_stream() {
        let (mut first, mut twin) = (sealer(1, 1), sealer(1, 2));
        let [a, b, c] = [sealed(&mut first), sealed(&mut first), sealed(&mut twin)];
        let text = HEADER_BYTES..HEADER_BYTES + 8;
        assert!(a[text.clone()] != b[text.clone()] && a[text.clone()] != c[text]);
    }
}
