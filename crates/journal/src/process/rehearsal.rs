//! A test write on the own disk and on each mirror. A start that claimed an epoch and then found a disk hung or full
//! would have stopped the running copy for nothing.

use super::copies::Copies;
use super::mirrors::{Link, Mirrors};
use super::verdict::{Lack, judge};
use crate::protocol::Report;
use crate::{Disk, JournalSettings};

#[derive(Clone, Copy)]
pub struct Rehearsal {
    /// Reports that carry it were made since this began.
    pub token: u64,
    own_block: u64,
    /// As it was then, since a report is not renewed for each commit.
    everywhere: u64,
    log_bytes: u64,
}

impl Rehearsal {
    pub fn begin(copies: &mut Copies, everywhere: u64, log_bytes: u64) -> Self {
        let (token, own_block) = (copies.mirrors.ask_again(), copies.store.try_disk(copies.key));
        Self { token, own_block, everywhere, log_bytes }
    }

    /// None until the own write has ended. A mirror whose write has not counts as silent.
    pub fn outcome(
        self,
        disk: &mut dyn Disk,
        copies: &mut Copies,
        settings: &JournalSettings,
    ) -> Option<Result<(), Lack>> {
        let voters = copies.mirrors.links.iter_mut().filter(|link| link.seat.votes());
        voters.flat_map(|link| &mut link.connection).for_each(|to| to.try_disk(self.token, self.log_bytes));
        copies.store.flush(disk);
        let has_written =
            |it: &Report| it.token.min(it.condition.tried) >= self.token && !it.condition.is_full;
        let heard = |link: &Link| link.report().filter(has_written);
        copies.store.has_written(self.own_block).then(|| {
            judge(copies, settings, self.everywhere, heard).and_then(|()| find_room(&copies.mirrors, heard))
        })
    }
}

/// A start serves only once most voters hold its log. A run that needs no more room must not be fenced for nothing.
fn find_room(mirrors: &Mirrors, heard: impl Fn(&Link) -> Option<Report>) -> Result<(), Lack> {
    let lacks_room = |link: &&Link| heard(link).is_some_and(|it| it.condition.lacks_room);
    for list in mirrors.lists().filter(|list| !list.has_folder) {
        let with_room = list.mirrors().filter(|link| heard(link).is_some() && !lacks_room(link)).count();
        if let Some(full) = list.mirrors().find(lacks_room).filter(|_| with_room < list.majority()) {
            return Err(Lack::Room(full.endpoint.key));
        }
    }
    Ok(())
}
