//! A test write on the own disk and on each mirror. A start that claimed an epoch and then found a disk hung would
//! have stopped the running copy for nothing.

use super::copies::Copies;
use super::mirrors::Link;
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
}

impl Rehearsal {
    pub fn begin(copies: &mut Copies, everywhere: u64) -> Self {
        Self { token: copies.mirrors.ask_again(), own_block: copies.store.try_disk(copies.key), everywhere }
    }

    /// None until the own write has ended. A mirror whose write has not counts as silent.
    pub fn outcome(
        self,
        disk: &mut dyn Disk,
        copies: &mut Copies,
        settings: &JournalSettings,
    ) -> Option<Result<(), Lack>> {
        let voters = copies.mirrors.links.iter_mut().filter(|link| link.seat.votes());
        voters.flat_map(|link| &mut link.connection).for_each(|to| to.try_disk(self.token));
        copies.store.flush(disk);
        let has_written = |report: &Report| {
            report.token >= self.token
                && report.condition.is_none_or(|it| it.tried >= self.token && !it.is_full)
        };
        let heard = |link: &Link| link.report().filter(has_written);
        copies.store.has_written(self.own_block).then(|| judge(copies, settings, self.everywhere, heard))
    }
}
