//! Says who is down once a start has had time to connect. The last run's notices of that may have been lost with it.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_money::Name;
use tallow_wire::{PublicKey, Time};

use super::Node;
use crate::types::event::Event;

const TIME_TO_CONNECT: Duration = Duration::from_secs(5);

pub(super) struct Absences {
    pub due_at: Time,
    /// Those that this run has given notice of.
    peers: BTreeSet<PublicKey>,
    hubs: BTreeSet<Name>,
}

impl Absences {
    pub fn from(start: Time) -> Self {
        Self { due_at: start + TIME_TO_CONNECT, peers: BTreeSet::new(), hubs: BTreeSet::new() }
    }
}

impl Node {
    pub(super) fn report_absences(&mut self, now: Time) {
        let Some(told) = &mut self.absences else { return };
        for event in &self.events {
            match event {
                Event::PeerUp { peer } | Event::PeerDown { peer } => told.peers.extend([*peer]),
                Event::HubUp { hub } | Event::HubWentBack { hub } => told.hubs.extend([*hub]),
                _ => {}
            }
        }
        let Some(told) = self.absences.take_if(|it| now >= it.due_at) else { return };
        let peers = self.links.iter().map(|link| link.key).filter(|peer| !told.peers.contains(peer));
        self.events.extend(peers.map(|peer| Event::PeerDown { peer }));
        let hubs = self.funding.down_hubs().into_iter().filter(|hub| !told.hubs.contains(hub));
        self.events.extend(hubs.map(|hub| Event::HubDown { hub }));
    }
}
