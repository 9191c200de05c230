//! When to tell peers that the table has changed, and which of them to pull from.
//!
//! Announcements are pulled, from one peer at a time, so each crosses to a node about once however many
//! peers it has. Peers take turns, and a slow one holds the others up only for [`PATIENCE`]. Once the tables
//! agree nothing is sent and no timer runs.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tallow_wire::{Budget, Malformed, NodeId, Time, earliest};

use super::message::{Message, Summary};
use super::neighbour::{Connection, Neighbour};
use super::standing::Pruning;
use super::table::{Position, Table};

/// How long a pull runs alone before the next peer is asked as well.
const PATIENCE: Duration = Duration::from_millis(150);
/// A pull brings only the newest of each node's announcements, so this bounds what a restless node can cost.
const PULLS_PER_SECOND: u32 = 2;
const PULLS_AT_ONCE: u32 = 32;
/// The gap between summaries doubles while the table keeps changing, from the first to the second.
const SUMMARY_GAPS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(1));
/// Once a round has served this many bytes, other requests wait for the next.
const ROUND_BYTES: usize = 256 << 10;
/// A table that had to drop nodes lists its peers' again this much later, for any that have gained standing.
const RELIST_AFTER: Duration = Duration::from_secs(30);
/// The most peers whose budgets are kept while their links are down.
const MAX_REMEMBERED: usize = 4096;

pub(super) struct Gossip {
    neighbours: BTreeMap<NodeId, Neighbour>,
    pulls: Budget,
    pulls_started: u32,
    /// The head of the table when all peers were last told of it, when that was, and the gap before the next.
    told: (Position, Time, Duration),
    pruning: Option<Pruning>,
    relist_at: Option<Time>,
    /// When the table last gained a node.
    pub last_learnt: Time,
    /// The table has not yet caught up, and more of it is on its way.
    pub is_filling: bool,
    pub deadline: Option<Time>,
}

impl Gossip {
    pub fn new() -> Self {
        Self {
            neighbours: BTreeMap::new(),
            pulls: Budget::new(PULLS_PER_SECOND, PULLS_AT_ONCE),
            pulls_started: 0,
            told: (0, Time(0), Duration::ZERO),
            pruning: None,
            relist_at: None,
            last_learnt: Time(0),
            is_filling: false,
            deadline: None,
        }
    }

    pub fn link_up(&mut self, now: Time, peer: NodeId) {
        if self.neighbours.len() >= MAX_REMEMBERED {
            self.neighbours.retain(|_, neighbour| neighbour.connection.is_some());
        }
        self.neighbours.entry(peer).or_insert_with(Neighbour::new).connection = Some(Connection::default());
        self.wake(now);
    }

    pub fn link_down(&mut self, peer: NodeId) {
        if let Some(neighbour) = self.neighbours.get_mut(&peer) {
            neighbour.connection = None;
        }
    }

