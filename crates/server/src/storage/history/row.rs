//! Rows, and the names that lead to them.

use std::hash::{BuildHasher, RandomState};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher13;
use tallow_journal::{Entry, EntryKey};

/// A salted hash of a key, an owner or an offset.
pub type Name = u128;

/// Keeps customers from choosing keys that crowd one bucket, or a value that passes for a row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Salt(pub u64);

pub fn random() -> u64 {
    RandomState::new().hash_one(0)
}

impl Salt {
    pub fn random() -> Self {
        Self(random())
    }

    pub fn name_key(self, key: &EntryKey) -> Name {
        SipHasher13::new_with_keys(self.0, 0).hash(key).into()
    }

    pub fn name_owner(self, owner: &str) -> Name {
        SipHasher13::new_with_keys(self.0, 1).hash(owner.as_bytes()).into()
    }

    /// For a bucket's checksum, so that it passes in no other index, run or place.
    pub fn seed(self, run: u64, bucket: u64) -> u32 {
        SipHasher13::new_with_keys(self.0, 3).hash([run, bucket].map(u64::to_le_bytes).as_flattened()).h1
            as u32
    }

    /// Leads to the row that the one at `offset` replaced.
    pub fn name_replaced_by(self, offset: u64) -> Name {
        SipHasher13::new_with_keys(self.0, 2).hash(&offset.to_le_bytes()).into()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Row {
    /// The same owner's row before this one.
    pub previous: Option<u64>,
    pub entry: Entry,
}

impl Row {
    pub const LARGEST_BYTES: usize = Entry::MAX_VALUE_BYTES + 1024;

    pub fn encode(&self, salt: Salt) -> Vec<u8> {
        encode_checked(self, salt.0 as u32)
    }

    pub fn encode_into(&self, salt: Salt, bytes: &mut Vec<u8>) {
        append_checked(self, salt.0 as u32, bytes);
    }

    /// The row that `bytes` begin with.
    pub fn decode(bytes: &[u8], salt: Salt) -> Option<Self> {
        decode_checked(bytes, salt.0 as u32)
    }
}

/// A length and a checksum, four bytes each.
pub const HEADER_BYTES: usize = 8;

pub fn encode_checked(value: &impl Serialize, seed: u32) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    append_checked(value, seed, &mut bytes);
    bytes
}

fn append_checked(value: &impl Serialize, seed: u32, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    bytes.extend([0; HEADER_BYTES]);
    tallow_wire::encode_into(value, bytes);
    let (header, body) = bytes[start..].split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&checksum(body, seed));
}

pub fn decode_checked<T: DeserializeOwned>(bytes: &[u8], seed: u32) -> Option<T> {
    let body = bytes.get(HEADER_BYTES..checked_length(bytes)?)?;
    (bytes[4..HEADER_BYTES] == checksum(body, seed)).then(|| tallow_wire::decode(body).ok())?
}

/// The whole length of what `bytes` begin with.
pub fn checked_length(bytes: &[u8]) -> Option<usize> {
    Some(HEADER_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

pub fn checksum(bytes: &[u8], seed: u32) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}
