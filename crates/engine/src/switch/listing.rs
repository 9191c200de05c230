//! Ends the flights of packets that clients left without a clear answer, a few in each round.
//!
//! Each is listed as unpaid, which takes time and disk. Any sender can have thousands fail at once, and a Fulfill that
//! waited behind them all would be late. Until its turn a packet stays in flight, so it keeps its sender's room, and
//! a restart finds it as it was.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tallow_journal::{Context, Position};
use tallow_money::Name;
use tallow_wire::Time;

use super::{Downstream, Flight, MAX_LAG, Parts, Switch};
use crate::frame::{BundleId, Rejection};
use crate::store::Party;

const PER_ROUND: usize = 128;
/// With commits later than this, each round's packets wait for the last round's to be durable.
const SMALL_LAG: Duration = MAX_LAG.checked_div(8).unwrap();

/// A line for each sender at each client. They take turns, so a flood delays only its own Rejects.
#[derive(Debug, Default)]
pub(super) struct Listing {
    /// None is empty.
    lines: BTreeMap<(Party, Name), VecDeque<(BundleId, Rejection)>>,
    turns: VecDeque<(Party, Name)>,
    durable_at: Position,
    awaits_commit: bool,
}

impl Listing {
    /// A commit causes a round anyway.
    pub fn deadline(&self) -> Option<Time> {
        (!self.turns.is_empty() && !self.awaits_commit).then_some(Time(0))
    }

    fn push(&mut self, parties: (Party, Name), id: BundleId, rejection: Rejection) {
        let line = self.lines.entry(parties).or_default();
        self.turns.extend(line.is_empty().then_some(parties));
        line.push_back((id, rejection));
    }

    fn pop(&mut self) -> Option<(BundleId, Rejection)> {
        let parties = self.turns.pop_front()?;
        let line = self.lines.get_mut(&parties).expect("a turn has a line");
        let first = line.pop_front();
        if line.is_empty() {
            self.lines.remove(&parties);
        } else {
            self.turns.push_back(parties);
        }
        first
    }
}

impl Switch {
    /// Ends a flight that was not fulfilled: at once, or in its turn if it is to be listed.
    pub(super) fn fail(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        id: BundleId,
        flight: Flight,
        rejection: Rejection,
    ) {
        if let Downstream::Client { account, .. } = flight.downstream
            && !flight.is_held()
            && self.handed.is_open(id)
        {
            let (_, seen_at) = self.looks.around(flight.deadline, cx.now.time);
            self.handed.note_failure(cx.now.wall - cx.now.time.since(seen_at), id);
            self.listing.push((flight.passage.upstream.party(), account), id, rejection);
            return self.flights.park(id, flight);
        }
        self.abort(cx, parts, id, flight, rejection);
    }

    pub(super) fn list_some(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>) {
        if self.listing.turns.is_empty() {
            return;
        }
        // While nothing commits no Fulfill can be held up, and senders still need their answers.
        self.listing.awaits_commit = cx.journal.committed() < self.listing.durable_at
            && cx.journal.lag(cx.now.time) > SMALL_LAG
            && !cx.journal.is_stalled(cx.now.time);
        if self.listing.awaits_commit {
            return;
        }
        for _ in 0..PER_ROUND {
            let Some((id, rejection)) = self.listing.pop() else { break };
            let flight = self.flights.unpark(id);
            self.abort(cx, parts, id, flight, rejection);
        }
        self.listing.durable_at = cx.journal.flush();
    }
}
