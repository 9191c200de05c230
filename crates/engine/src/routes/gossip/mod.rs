//! When to tell peers that the table has changed, and which of them to pull from.
//!
//! Announcements are pulled, from one peer at a time, so each crosses to a node about once however many
//! peers it has. Peers take turns, and a slow one holds the others up only for [`PATIENCE`]. Once the tables
//! agree nothing is sent and no timer runs.

mod asking;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tallow_wire::{Budget, Malformed, NodeId, Time, earliest};

use super::graph::Graph;
use super::guidance::Guidance;
use super::lookup::{self, Asker, Lookups, Question};
use super::message::{Message, Summary};
use super::neighbour::{Connection, Neighbour};
use super::pace::{self, Pace};
use super::standing::Pruning;
use super::table::{Position, Table};

/// How long a pull runs alone before the next peer is asked as well: the least, the most, and for each node of the table.
const PATIENCE: [Duration; 3] =
    [Duration::from_millis(150), Duration::from_secs(1), Duration::from_micros(100)];
/// A pull brings only the newest of each node's announcements, so this bounds what a restless node can cost.
const PULLS_PER_SECOND: u32 = 2;
const PULLS_AT_ONCE: u32 = 32;
/// The gap between summaries doubles while the table keeps changing, from the first to the second.
const SUMMARY_GAPS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(1));
/// While the table keeps growing even so, peers are told in turn: this many at a time, or one such part of them all. More
/// would only wake nodes that cannot pull any faster. All are told once it has stood still for a gap.
const TOLD_IN_TURN: (usize, usize) = (3, 6);
/// Once a round has served this many bytes, other requests wait for the next.
const ROUND_BYTES: usize = 256 << 10;
/// A table that had to drop nodes lists its peers' again this much later, for any that have gained standing.
const RELIST_AFTER: Duration = Duration::from_secs(30);
/// The most peers whose budgets are kept while their links are down.
const MAX_REMEMBERED: usize = 4096;

type Send<'a> = &'a mut dyn FnMut(NodeId, &[u8]);

pub(super) struct Gossip {
    neighbours: BTreeMap<NodeId, Neighbour>,
    pulls: Budget,
    pulls_started: u32,
    /// For pulls and summaries that bring no news of more nodes.
    routine_pulls: Pace,
    routine_summaries: Pace,
    told: Told,
    guidance: Guidance,
    /// It asks the way for its own payments.
    asks: bool,
    next_guidance: Time,
    pub lookups: Lookups,
    questions: VecDeque<(Asker, Question)>,
    pruning: Option<Pruning>,
    relist_at: Option<Time>,
    /// When the table last gained a node.
    pub last_learnt: Time,
    pub deadline: Option<Time>,
}

/// The table when the peers were last told of it.
#[derive(Clone, Copy, Default)]
struct Told {
    head: Position,
    nodes: usize,
    at: Time,
    /// Before the next time.
    gap: Duration,
    has_left_some_out: bool,
    /// While they are told in turn, how many turns there have been.
    turns: usize,
}

