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
        let has_written = |report: &Report| {
            report.token >= self.token
                && report.condition.is_none_or(|it| it.tried >= self.token && !it.is_full)
        };
        let heard = |link: &Link| link.report().filter(has_written);
        copies.store.has_written(self.own_block).then(|| {
            judge(copies, settings, self.everywhere, heard).and_then(|()| find_room(&copies.mirrors, heard))
        })
    }
}

/// With standbys a start serves only once two mirrors hold its log. A primary goes on with one, and must not be fenced.
fn find_room(mirrors: &Mirrors, heard: impl Fn(&Link) -> Option<Report>) -> Result<(), Lack> {
    let lacks_room = |link: &&Link| heard(link).and_then(|it| it.condition).is_some_and(|it| it.lacks_room);
    for list in mirrors.lists().filter(|_| mirrors.has_standbys) {
        let with_room = list.clone().filter(|link| heard(link).is_some() && !lacks_room(link)).count();
        if let Some(full) = list.clone().find(lacks_room).filter(|_| with_room < 2) {
            return Err(Lack::Room(full.endpoint.key));
        }
    }
    Ok(())
}
