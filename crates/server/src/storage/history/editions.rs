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

pub type Opened = (Volume, Edition, Contents);

pub fn open(library: &Library, volume: Volume) -> io::Result<Opened> {
    let edition: Edition = decode(&library.read(volume, 0..volume.bytes)?).map_err(io::Error::other)?;
    let contents = decode(&edition.contents).map_err(io::Error::other)?;
    Ok((volume, edition, contents))
}

impl Stored {
    /// It has no files yet, and reads the store until they have arrived.
    pub fn replaced_by(&self, (volume, edition, contents): Opened) -> io::Result<Self> {
        let blank = self.cleared()?;
        blank.shelf.amend(|list| {
            list.follow(volume, edition, contents.salts);
            (list.kept, list.lacks_kept_files, list.local_from) = (contents.kept, true, list.rows_end());
        })?;
        blank.with_manifest(&contents.manifest)
    }

    pub fn can_draft(&self, least: u64) -> bool {
        !self.shelf.list().lacks_kept_files && self.has_its_runs() && self.empty_successor().indexed >= least
    }

    /// The rows from `start` on are new.
    /// Unless it `goes_on` from a committed edition, the files that its list names may be deleted.
    pub fn draft(self: Arc<Self>, mould: Volume, goes_on: bool, start: u64) -> Option<Draft> {
        let (list, reached) = (self.shelf.list(), self.empty_successor());
        let mut new = Vec::new();
        let runs = self.runs.iter().flat_map(|run| run.volumes());
        let files =
            runs.chain(list.kept.iter().map(|kept| (kept.name, kept.bytes))).filter(|(_, bytes)| *bytes > 0);
        let mut volumes = Vec::from_iter(files.map(|(name, bytes)| {
            list.file(name)
                .filter(|_| goes_on)
                .unwrap_or_else(|| *new.push_mut(mould.sibling(name, bytes, false)))
        }));
        new.push(mould.sibling(random(), reached.start.checked_sub(start)?, true));
        let mut relics = list.rows_before(start);
        let sound = relics.split_off(if goes_on { list.relics } else { relics.len() });
        volumes.extend(sound.iter().map(|(volume, _)| volume).chain(new.last()));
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
            edition: Edition { volumes, relics, contents },
            new,
            read: Box::new(read),
        })
    }
}
