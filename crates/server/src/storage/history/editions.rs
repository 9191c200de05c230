//! The index as the store has it: the draft of its next edition, and an index that is made of the last.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallow_journal::backup::{Draft, Edition, Volume};
use tallow_wire::{decode, encode};

use super::kept::Kept;
use super::row::{Salt, random};
use super::stored::Stored;
use crate::backup::Library;

/// Its layout is a stored format, and so are those of the files that it names.
#[derive(Serialize, Deserialize)]
pub struct Contents {
    manifest: Vec<u8>,
    pub salts: Vec<Salt>,
    kept: Vec<Kept>,
}

pub type Opened = (Volume, Vec<Volume>, Contents);

pub fn open(library: &Library, edition: Volume) -> io::Result<Opened> {
    let Edition { volumes, contents } =
        decode(&library.read(edition, 0..edition.bytes)?).map_err(io::Error::other)?;
    Ok((edition, volumes, decode(&contents).map_err(io::Error::other)?))
}

impl Stored {
    /// It has no files yet, and reads the store until they have arrived.
    pub fn replaced_by(&self, (edition, volumes, contents): Opened) -> io::Result<Self> {
        let blank = self.cleared()?;
        blank.shelf.amend(|list| {
            list.follow(edition, volumes, contents.salts);
            (list.kept, list.lacks_kept_files, list.local_from) = (contents.kept, true, list.rows_end());
        })?;
        blank.with_manifest(&contents.manifest)
    }

    /// Unless it `goes_on` from a committed edition, the files that its list names may be deleted.
    pub fn draft(self: Arc<Self>, mould: Volume, goes_on: bool) -> Option<Draft> {
        let (list, reached) = (self.shelf.list(), self.empty_successor());
        let (start, mut new) = (list.rows_end(), Vec::new());
        let runs = self.runs.iter().flat_map(|run| run.volumes());
        let files =
            runs.chain(list.kept.iter().map(|kept| (kept.name, kept.bytes))).filter(|(_, bytes)| *bytes > 0);
        let mut volumes = Vec::from_iter(files.map(|(name, bytes)| {
            list.file(name)
                .filter(|_| goes_on)
                .unwrap_or_else(|| *new.push_mut(mould.sibling(name, bytes, false)))
        }));
        new.push(mould.sibling(random(), reached.start.checked_sub(start)?, true));
        volumes.extend(list.rows.iter().map(|(_, volume)| volume).chain(new.last()));
        let salts = [&list.salts[..], &[self.salt()]].concat();
        let contents = encode(&Contents { manifest: self.manifest_bytes(), salts, kept: list.kept.clone() });

        let mut checked = start;
        let read = move |volume: Volume, range: Range<u64>| {
            let length = (range.end - range.start) as usize;
            if volume.is_lasting {
                // Damage that reached the store would stay there.
                checked = self.check_rows(checked, start + range.end)?;
                return self.rows_from(start + range.start, length);
            }
            let Some(kept) = list.kept.iter().find(|kept| kept.name == volume.name) else {
                let read = self.runs.iter().find_map(|run| run.read_volume(volume.name, range.clone()));
                return read.expect("it is of this draft").map_err(|error| self.note_damage(error));
            };
            let mut bytes = vec![0; length];
            File::open(self.folder.join(kept.file_name()))?.read_exact_at(&mut bytes, range.start)?;
            Ok(bytes)
        };
        Some(Draft {
            indexed: reached.indexed,
            edition: Edition { volumes, contents },
            new,
            read: Box::new(read),
        })
    }
}
