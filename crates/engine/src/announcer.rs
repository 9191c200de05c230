//! Keeps what the node announces in line with its settings.

use std::borrow::Cow;
use std::time::Duration;

use tallow_journal::{Context, Position, Urgency};
use tallow_wire::Time;

use crate::node::Node;
use crate::routes::{Conversions, Offer, Profile};
use crate::store::Record;
use crate::switch::largest_bundle;

/// Changes closer together than this share an announcement.
const SPACING: Duration = Duration::from_millis(250);
/// Long enough for a new peer to be dialled and to send what it knows.
const SPREADING: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(crate) struct Announcer {
    /// The last profile that was journalled, and its sequence.
    pub last: Option<(u64, Profile)>,
    /// `last` has not gone out yet, and may once this is durable.
    waiting_for: Option<Position>,
    due: Option<Time>,
    earliest: Time,
    linked_at: Time,
}

impl Default for Announcer {
    /// A restart announces the same profile under the same sequence, which causes no gossip.
    fn default() -> Self {
        Self {
            last: None,
            waiting_for: Some(Position(0)),
            due: Some(Time(0)),
            earliest: Time(0),
            linked_at: Time(0),
        }
    }
}

impl Announcer {
    pub fn reconsider(&mut self, now: Time) {
        self.due.get_or_insert(now.max(self.earliest));
    }

    pub fn link_up(&mut self, now: Time) {
        self.linked_at = now;
    }

    /// Whether the node's own lanes changed, or a link came up, so lately that routes through them may not be known yet.
    pub fn is_news(&self, now: Time) -> bool {
        self.due.is_some() || now < self.earliest.max(self.linked_at) + SPREADING
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due
    }
}

impl Node {
    pub(crate) fn announce(&mut self, cx: &mut Context<'_>) {
        if self.announcer.due.take_if(|due| *due <= cx.now.time).is_some() {
            let (profile, announcer) = (self.profile(), &mut self.announcer);
            if announcer.last.as_ref().is_none_or(|(_, last)| *last != profile) {
                // The clock keeps the sequence rising even for a node that has lost every copy of its journal.
                let sequence =
                    announcer.last.as_ref().map_or(0, |(sequence, _)| sequence + 1).max(cx.now.wall.0);
                announcer.waiting_for =
                    Some(Record::Announced(sequence, Cow::Borrowed(&profile)).append(cx, Urgency::Now));
                announcer.last = Some((sequence, profile));
                announcer.earliest = cx.now.time + SPACING;
            }
        }
        if self.announcer.waiting_for.take_if(|position| *position <= cx.journal.committed()).is_some()
            && let Some((sequence, profile)) = self.announcer.last.clone()
        {
            self.routes.announce(cx.now, sequence, profile);
        }
    }

    fn profile(&self) -> Profile {
        let offers = self.books.iter().filter_map(|(_, lane)| {
            lane.open_limits().map(|limits| limits.offer(lane.peer.node_id(), lane.method))
        });
        let converts = self.settings.maker.as_ref().map(|maker| Conversions {
            methods: maker.methods.iter().copied().collect(),
            spread: maker.swap_cost(),
        });
        Profile { fee: self.settings.fee_ppm, lanes: offers.collect(), converts }
    }
}

impl crate::settings::Limits {
    /// How a lane with these limits is announced.
    pub fn offer(&self, peer: tallow_wire::NodeId, method: tallow_money::Method) -> Offer {
        Offer {
            peer,
            method,
            largest_packet: self.largest_packet,
            largest_bundle: largest_bundle(self).saturating_amount(),
        }
    }
}
