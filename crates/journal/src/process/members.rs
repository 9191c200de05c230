//! Which mirrors a journal's commits count on, and how one is replaced while it runs.
//!
//! A swap takes two records. The first names the old list and the new, and from then on a commit or a start needs a
//! quorum of both. The second names the new list alone, and is written only once the first is committed. With one
//! record, a run that knew only the old list and one that knew only the new could both commit.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::{Endpoint, Network, Time};

use super::mirrors::{Link, Mirrors, Seat};
use crate::store::Summary;

/// A mirror that has had no working connection for this long is replaced, if there is a spare.
const LOST: Duration = Duration::from_secs(5);

/// As the log records it. Its layout is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members(pub Vec<(Endpoint, Seat)>);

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
    pub fn step(
        &mut self,
        now: Time,
        net: &mut dyn Network,
        mirrors: &mut Mirrors,
        progress: Progress<impl Fn(Summary) -> bool>,
    ) {
        if !mirrors.are_recorded {
            return;
        }
        mirrors.links.iter_mut().for_each(|link| link.note_health(now));
        self.is_unrecorded |= self.recorded_in.is_none();
        if self.is_unrecorded || progress.safe_tip < self.recorded_in {
            return;
        }
        if mirrors.is_swapping() {
            mirrors.reseat(Seat::Joining, Seat::Member);
            mirrors.reseat(Seat::Leaving, Seat::Spare);
            mirrors.release_spares(net);
            self.is_unrecorded = true;
            return tracing::info!("the spare has replaced the mirror");
        }
        let links = &mut mirrors.links;
        let unwanted = links.iter().position(|link| link.seat == Seat::Member && link.is_unwanted(now));
        let filling = links.iter().position(|link| link.seat == Seat::Filling);
        match (unwanted, filling) {
            (Some(old), Some(new)) if links[new].is_listed && links[new].failing_since.is_none() => {
                let is_caught_up = links[new].connection.as_ref().is_some_and(|to| to.is_caught_up(now));
                if is_caught_up && links[new].granted().is_some_and(progress.is_filled) {
                    (links[old].seat, links[new].seat) = (Seat::Leaving, Seat::Joining);
                    self.is_unrecorded = true;
                }
            }
            (_, Some(new)) => {
                links[new].seat = Seat::Spare;
                // The next spare gets its turn.
                links[new..].rotate_left(1);
                mirrors.release_spares(net);
            }
            (Some(old), None) => {
                let old = links[old].endpoint.key;
                let is_ready = |link: &&mut Link| link.seat == Seat::Spare && link.report().is_some();
                if let Some(new) = links.iter_mut().find(is_ready) {
                    tracing::warn!(%old, new = %new.endpoint.key, "replacing a mirror with a spare");
                    new.seat = Seat::Filling;
                }
            }
            (None, None) => {}
        }
    }
}

impl Link {
    fn note_health(&mut self, now: Time) {
        let works = self.connection.as_ref().is_some_and(|to| to.report.is_some() && to.refusal.is_none());
        self.failing_since = (!works).then(|| self.failing_since.unwrap_or(now));
    }

    fn is_unwanted(&self, now: Time) -> bool {
        !self.is_listed || self.failing_since.is_some_and(|since| now >= since + LOST)
    }
}

impl Mirrors {
    pub fn voters(&self) -> impl Iterator<Item = &Link> {
        self.links.iter().filter(|link| link.seat.votes())
    }

    pub fn is_swapping(&self) -> bool {
        self.links.iter().any(|link| link.seat == Seat::Joining)
    }

    /// The one list of mirrors, or during a swap the old and the new.
    pub fn lists(&self) -> impl Iterator<Item = impl Iterator<Item = &Link> + Clone> {
        let own_seats = [Seat::Leaving, Seat::Joining].into_iter().take(1 + usize::from(self.is_swapping()));
        own_seats
            .map(|own| self.links.iter().filter(move |link| link.seat == Seat::Member || link.seat == own))
    }

    pub fn members(&self) -> Members {
        Members(self.voters().map(|link| (link.endpoint.clone(), link.seat)).collect())
    }

    /// Takes the list of a log, and returns whether that changes who votes. The config's addresses stay.
    pub fn set_members(&mut self, net: &mut dyn Network, Members(members): &Members) -> bool {
        let mut has_changed = false;
        for (endpoint, _) in members {
            if self.links.iter().all(|link| link.endpoint.key != endpoint.key) {
                net.keep(endpoint);
                self.links.push(Link::new(endpoint.clone(), Seat::Spare, false));
            }
        }
        for link in &mut self.links {
            let member = members.iter().find(|(endpoint, _)| endpoint.key == link.endpoint.key);
            let seat = member.map_or(Seat::Spare, |(_, seat)| *seat);
            has_changed |= std::mem::replace(&mut link.seat, seat) != seat;
        }
        self.are_recorded = true;
        has_changed
    }

    fn reseat(&mut self, from: Seat, to: Seat) {
        self.links.iter_mut().filter(|link| link.seat == from).for_each(|link| link.seat = to);
    }

    /// When a failing mirror is given up, if a spare waits for its place.
    pub fn swap_deadline(&self) -> Option<Time> {
        let has = |seat| self.links.iter().any(|link| link.seat == seat && link.report().is_some());
        let since = self.voters().filter_map(|link| link.failing_since).min()?;
        (has(Seat::Spare) && !has(Seat::Filling) && !self.is_swapping()).then_some(since + LOST)
    }
}
