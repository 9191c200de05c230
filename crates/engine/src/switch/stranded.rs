//! Flights that want more time, while a hop between them and their sender is away.
//!
//! The sender may well have given that time. So such a flight outlasts its deadline, but counts no Fulfill until its
//! source's `Extended` has come. If none does, it ends as it would have.

use tallow_journal::Context;
use tallow_wire::Time;

use super::delays::Delay;
use super::flights::State;
use super::{Flight, Parts, Switch};
use crate::frame::BundleId;
use crate::link::{LinkId, Links};
use crate::upstream::Upstream;

impl Switch {
    /// The peer cannot yet answer for these bundles of its own.
    pub(crate) fn on_stranded(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        link: LinkId,
        sources: Vec<BundleId>,
    ) {
        let stranded = Vec::from_iter(sources.into_iter().filter_map(|source| {
            let id = self.forwards_as(link, source)?;
            self.flights.get_mut(id).filter(|it| it.delay == Delay::Asked)?.delay = Delay::Stranded;
            Some(id)
        }));
        self.answer_delays(cx, parts.links, stranded);
    }

    pub(super) fn strand_all_from(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, link: LinkId) {
        let mut sources = Vec::from_iter(self.sources.keys().filter(|it| it.0 == link).map(|it| it.1));
        sources.sort_unstable();
        self.on_stranded(cx, parts, link, sources);
    }
}

impl Flight {
    /// Whether its source has yet to name it on the present connection, if there is one.
    pub(super) fn is_source_away(&self, links: &Links) -> bool {
        matches!(self.passage.upstream, Upstream::Peer { link, conn, .. } if links[link].conn() != Some(conn))
    }

    /// Returns whether its deadline has come, and it waits on.
    pub(super) fn linger(&mut self, now: Time) -> bool {
        let until = self.since + self.extended_life();
        let lingers = self.delay == Delay::Stranded
            && matches!(self.state, State::Flying)
            && (self.deadline..until).contains(&now);
        if lingers {
            (self.state, self.delay, self.deadline) = (State::Unmarked, Delay::Lingering, until);
        }
        lingers
    }
}
