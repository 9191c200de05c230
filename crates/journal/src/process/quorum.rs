//! Who votes, how many must agree, and the one test of whether those who answer can be believed.
//!
//! `tests/model` checks these rules exhaustively, and `journal/voters.md` says why they are as they are.

use super::mirrors::{Link, Mirrors, Seat};
use crate::clock::LOST_TIME;
use crate::protocol::{MachineId, Report};

/// One list of voters. During a swap there are two, and each must agree.
#[derive(Clone, Copy)]
pub struct Voters<'a> {
    links: &'a [Link],
    /// The seat that is in this list and not in the other.
    own_seat: Seat,
    pub has_folder: bool,
}

/// The answers from one list.
#[derive(Clone, Copy)]
struct Poll {
    voters: usize,
    heard: usize,
    witnesses: usize,
}

impl Poll {
    /// Whether every majority has a sound voter among those heard, though one that is no witness has gone back.
    fn passes(self, is_vouched: bool) -> bool {
        let majority = majority_of(self.voters);
        let trusted = if is_vouched { self.heard } else { self.witnesses };
        trusted >= majority || self.heard + majority >= self.voters + 2
    }
}

pub fn majority_of(voters: usize) -> usize {
    voters / 2 + 1
}

impl<'a> Voters<'a> {
    pub fn mirrors(self) -> impl Iterator<Item = &'a Link> + Clone {
        self.links.iter().filter(move |link| link.seat == Seat::Member || link.seat == self.own_seat)
    }

    pub fn count(self) -> usize {
        self.mirrors().count() + usize::from(self.has_folder)
    }

    pub fn majority(self) -> usize {
        majority_of(self.count())
    }

    /// So many share a voter with every majority, so nothing commits without them.
    pub fn blocking(self) -> usize {
        self.count() + 1 - self.majority()
    }

    /// The highest value that a majority has reached.
    pub fn reached<T: Ord + Copy>(self, folder: Option<T>, of: impl Fn(&Link) -> Option<T>) -> Option<T> {
        let mut values = Vec::from_iter(self.mirrors().map(of).chain(self.has_folder.then_some(folder)));
        values.sort_unstable();
        values.into_iter().nth_back(self.majority() - 1)?
    }

    /// The data folder always answers, if it is asked.
    fn poll(self, heard: impl Fn(&Link) -> Option<Report>, is_witness: impl Fn(&Link) -> bool) -> Poll {
        let heard = self.mirrors().filter(|link| heard(link).is_some());
        Poll {
            voters: self.count(),
            heard: heard.clone().count() + usize::from(self.has_folder),
            witnesses: heard.filter(|link| is_witness(link)).count(),
        }
    }
}

impl Mirrors {
    /// The one list of voters, or during a swap the old and the new.
    pub fn lists(&self) -> impl Iterator<Item = Voters<'_>> + Clone {
        let own_seats = [Seat::Leaving, Seat::Joining].into_iter().take(1 + usize::from(self.is_swapping()));
        own_seats.map(|own_seat| {
            let has_folder = self.folder == Seat::Member || self.folder == own_seat;
            Voters { links: &self.links, own_seat, has_folder }
        })
    }

    /// Whether a run has filled this mirror since it started, and it has lost no time since. Before this run has a
    /// clock of its own, the other witnesses' stand in.
    pub fn is_witness(&self, link: &Link) -> bool {
        let Some(to) = link.connection.as_ref().filter(|to| to.says_it_is_witness()) else { return false };
        let lost =
            to.clock.zip(self.clock.or_else(|| self.witnesses_clock())).map(|(its, own)| its.gap_to(own));
        link.seat.votes() && lost.is_none_or(|lost| lost < LOST_TIME)
    }

    /// The token of the latest question that a majority have answered under this run's epoch.
    pub fn answered(&self) -> Option<u64> {
        let token = |link: &Link| {
            Some(link.granted().and(link.report()).filter(|it| Some(it.claimed) == self.epoch)?.token)
        };
        self.lists().map(|list| list.reached(Some(self.token), token)).min()?
    }

    /// Whether those that were heard hold all that was ever committed. A data folder is no witness at a start.
    pub fn may_start(&self, heard: impl Fn(&Link) -> Option<Report>) -> bool {
        self.may_start_if(self.is_vouched, heard)
    }

    pub fn may_start_if(&self, is_vouched: bool, heard: impl Fn(&Link) -> Option<Report>) -> bool {
        let passes = |list: Voters<'_>| list.poll(&heard, |link| self.is_witness(link)).passes(is_vouched);
        !self.exist() || self.lists().all(passes)
    }

    /// Whether those that were heard would have shown a later run.
    pub fn may_refill(&self, is_vouched: bool, heard: impl Fn(&Link) -> Option<Report>) -> bool {
        self.lists().all(|list| {
            // A twin may have taken the data folder's seat. Only beside two mirrors has it then fenced every one.
            let has_folder = list.has_folder && list.mirrors().count() == 2;
            let poll = Voters { has_folder, ..list }.poll(&heard, |link| self.is_witness(link));
            Poll { witnesses: poll.witnesses + usize::from(has_folder), ..poll }.passes(is_vouched)
        })
    }

    /// Whether every majority has a witness among the mirrors that were heard, so that the log cannot have gone back.
    pub fn have_witnesses<T>(&self, heard: impl Fn(&Link) -> Option<T>) -> bool {
        let is_witness = |link: &&Link| heard(link).is_some() && self.is_witness(link);
        self.lists().all(|list| list.mirrors().filter(is_witness).count() >= list.blocking())
    }

    /// Whether one snapshot could put a majority back. `own` is this process's machine.
    pub fn share_a_machine(&self, own: Option<MachineId>) -> bool {
        self.lists().any(|list| {
            let mirrors = list.mirrors().filter_map(|link| link.report()?.condition.machine);
            let machines = mirrors.chain(own.filter(|_| list.has_folder));
            machines
                .clone()
                .any(|one| machines.clone().filter(|other| *other == one).count() >= list.majority())
        })
    }

    /// A voter that has not answered, for a message. One that the config does not name comes last.
    pub fn silent_voter(&self, heard: impl Fn(&Link) -> Option<Report>) -> Option<&Link> {
        let silent = self.voters().filter(|link| heard(link).is_none());
        silent.min_by_key(|link| !self.is_configured(link))
    }
}