impl Gossip {
    pub fn new() -> Self {
        Self {
            neighbours: BTreeMap::new(),
            pulls: Budget::new(PULLS_PER_SECOND, PULLS_AT_ONCE),
            pulls_started: 0,
            routine_pulls: Pace::PULLS,
            routine_summaries: Pace::SUMMARIES,
            told: Told::default(),
            guidance: Guidance::default(),
            asks: false,
            next_guidance: Time(0),
            lookups: Lookups::default(),
            questions: VecDeque::new(),
            pruning: None,
            relist_at: None,
            last_learnt: Time(0),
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
        match Message::decode(bytes)? {
            Some(Message::Ask { tag, question }) => {
                let waiting = self.questions.iter().filter(|((asker, _), _)| *asker == peer).count();
                self.questions.extend((waiting < lookup::MAX_OWN).then_some(((peer, tag), question)));
            }
            Some(Message::Trace { tag, beyond }) => {
                let is_path = beyond.len() < super::MAX_PATH_STEPS && !beyond.contains(&table.home);
                if is_path && neighbour.affords_trace(now) {
                    self.lookups.trace(now, table.home, beyond, Some((peer, tag)));
                }
            }
            Some(Message::Answer { tag, announcements, is_last }) => {
                let is_trace = self.lookups.is_trace(tag);
                let Some(found) = self.lookups.answered(peer, tag, announcements.len(), is_last) else {
                    return Ok(());
                };
                let had_no_news = self.told.head == table.head();
                neighbour.take_answer(now, &announcements, table, found)?;
                // What it has asked for is no news to others, but a trace brings changes that have yet to spread.
                if had_no_news && !is_trace {
                    self.told.head = table.head();
                }
            }
            Some(message) => {
                let has_learnt = neighbour.receive(now, peer, (message, bytes.len()), table)?;
                if has_learnt {
                    self.last_learnt = now;
                }
            }
            None => {}
        }
        Ok(())
    }

    /// Peers that may not pull it at once are sent it.
    pub fn note_own_change(&mut self, table: &Table) {
        for (_, it) in self.connections() {
            it.lacks_own |= it.guided.is_some() || (it.told.is_some() && pace::is_paced(table.len()));
        }
    }

    pub fn wake(&mut self, now: Time) {
        self.deadline = Some(now);
    }

    /// Whether the table has held all that two peers had, or all that the only one had.
    pub fn caught_up(&self) -> bool {
        let count = self.neighbours.values().filter(|neighbour| neighbour.caught_up).count();
        count >= self.neighbours.len().clamp(1, 2)
    }

    /// The graph `is_current` if it has all of the table.
    pub fn poll(
        &mut self,
        now: Time,
        table: &mut Table,
        (graph, is_current): (&Arc<Graph>, bool),
        send: Send<'_>,
    ) {
        // The deadline stays due while room is being made, and nothing more is asked for.
        if self.deadline.is_none_or(|deadline| now < deadline)
            || !self.make_room(now, table, graph, is_current)
        {
            return;
        }
        let next_guidance = self.guide(now, table, send);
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
        let (next_summary, next_pull) = (self.tell(now, table, send), self.pull(now, table, send));
        let next_lookup = self.look_up(now, table, graph, send);
        let waits = self.connections().map(|(_, connection)| match connection.has_work() {
            true => Some(now),
            false => connection.pull.as_ref().map(|pull| pull.expires),
        });
        let next_pruning = table.is_overfull().then_some(now);
        self.deadline = earliest([
            earliest(waits),
            next_summary,
            next_pull,
            next_guidance,
            next_lookup,
            next_pruning,
            self.relist_at,
        ]);
    }

    /// Returns whether the table is within its bound.
    fn make_room(&mut self, now: Time, table: &mut Table, graph: &Arc<Graph>, is_current: bool) -> bool {
        if table.is_overfull() && is_current && self.pruning.is_none() {
            self.pruning = Some(Pruning::new(graph.clone(), table.home));
        }
        if self.pruning.take_if(|pruning| pruning.step(table)).is_some() && !table.rests {
            self.relist_at.get_or_insert(now + RELIST_AFTER);
        }
        !table.is_overfull() && self.pruning.is_none()
    }

    /// Sends what is due of the table, and returns when more will be.
    fn tell(&mut self, now: Time, table: &Table, send: Send<'_>) -> Option<Time> {
        let (head, nodes, told) = (table.head(), table.len(), self.told);
        let (has_changed, is_routine) = (head != told.head, self.routine_summaries.next_turn() <= now);
        let has_more = has_changed || told.turns > 0 || (told.has_left_some_out && is_routine);
        let (is_due, has_grown) = (has_more && told.at + told.gap <= now, has_changed && nodes != told.nodes);
        let has_new_nodes = has_grown || told.turns > 0;
        if is_due {
            let (shortest, longest) = SUMMARY_GAPS;
            let was_quiet = now.since(told.at) > longest * 2;
            let gap = if was_quiet { shortest } else { (told.gap * 2).clamp(shortest, longest) };
            let turns = if has_grown && gap * 4 > longest { told.turns + 1 } else { 0 };
            self.told =
                Told { head, nodes, at: now, gap, turns, has_left_some_out: !is_routine && !has_new_nodes };
            if is_routine && !has_new_nodes {
                self.routine_summaries.spend(now, pace::summary_gap(nodes));
            }
        }
        let (summary, tells_all) =
            (Summary { head, digest: table.digest(), nodes: nodes as u32 }, is_routine || has_new_nodes);
        let (guidance, turn) = (Some(self.guidance), self.told.turns);
        let lap = if turn == 0 { 1 } else { (table.peers / TOLD_IN_TURN.0).clamp(1, TOLD_IN_TURN.1) };
        for (place, (peer, connection)) in self.connections().enumerate() {
            if std::mem::take(&mut connection.lacks_own)
                && let Some(own) = table.get(table.home)
            {
                send(peer, &Message::Own(own.bytes()).encode());
            }
            let is_its_turn = is_due && (place + turn) % lap == 0 && (tells_all || connection.is_waiting());
            let is_followed = connection.guidance.is_none_or(|peer| peer.follows(guidance));
            if !is_followed {
                connection.told = None;
            } else if connection.told.is_none_or(|told| is_its_turn && told.head != head) {
                send(peer, &connection.tell(summary));
            }
        }
        let soonest = self.told.at + self.told.gap;
        match self.told {
            told if told.head != head || told.turns > 0 => Some(soonest),
            told => told.has_left_some_out.then(|| soonest.max(self.routine_summaries.next_turn())),
        }
    }

    /// Starts a pull if one is needed and allowed, and returns when to look again.
    fn pull(&mut self, now: Time, table: &Table, send: Send<'_>) -> Option<Time> {
        let (guidance, routine_at) = (self.guidance, self.routine_pulls.next_turn());
        let follows = |it: &Connection| guidance.follows(it.guidance);
        self.connections().filter(|(_, it)| !follows(it)).for_each(|(_, it)| it.pull = None);
        let newest =
            self.connections().filter_map(|(_, connection)| Some(connection.pull.as_ref()?.started)).max();
        let mut has_routine = false;
        // A peer that overstates its table gets only one early turn by it.
        let waiting = self.neighbours.iter_mut().filter_map(|(peer, neighbour)| {
            let connection = neighbour.connection.as_ref().filter(|it| follows(it))?;
            let (nodes, is_urgent) = (connection.has_news()?, connection.has_new_nodes(table.len() as u32));
            has_routine |= !is_urgent;
            let turn = (neighbour.last_pull, Reverse(nodes));
            (is_urgent || routine_at <= now).then_some((turn, is_urgent, *peer, neighbour))
        });
        let Some((_, is_urgent, peer, neighbour)) = waiting.min_by_key(|(turn, ..)| *turn) else {
            return has_routine.then_some(routine_at);
        };
        let patience = (PATIENCE[2] * table.len() as u32).clamp(PATIENCE[0], PATIENCE[1]);
        if let Some(started) = newest.filter(|started| now < *started + patience) {
            return Some(started + patience);
        }
        // The first pull from each peer is free, since it may be the only source of its own announcement.
        if neighbour.last_pull != 0 && !self.pulls.take(now, 1) {
            return Some(now + Duration::from_secs(1) / PULLS_PER_SECOND);
        }
        if !is_urgent {
            self.routine_pulls.spend(now, pace::pull_gap(table.len(), table.peers));
        }
        self.pulls_started = self.pulls_started.wrapping_add(1);
        neighbour.last_pull = self.pulls_started;
        send(peer, &neighbour.connection.as_mut()?.start_pull(now, self.pulls_started, newest.is_some()));
        Some(now + patience)
    }

    fn connections(&mut self) -> impl Iterator<Item = (NodeId, &mut Connection)> {
        self.neighbours
            .iter_mut()
            .filter_map(|(peer, neighbour)| Some((*peer, neighbour.connection.as_mut()?)))
    }
}
