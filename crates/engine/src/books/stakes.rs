//! Rule 6: a bundle that this node relays counts against the bound of the lane that it came from, until the next hop
//! has answered for it.
//!
//! If the next hop counts a Fulfill and this node does not, the loss shows on the next hop's lane, though the previous
//! hop may have arranged it. So the previous hop's lane is *charged* for its overdue and lost flights.

use serde::{Deserialize, Serialize};
use tallow_journal::Context;
use tallow_money::{Method, Round, Total};
use tallow_wire::PublicKey;
use utoipa::ToSchema;

use super::{Books, Lane, LaneId};
use crate::store::{FlightRecord, Pair};

/// What bundles from one lane have cost on another, or may have. Both count against the first lane's bound.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Charge {
    pub next_hop: PublicKey,
    pub next_method: Method,
    /// Its overdue flights.
    pub in_doubt: Total,
    /// Its lost flights, less write-offs.
    pub blamed: Total,
}

/// Sums of relayed flights, in the method of the lane that they came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Stakes {
    pub open: Total,
    pub overdue: Total,
    /// What version 3 left in doubt, for which there are no flights.
    pub unjudged: Total,
    pub blamed: Total,
}

impl Stakes {
    fn charged(&self) -> Total {
        self.overdue + self.unjudged + self.blamed
    }
}

impl Lane {
    /// `H`, less what must give way so that a lane that is charged keeps room to relay. Zero on a closed lane.
    pub fn allowed_hold(&self) -> Total {
        let Some(limits) = &self.limits else { return Total::ZERO };
        if self.stakes.charged() == Total::ZERO {
            return limits.hold;
        }
        let left = limits.bound().saturating_sub(self.stakes.charged());
        limits.hold.min(left - limits.cap_in().min(Total(left.0 / 2)))
    }

    /// A hold that is empty now may be filled while a bundle is in flight.
    fn held(&self) -> Total {
        self.limits.map_or(Total::ZERO, |limits| self.committed().min(limits.hold)).max(self.allowed_hold())
    }

    /// What no one next hop may take of the lane's `room` to relay. The peer keeps a share of the cap for its other senders,
    /// but cannot know that charges have left less than the cap.
    fn spared_of(&self, room: Total, largest_packet: Total) -> Total {
        let beyond_a_packet = room.saturating_sub(largest_packet).max(Total(room.0 / 8));
        let lacking = self.cap_in().saturating_sub(room);
        beyond_a_packet.min(largest_packet).min(lacking).min(self.stakes.charged())
    }
}

impl Books {
    /// What more the pair may relay: now, and once all is quiet.
    pub(crate) fn room_to_relay(&self, pair: Pair) -> (Total, Total) {
        let lane = &self[pair.from];
        let Some(limits) = &lane.limits else { return Default::default() };
        let (bound, charged) = (limits.bound(), lane.stakes.charged());
        let (hop_open, hop_charged) = (self.to_same_peer(pair))
            .fold((Total::ZERO, Total::ZERO), |sums, it| (sums.0 + it.open, sums.1 + it.charged()));
        // A next hop may use only a part of what the others have left, so no number of them uses it all.
        let part = bound - Total((limits.hold.0 / 2).max(bound.0 / 8));
        let of_hop = match charged - hop_charged {
            Total::ZERO => part,
            others => part.share(bound.saturating_sub(others), bound, Round::Down),
        };
        let (of_hop, of_lane) = (of_hop.saturating_sub(hop_charged), bound.saturating_sub(charged));
        let (room, lasting) =
            (of_lane.saturating_sub(lane.held()), of_lane.saturating_sub(lane.allowed_hold()));
        let for_hop = |room| of_hop.min(room - lane.spared_of(room, limits.largest_packet.total()));
        (for_hop(room).saturating_sub(hop_open).min(room.saturating_sub(lane.stakes.open)), for_hop(lasting))
    }

    /// The pairs from the same lane to each of the next hop's lanes.
    fn to_same_peer(&self, Pair { from, to }: Pair) -> impl Iterator<Item = &Stakes> {
        let key = (self[to].peer, self[to].method);
        let is_same = move |((peer, _), _): &(&(_, _), _)| *peer == key.0;
        let before = self.by_peer.range(..key).rev().take_while(is_same);
        let lanes = before.chain(self.by_peer.range(key..).take_while(is_same));
        lanes.filter_map(move |(_, &to)| self.pairs.get(&Pair { from, to }))
    }

    /// Makes the same change to the pair's sums and to its first lane's.
    pub(crate) fn restake(&mut self, pair: Pair, change: impl Fn(&mut Stakes)) {
        change(self.pairs.entry(pair).or_default());
        let stakes = &mut self[pair.from].stakes;
        let charged = stakes.charged();
        change(stakes);
        if stakes.charged() != charged {
            self.touch(pair.from);
        }
    }

    /// The pair's flights have cost this much of what they would have earned.
    pub(crate) fn blame(&mut self, cx: &mut Context<'_>, pair: Pair, taken: Total) {
        self.restake(pair, |stakes| stakes.blamed += taken);
        FlightRecord::Blamed(pair, self.pairs[&pair].blamed).append(cx);
    }

    /// Takes `amount` off the lane's blame, and off its most blamed pairs first.
    pub(super) fn forgive(&mut self, cx: &mut Context<'_>, from: LaneId, mut amount: Total) {
        let mut pairs = Vec::from_iter(self.pairs_from(from).map(|(pair, stakes)| (stakes.blamed, *pair)));
        pairs.sort_unstable();
        for (blamed, pair) in pairs.into_iter().rev() {
            let part = amount.min(blamed);
            if part > Total::ZERO {
                self.restake(pair, |stakes| stakes.blamed -= part);
                FlightRecord::Blamed(pair, blamed - part).append(cx);
                amount -= part;
            }
        }
    }

    fn pairs_from(&self, from: LaneId) -> impl Iterator<Item = (&Pair, &Stakes)> {
        self.pairs.range(Pair { from, to: LaneId(0) }..=Pair { from, to: LaneId(u32::MAX) })
    }

    pub fn charges(&self, from: LaneId) -> Vec<Charge> {
        let charged = self.pairs_from(from).filter(|(_, stakes)| stakes.charged() > Total::ZERO);
        Vec::from_iter(charged.map(|(pair, stakes)| Charge {
            next_hop: self[pair.to].peer,
            next_method: self[pair.to].method,
            in_doubt: stakes.overdue + stakes.unjudged,
            blamed: stakes.blamed,
        }))
    }

    /// The lane's own loss, and what it is blamed for on others.
    pub fn cost(&self, id: LaneId) -> Total {
        self[id].loss() + self[id].stakes.blamed
    }

    pub(crate) fn replay_blame(&mut self, pair: Pair, blamed: Total) {
        let before = self.pairs.get(&pair).map_or(Total::ZERO, |stakes| stakes.blamed);
        self.restake(pair, |stakes| stakes.blamed = stakes.blamed + blamed - before);
    }

    pub(crate) fn blame_records(&self) -> impl Iterator<Item = FlightRecord> {
        let blamed = self.pairs.iter().filter(|(_, stakes)| stakes.blamed > Total::ZERO);
        blamed.map(|(pair, stakes)| FlightRecord::Blamed(*pair, stakes.blamed))
    }
}
