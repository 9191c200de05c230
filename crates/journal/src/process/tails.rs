//! The file that keeps batches which one copy had and the journal did not, for an operator to look through.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallow_wire::{Malformed, SecretKey, decode, encode};

use crate::log::{Log, Tail};
use crate::seal::{Place, Sealer, sealed_length};
use crate::{Entry, FileId, Write};

/// Its layout is a stored format.
#[derive(Serialize, Deserialize)]
struct Saved<'a> {
    /// Where in the archive its entries would have gone.
    offset: u64,
    tail: Tail<'a>,
}

/// `log` shares the batches before `tail`, and its archive ends at `archive_end`.
pub fn saving(tail: Tail<'_>, log: &Log, archive_end: u64) -> Write {
    let group_bytes =
        |batch: &Bytes| batch.len() as u64 - sealed_length(batch).unwrap_or(0).min(batch.len() as u64);
    let later = log.batches.iter().skip(tail.after.saturating_sub(log.base) as usize).map(group_bytes).sum();
    let file = FileId::Tail { epoch: tail.epoch.number, tip: tail.mark().tip };
    let bytes = encode(&Saved { offset: archive_end.saturating_sub(later), tail });
    Write { file, offset: 0, bytes, truncates: false, drops: false }
}

/// The rows of history in such a file.
pub fn read_tail(key: &SecretKey, file: &[u8]) -> Result<Vec<Entry>, Malformed> {
    let Saved { mut offset, tail } = decode(file)?;
    let (sealer, mut entries) = (Sealer::new(key, tail.epoch), Vec::new());
    let unreadable = |why: &str| Malformed(why.into());
    for (count, batch) in (1..).zip(tail.batches.iter()) {
        let number = tail.after.saturating_add(count);
        let opened = sealer.open(Place::Batch { number }, batch);
        let (_, group) = opened.ok_or_else(|| unreadable("it is damaged, or sealed with another key"))?;
        if !group.is_empty() {
            let opened = sealer.open(Place::Archive { offset }, group);
            let (plain, _) =
                opened.ok_or_else(|| unreadable("its history parted from the journal's before it begins"))?;
            entries.extend(decode::<Vec<Entry>>(&plain)?);
            offset = offset.saturating_add(group.len() as u64);
        }
    }
    Ok(entries)
}
