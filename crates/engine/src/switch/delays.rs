//! More time for a Fulfill that waits for a slow disk.
//!
//! No node can foresee that its disk will slow down, nor take back a Fulfill that it has begun to commit. So it says that
//! the Fulfill is delayed, and each hop back to the sender puts off its deadline, once. See `journal/delayed-fulfills.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tallow_journal::{Context, Position};
use tallow_wire::{NodeId, Time};

use super::flights::State;
use super::{Flight, MARGIN, Parts, Switch};
use crate::address::{Address, PAYMENT_MARK};
use crate::frame::{BundleId, Features, Frame};
use crate::link::{LinkId, Links};
use crate::upstream::Upstream;

/// The same at every hop, so that their margins stay. A commit may take two syncs, each as long as a bundle's first life.
pub const EXTRA_TIME: Duration = Duration::from_secs(5);
/// Every bundle that is admitted has a margin left. The other half of it is for the word to travel.
const TELL_AFTER: Duration = MARGIN.checked_div(2).unwrap();
const IDS_PER_FRAME: usize = 1_024;

/// The ids that each peer is to be told of.
type Words = BTreeMap<NodeId, Vec<BundleId>>;

/// The Fulfills that wait for a commit, and of which their peers have had no word. Oldest first.
#[derive(Debug, Default)]
pub(super) struct Committing(VecDeque<Untold>);

#[derive(Debug)]
struct Untold {
    tell_at: Time,
    durable_at: Position,
    peer: NodeId,
    id: BundleId,
}

impl Committing {
    pub fn add(&mut self, now: Time, durable_at: Position, peer: NodeId, id: BundleId) {
        self.0.push_back(Untold { tell_at: now + TELL_AFTER, durable_at, peer, id });
    }

    pub fn deadline(&self) -> Option<Time> {
        self.0.front().map(|it| it.tell_at)
    }

    pub fn tell_of_delays(&mut self, cx: &mut Context<'_>, links: &mut Links) {
        let committed = cx.journal.committed();
        while self.0.pop_front_if(|it| it.durable_at <= committed).is_some() {}
        let mut words = Words::new();
        while let Some(Untold { peer, id, .. }) = self.0.pop_front_if(|it| it.tell_at <= cx.now.time) {
            words.entry(peer).or_default().push(id);
        }
        tell(cx, links, words);
    }
}

impl Switch {
    pub(crate) fn on_delayed(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        link: LinkId,
        ids: Vec<BundleId>,
    ) {
        let (now, mut words) = (cx.now.time, Words::new());
        let is_open = |it: &Flight| {
            it.is_bound_for(link) && matches!(it.state, State::Flying) && !it.is_delayed && now <= it.deadline
        };
        for id in ids {
            let Some(mut flight) = self.flights.remove_if(id, is_open) else { continue };
            flight.is_delayed = true;
            if flight.has_patient_source(parts.links) {
                flight.deadline = (flight.deadline + EXTRA_TIME)
                    .min(flight.since + flight.passage.longest_life())
                    .max(flight.deadline);
                if let Upstream::Peer { link, id, .. } = flight.passage.upstream {
                    words.entry(parts.links[link].node).or_default().push(id);
                }
            }
            self.flights.insert(id, flight);
        }
        tell(cx, parts.links, words);
    }
}

impl Flight {
    /// Only a payment between Tallow nodes has an expiry that can move. To outwait a source would pass the loss to it.
    fn has_patient_source(&self, links: &Links) -> bool {
        let can_wait = match self.passage.upstream {
            Upstream::Peer { link, .. } => links[link].has(Features::DELAYS),
            Upstream::Payment { .. } => true,
            Upstream::Client { .. } => false,
        };
        can_wait
            && self.has_money()
            && !self.is_of_last_run()
            && Address::split(self.bundle().destination)
                .is_some_and(|(_, rest)| rest.starts_with(PAYMENT_MARK))
    }
}

fn tell(cx: &mut Context<'_>, links: &mut Links, words: Words) {
    for (peer, ids) in words {
        ids.chunks(IDS_PER_FRAME).for_each(|ids| links.send_to(cx, peer, &Frame::Delayed(ids.to_vec())));
    }
}