    pub fn receive(
        &mut self,
        now: Time,
        peer: NodeId,
        bytes: &[u8],
        table: &mut Table,
    ) -> Result<(), Malformed> {
        self.wake(now);
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return Ok(()) };
        if neighbour.receive(now, bytes, table)? {
            self.last_learnt = now;
        }
        Ok(())
    }

    pub fn wake(&mut self, now: Time) {
        self.deadline = Some(now);
    }

    /// Whether the table has held all that two peers had, or all that the only one had.
    pub fn caught_up(&self) -> bool {
        let count = self.neighbours.values().filter(|neighbour| neighbour.caught_up).count();
        count >= self.neighbours.len().clamp(1, 2)
    }

    pub fn poll(&mut self, now: Time, table: &mut Table, send: &mut dyn FnMut(NodeId, &[u8])) {
        // The deadline stays due while room is being made, and nothing more is asked for.
        if self.deadline.is_none_or(|deadline| now < deadline) || !self.make_room(now, table) {
            return;
        }
        if self.relist_at.take_if(|at| *at <= now).is_some() {
            self.connections().for_each(|(_, connection)| connection.rewind());
        }
        let mut served = 0;
        for (peer, neighbour) in &mut self.neighbours {
            let send = &mut |bytes: &[u8]| send(*peer, bytes);
            if served < ROUND_BYTES {
                served += neighbour.serve(now, table, send);
            }
            neighbour.advance(now, table, send);
        }
        let (next_summary, next_pull) = (self.tell(now, table, send), self.pull(now, send));
        self.is_filling =
            !self.caught_up() && self.connections().any(|(_, connection)| connection.pull.is_some());
        let waits = self.connections().map(|(_, connection)| match connection.has_work() {
            true => Some(now),
            false => connection.pull.as_ref().map(|pull| pull.expires()),
        });
        self.deadline = earliest([earliest(waits), next_summary, next_pull, self.relist_at]);
    }

    /// Returns whether the table is within its bound.
    fn make_room(&mut self, now: Time, table: &mut Table) -> bool {
        if table.is_overfull() && self.pruning.get_or_insert_with(|| Pruning::new(table)).step(table) {
            self.relist_at.get_or_insert(now + RELIST_AFTER);
        }
        self.pruning.take_if(|_| !table.is_overfull());
        self.pruning.is_none()
    }

    /// Sends the summaries that are due, and returns when more will be.
    fn tell(&mut self, now: Time, table: &Table, send: &mut dyn FnMut(NodeId, &[u8])) -> Option<Time> {
        let (head, (told_head, told_at, gap)) = (table.head(), self.told);
        let due = head != told_head && told_at + gap <= now;
        if due {
            let (shortest, longest) = SUMMARY_GAPS;
            let was_quiet = now.since(told_at) > longest * 2;
            self.told = (head, now, if was_quiet { shortest } else { (gap * 2).clamp(shortest, longest) });
        }
        let summary = Message::Summary(Summary { head, digest: table.digest(), nodes: table.len() as u32 });
        for (peer, connection) in self.connections() {
            if connection.told.is_none_or(|told| due && told != head) {
                connection.told = Some(head);
                send(peer, &summary.encode());
            }
        }
        (head != self.told.0).then(|| told_at + gap)
    }

    /// Starts a pull if one is needed and allowed, and returns when to look again.
    fn pull(&mut self, now: Time, send: &mut dyn FnMut(NodeId, &[u8])) -> Option<Time> {
        let newest =
            self.connections().filter_map(|(_, connection)| Some(connection.pull.as_ref()?.started)).max();
        // A peer that overstates its table gets only one early turn by it.
        let waiting = self.neighbours.iter_mut().filter_map(|(peer, neighbour)| {
            let nodes = neighbour.connection.as_ref()?.has_news()?;
            Some(((neighbour.last_pull, Reverse(nodes)), *peer, neighbour))
        });
        let (_, peer, neighbour) = waiting.min_by_key(|(turn, ..)| *turn)?;
        if let Some(started) = newest.filter(|started| now < *started + PATIENCE) {
            return Some(started + PATIENCE);
        }
        // The first pull from each peer is free, since it may be the only source of its own announcement.
        if neighbour.last_pull != 0 && !self.pulls.take(now, 1) {
            return Some(now + Duration::from_secs(1) / PULLS_PER_SECOND);
        }
        self.pulls_started = self.pulls_started.wrapping_add(1);
        neighbour.last_pull = self.pulls_started;
        send(peer, &neighbour.connection.as_mut()?.start_pull(now, self.pulls_started, newest.is_some()));
        Some(now + PATIENCE)
    }

    fn connections(&mut self) -> impl Iterator<Item = (NodeId, &mut Connection)> {
        self.neighbours
            .iter_mut()
            .filter_map(|(peer, neighbour)| Some((*peer, neighbour.connection.as_mut()?)))
    }
}
