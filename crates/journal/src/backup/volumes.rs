//! Files in the store of which any range can be read by itself. They hold the history's index.

use std::ops::Range;

use aws_lc_rs::aead::{Aad, LessSafeKey};
use serde::{Deserialize, Serialize};
use tallow_wire::{SecretKey, decode};

use super::objects::{Digest, Object};
use super::shelf::Shelf;
use super::{BackupError, Bucket};
use crate::epoch::Epoch;
use crate::seal::{TAG_BYTES, key_for, nonce};

/// Each is sealed by itself.
pub const BLOCK_BYTES: u64 = 16 << 10;
/// Each is an object.
pub const PART_BYTES: u64 = 8 << 20;
const SEALED_BLOCK_BYTES: u64 = BLOCK_BYTES + TAG_BYTES as u64;

/// A file that never changes. Its layout is a stored format, as are the two below.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Volume {
    /// Within its run, it stands for these bytes alone.
    pub name: u64,
    pub bytes: u64,
    /// It holds rows, and is never deleted.
    pub is_lasting: bool,
    pub(crate) stored_in: Epoch,
}

/// An index as it once was.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Edition {
    pub volumes: Vec<Volume>,
    /// The first volumes of rows, each with how much of it is used. They had left the disk when the store was found
    /// to have lost something, so they could not be stored again, and may be missing.
    pub relics: Vec<(Volume, u64)>,
    /// The index's own word on what they hold.
    #[serde(with = "serde_bytes")]
    pub contents: Vec<u8>,
}

/// What the journal records of its latest edition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shelved {
    pub edition: Volume,
    /// How far into the archive it reaches.
    pub indexed: u64,
    /// It is kept for whoever has just begun to read it.
    pub(crate) previous: Option<Volume>,
    /// Release 7ee4699c had the copies drop the archive before this. It never rises, since the store is one place.
    pub(crate) floor: super::objects::Anchor,
}

/// A piece of a volume. Its seals take the place of a digest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Part(pub Volume, pub u64);

impl Volume {
    /// Another of the same run.
    pub fn sibling(self, name: u64, bytes: u64, is_lasting: bool) -> Self {
        Self { name, bytes, is_lasting, ..self }
    }

    pub(super) fn parts(self) -> impl Iterator<Item = Part> {
        (0..self.bytes.div_ceil(PART_BYTES)).map(move |number| Part(self, number))
    }
}

impl Edition {
    pub(super) fn parts(&self) -> impl Iterator<Item = Part> {
        self.relic_parts().map(|(part, _)| part).chain(self.volumes.iter().copied().flat_map(Volume::parts))
    }

    /// Each with how much of it is used.
    pub(super) fn relic_parts(&self) -> impl Iterator<Item = (Part, u64)> {
        self.relics.iter().flat_map(|&(volume, used)| {
            let parts = volume.parts().take_while(move |part| part.range().start < used);
            parts.map(move |part| (part, used.min(part.range().end) - part.range().start))
        })
    }
}

impl Part {
    pub const LASTING_FOLDER: &str = "rows";

    pub fn range(self) -> Range<u64> {
        self.1 * PART_BYTES..self.0.bytes.min((self.1 + 1) * PART_BYTES)
    }
}

impl Object for Part {
    const FOLDER: &str = "index";

    fn folder(&self) -> &str {
        if self.0.is_lasting { Self::LASTING_FOLDER } else { Self::FOLDER }
    }

    fn digest(&self) -> Digest {
        [self.0.bytes, self.1]
    }

    fn fields(&self) -> Vec<u64> {
        let Volume { name, is_lasting, stored_in, .. } = self.0;
        vec![stored_in.number, stored_in.entropy, name, is_lasting.into()]
    }

