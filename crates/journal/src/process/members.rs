//! Which mirrors a journal's commits count on, and how one is replaced while it runs.
//!
//! A swap takes two records. The first names the old list and the new, and from then on a commit or a start needs a
//! quorum of both. The second names the new list alone, and is written only once the first is committed. With one
//! record, a run that knew only the old list and one that knew only the new could both commit.

use std::time::Duration;

use tallow_wire::{Network, Time, earliest};

use super::connection::Connection;
use super::folder::LEAST_WITHOUT_FOLDER;
use super::mirrors::{Link, Listing, Mirrors, Seat};
use super::quorum::majority_of;
use crate::clock::LOST_TIME;
use crate::store::Summary;

/// A mirror that has been down, or behind and getting no further, for this long is replaced, if there is a spare.
const LOST: Duration = Duration::from_secs(5);

/// One step after another, a running process's swaps.
#[derive(Default)]
pub struct Swaps {
    /// The members have changed, or this run has yet to name them, so the next batch must.
    pub is_unrecorded: bool,
    /// The batch that last named a change. None until this run's first.
    pub recorded_in: Option<u64>,
}

/// What a swap waits for.
pub struct Progress<F> {
    pub safe_tip: Option<u64>,
    /// Whether a copy holds all that every other is known to.
    pub is_filled: F,
}

impl Swaps {
    /// Whether all that has been decided is committed.
    pub fn is_settled(&self, safe_tip: Option<u64>) -> bool {
        !self.is_unrecorded && safe_tip >= self.recorded_in
    }

    pub fn step(
        &mut self,
        now: Time,
        net: &mut dyn Network,
        mirrors: &mut Mirrors,
        progress: Progress<impl Fn(Summary) -> bool>,
    ) {
        mirrors.links.iter_mut().for_each(|link| link.note_health(now));
        self.is_unrecorded |= self.recorded_in.is_none();
        if !self.is_settled(progress.safe_tip) {
            return;
        }
        mirrors.links.iter_mut().for_each(|link| link.has_just_joined = link.seat == Seat::Joining);
        if mirrors.is_swapping() {
            mirrors.reseat(Seat::Joining, Seat::Member);
            mirrors.reseat(Seat::Leaving, Seat::Spare);
            if mirrors.folder == Seat::Leaving {
                mirrors.folder = Seat::Spare;
            }
            mirrors.release_spares(net);
            self.is_unrecorded = true;
            return tracing::info!("the voters have changed");
        }
        let (members, wanted) = (mirrors.voters().count(), mirrors.wanted.mirrors.len());
        // It waits for a mirror that is to take its place.
        let folder_leaves = mirrors.has_standbys && mirrors.folder == Seat::Member;
        if folder_leaves
            && members >= wanted.max(LEAST_WITHOUT_FOLDER)
            && could_commit(mirrors.voters(), false)
        {
            (mirrors.folder, self.is_unrecorded) = (Seat::Leaving, true);
            return;
        }
        let awaits_new = mirrors.wanted_mirrors().any(|link| !link.seat.votes());
        let links = &mut mirrors.links;
        let seated = || links.iter().enumerate().filter(|(_, link)| link.seat == Seat::Member);
        let lost = seated().filter(|(_, link)| link.is_lost(now)).min_by_key(|(_, link)| link.lost_at);
        let dropped = seated().find(|(_, link)| {
            link.listing.is_none() || members > wanted && link.listing != Some(Listing::Mirror)
        });
        let (is_urgent, unwanted) = (lost.is_some(), lost.or(dropped).map(|(index, _)| index));
        if let Some((old, _)) = dropped.filter(|_| members > wanted)
            && could_commit(
                seated().filter(|(index, _)| *index != old).map(|(_, link)| link),
                mirrors.folder.votes(),
            )
        {
            links[old].seat = Seat::Leaving;
            self.is_unrecorded = true;
            return;
        }
        let has_room = unwanted.is_some() || members < wanted;
        match links.iter().position(|link| link.seat == Seat::Filling) {
            Some(new) if has_room && links[new].is_worth_filling(now) => {
                let is_caught_up = links[new].connection.as_ref().is_some_and(|to| to.is_caught_up(now));
                if is_caught_up && links[new].granted().is_some_and(progress.is_filled) {
                    unwanted.into_iter().for_each(|old| links[old].seat = Seat::Leaving);
                    links[new].seat = Seat::Joining;
                    if folder_leaves && unwanted.is_none() {
                        mirrors.folder = Seat::Leaving;
                    }
                    self.is_unrecorded = true;
                }
            }
            Some(new) => {
                links[new].seat = Seat::Spare;
                // The next spare gets its turn.
                links[new..].rotate_left(1);
                mirrors.release_spares(net);
            }
            None if has_room => {
                // A place that is not lost is kept for the mirror that is wanted.
                let is_ready = |link: &&mut Link| {
                    let is_meant = is_urgent || !awaits_new || link.listing == Some(Listing::Mirror);
                    link.seat == Seat::Spare && link.report().is_some() && is_meant
                };
                if let Some(new) = links.iter_mut().find(is_ready) {
                    tracing::warn!(new = %new.endpoint.key, "replacing a mirror with a spare");
                    new.seat = Seat::Filling;
                    // It is claimed in the next round, which an idle process would not have.
                    mirrors.ask_again();
                }
            }
            None => {}
        }
    }
}

