//! Brings the own archive, and the index of the history, up to the adopted log's checkpoint.

use std::collections::BTreeSet;

use tallow_wire::PublicKey;

use super::archive::index_groups;
use super::copies::Copies;
use crate::failure::Failure;
use crate::protocol::{ARCHIVE_PIECE_BYTES, Reply, Request};
use crate::seal::{Sealer, sealed_length};
use crate::store::read_archive;
use crate::{Disk, History};

#[derive(Default)]
pub struct Repair {
    /// It has more to do at once.
    pub busy: bool,
    /// Where the own archive was last found damaged.
    damaged_at: Option<u64>,
    /// The mirrors whose archives are damaged there too, and the one that is being tried.
    unsound: BTreeSet<PublicKey>,
    source: Option<PublicKey>,
}

impl Repair {
    /// Does a round's share, and returns whether both reach to `settled`.
    pub fn step(
        &mut self,
        disk: &mut dyn Disk,
        copies: &mut Copies,
        (history, sealer): (&mut dyn History, &Sealer),
        settled: u64,
    ) -> Result<bool, Failure> {
        self.busy = false;
        if copies.store.is_archiving(copies.key) {
            return Ok(false);
        }
        if copies.own().archived < settled {
            return self.fetch(disk, copies, settled).map(|()| false);
        }
        let offset = history.indexed();
        if offset >= settled {
            return Ok(true);
        }
        self.busy = true;
        let mut bytes = read_archive(disk, copies.key, offset..settled.min(offset + ARCHIVE_PIECE_BYTES))?;
        let first =
            sealed_length(&bytes).filter(|length| (bytes.len() as u64..=settled - offset).contains(length));
        if let Some(length) = first {
            bytes = read_archive(disk, copies.key, offset..offset + length)?;
        }
        index_groups(history, sealer, &bytes)?;
        if history.indexed() == offset {
            self.discard_from(offset, copies)?;
        }
        Ok(false)
    }

    fn discard_from(&mut self, offset: u64, copies: &mut Copies) -> Result<(), Failure> {
        if !copies.mirrors.exist() {
            return Err(Failure::ArchiveLost(offset));
        }
        tracing::warn!(offset, "the archive is damaged: fetching it from a mirror");
        if self.damaged_at.replace(offset) == Some(offset) {
            self.unsound.extend(self.source);
        } else {
            self.unsound.clear();
        }
        copies.store.change(copies.key).archived = offset;
        Ok(())
    }

    fn fetch(&mut self, disk: &mut dyn Disk, copies: &mut Copies, settled: u64) -> Result<(), Failure> {
        let (offset, links) = (copies.own().archived, &mut copies.mirrors.links);
        let all_heard = links.iter().all(|link| link.granted().is_some());
        let mut sound = links.iter_mut().filter(|link| !self.unsound.contains(&link.endpoint.key));
        let source = sound.find(|link| link.granted().is_some_and(|copy| copy.archived >= settled));
        let Some((key, session)) = source.and_then(|link| Some((link.endpoint.key, link.session.as_mut()?)))
        else {
            return if all_heard { Err(Failure::ArchiveLost(offset)) } else { Ok(()) };
        };
        match session.read(Request::ReadArchive { offset }) {
            Some(Reply::Archive { offset: read, bytes }) if read == offset && !bytes.is_empty() => {
                self.source = Some(key);
                copies.store.write_archive(disk, copies.key, offset, bytes.into_vec());
            }
            stale => self.busy = stale.is_some(),
        }
        Ok(())
    }
}