    fn from_fields(fields: &[u64], [bytes, part]: Digest) -> Option<Self> {
        let [number, entropy, name, is_lasting] = *fields.as_array()?;
        Some(Self(
            Volume { name, bytes, is_lasting: is_lasting > 0, stored_in: Epoch { number, entropy } },
            part,
        ))
    }
}

/// Only reads.
pub struct Volumes<B>(Shelf<B>);

impl<B: Bucket> Volumes<B> {
    pub fn new(key: &SecretKey, bucket: B) -> Self {
        Self(Shelf::new(key, bucket))
    }

    pub async fn read(&self, volume: Volume, range: Range<u64>) -> Result<Vec<u8>, BackupError> {
        self.0.read(volume, range).await
    }
}

impl<B: Bucket> Shelf<B> {
    fn key_of(&self, volume: Volume) -> LessSafeKey {
        key_for(&self.secret, &("volume", volume))
    }

    pub(super) async fn read(&self, volume: Volume, range: Range<u64>) -> Result<Vec<u8>, BackupError> {
        let start = range.start - range.start % BLOCK_BYTES;
        let end = volume.bytes.min(range.end.next_multiple_of(BLOCK_BYTES));
        let mut plain = Vec::with_capacity((end - start) as usize);
        for part in (start / PART_BYTES..end.div_ceil(PART_BYTES)).map(|number| Part(volume, number)) {
            let blocks = start.max(part.range().start)..end.min(part.range().end);
            plain.extend(self.confirm(&part, || self.read_blocks(part, blocks.clone())).await?);
        }
        plain.truncate((range.end - start) as usize);
        plain.drain(..(range.start - start) as usize);
        Ok(plain)
    }

    async fn read_blocks(
        &self,
        part: Part,
        Range { start, end }: Range<u64>,
    ) -> Result<Vec<u8>, BackupError> {
        let (key, name, first) = (self.key_of(part.0), self.name(&part), part.range().start);
        let sealed = |at: u64| at - first + (at - first).div_ceil(BLOCK_BYTES) * TAG_BYTES as u64;
        let read = self.bucket.get(&name, Some(sealed(start)..sealed(end))).await;
        let bytes = read.map_err(BackupError::Store)?.ok_or_else(|| BackupError::Missing(name.clone()))?;
        let mut plain = Vec::with_capacity((end - start) as usize);
        for (number, block) in (start / BLOCK_BYTES..).zip(bytes.chunks(SEALED_BLOCK_BYTES as usize)) {
            let mut block = block.to_vec();
            let Ok(opened) = key.open_in_place(nonce(number), Aad::empty(), &mut block) else { break };
            plain.extend_from_slice(opened);
        }
        if start + plain.len() as u64 == end { Ok(plain) } else { Err(BackupError::Damaged(name)) }
    }

    /// With its own volume among the others.
    pub(super) async fn open(&self, volume: Volume) -> Result<Edition, BackupError> {
        let bytes = self.read(volume, 0..volume.bytes).await?;
        let mut edition: Edition = decode(&bytes).map_err(super::reader::unusable)?;
        edition.volumes.push(volume);
        Ok(edition)
    }

    /// It counts as stored only once it has been read back.
    pub(super) async fn put_part(&self, part: Part, plain: Vec<u8>) -> Result<(), BackupError> {
        let key = self.key_of(part.0);
        let mut sealed =
            Vec::with_capacity(plain.len().div_ceil(BLOCK_BYTES as usize) * TAG_BYTES + plain.len());
        for (number, block) in (part.range().start / BLOCK_BYTES..).zip(plain.chunks(BLOCK_BYTES as usize)) {
            let start = sealed.len();
            sealed.extend_from_slice(block);
            let tag = key.seal_in_place_separate_tag(nonce(number), Aad::empty(), &mut sealed[start..]);
            sealed.extend_from_slice(tag.expect("a block is far below the cipher's limit").as_ref());
        }
        drop(plain);
        self.put_checked(&part, sealed, self.read(part.0, part.range())).await
    }
}