/// A swap whose new list cannot commit would stop the journal, and could not be taken back.
fn could_commit<'a>(mirrors: impl Iterator<Item = &'a Link> + Clone, has_folder: bool) -> bool {
    let working = mirrors.clone().flat_map(|link| &link.connection).filter(|to| to.takes_writes());
    working.count() + usize::from(has_folder) >= majority_of(mirrors.count() + usize::from(has_folder))
}

impl Link {
    /// A mirror may answer while its disk hangs or fails, so only what it makes durable counts.
    fn note_health(&mut self, now: Time) {
        let archived = self.granted().map_or(self.archived, |copy| copy.archived);
        let has_grown = archived > std::mem::replace(&mut self.archived, archived);
        self.has_refused |= self.connection.as_ref().is_some_and(|to| to.refusal.is_some());
        // A long log is not durable until all of it has been sent. It is sent again after each refusal, so then that
        // shows nothing.
        let is_filling = |to: &Connection| to.channel.is_blocked() && !self.has_refused;
        let gets_on = |to: &Connection| to.backlog.is_short(now) || has_grown || is_filling(to);
        let works = self.connection.as_ref().is_some_and(|to| to.takes_writes() && gets_on(to));
        self.has_refused &= !works;
        let silent_at = self.silent_at().filter(|at| now >= *at);
        let fails = silent_at.is_some() || !works && self.seat != Seat::Spare;
        self.lost_at = earliest([self.lost_at, silent_at, Some(now + LOST)]).filter(|_| fails);
    }

    /// A member that crashes closes its connection, and is soon back. One that says nothing has probably gone with its
    /// machine, and until it is replaced another's restart would stop three voters for as long as it is away.
    fn silent_at(&self) -> Option<Time> {
        let to = self.connection.as_ref().filter(|_| self.seat == Seat::Member)?;
        Some(to.unanswered_since()? + LOST_TIME + to.pace.distance())
    }

    fn is_lost(&self, now: Time) -> bool {
        self.lost_at.is_some_and(|at| now >= at)
    }

    fn is_worth_filling(&self, now: Time) -> bool {
        let is_willing = self.connection.as_ref().is_some_and(|to| to.refusal.is_none());
        self.listing.is_some() && is_willing && !self.is_lost(now)
    }
}

impl Mirrors {
    pub fn voters(&self) -> impl Iterator<Item = &Link> + Clone {
        self.links.iter().filter(|link| link.seat.votes())
    }

    pub fn is_swapping(&self) -> bool {
        self.folder == Seat::Leaving
            || self.links.iter().any(|link| matches!(link.seat, Seat::Joining | Seat::Leaving))
    }

    fn wanted_mirrors(&self) -> impl Iterator<Item = &Link> {
        self.links.iter().filter(|link| link.listing == Some(Listing::Mirror))
    }

    /// Whether most mirrors say that a standby could take over.
    pub fn hear_warm_standby(&self) -> bool {
        self.lists()
            .all(|list| list.reached(None, |link| Some(link.report()?.presence.warm_standbys)) > Some(0))
    }

    /// Those that are wanted and that have yet to take their places.
    pub fn awaited(&self) -> impl Iterator<Item = &Link> {
        let stay = self.voters().filter(|link| link.listing.is_some()).count();
        let has_room = stay < self.wanted_mirrors().count();
        self.wanted_mirrors().filter(move |link| has_room && !link.seat.votes())
    }

    fn reseat(&mut self, from: Seat, to: Seat) {
        self.links.iter_mut().filter(|link| link.seat == from).for_each(|link| link.seat = to);
    }

    /// When a failing mirror is given up, if a spare waits for its place.
    pub fn swap_deadline(&self) -> Option<Time> {
        let has = |seat| self.links.iter().any(|link| link.seat == seat && link.report().is_some());
        let awaits_spare = has(Seat::Spare) && !has(Seat::Filling);
        let may_go = |link: &&Link| link.seat == Seat::Filling || awaits_spare;
        let times = self.links.iter().filter(may_go).flat_map(|link| [link.lost_at, link.silent_at()]);
        earliest(times).filter(|_| !self.is_swapping())
    }
}
