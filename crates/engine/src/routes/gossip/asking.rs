//! Gossip in a network that is too large for this node's table, or for its peers'.

use std::time::Duration;

use tallow_wire::{NodeId, Time, earliest};

use super::{Gossip, Send};
use crate::routes::graph::Graph;
use crate::routes::guidance::{Guidance, is_partial};
use crate::routes::lookup::Question;
use crate::routes::message::Message;
use crate::routes::pace;
use crate::routes::table::Table;

/// A peer that has not answered guidance with its own after this long is of a release without lookups.
const OLD_AFTER: Duration = Duration::from_secs(5);
/// Changes of guidance are sent no more often, so a restless peer cannot make a node wake all the others.
const GUIDANCE_GAP: Duration = Duration::from_millis(100);
/// Each takes a few searches.
const QUESTIONS_PER_ROUND: usize = 4;

impl Gossip {
    /// Returns whether an answer is awaited.
    pub fn want(&mut self, now: Time, question: Question, has_failed: bool) -> bool {
        let is_awaited = self.asks && self.lookups.want(now, question, has_failed);
        if is_awaited {
            self.wake(now);
        }
        is_awaited
    }

    /// In a small network any change is on its way already.
    pub fn trace(&mut self, now: Time, table: &Table, way: Vec<NodeId>) {
        if !way.is_empty() && (self.asks || pace::is_paced(table.len())) {
            self.lookups.trace(now, table.home, way, None);
            self.wake(now);
        }
    }

    /// Returns when to look again.
    pub(super) fn guide(&mut self, now: Time, table: &mut Table, send: Send<'_>) -> Option<Time> {
        let connections = || self.neighbours.values().filter_map(|it| it.connection.as_ref());
        let unanswered = connections().filter(|it| it.guidance.is_none());
        let old_at = earliest(unanswered.map(|it| it.guided.map(|(_, since)| since + OLD_AFTER)));
        let has_old_peer = old_at.is_some_and(|at| at <= now);
        let heard = connections().filter_map(|it| it.guidance);
        let guidance = Guidance::of(table, heard.clone(), has_old_peer);
        (self.asks, self.guidance) = (guidance.is_guided() && is_partial(table, heard), guidance);
        table.rests = guidance.rests;

        let (own, next_at, mut is_due) = (self.guidance, self.next_guidance, false);
        for (peer, connection) in self.connections() {
            let is_news = match connection.guided {
                Some((told, _)) => told != own,
                None => connection.guidance.is_some() || own != Default::default(),
            };
            is_due |= is_news;
            if is_news && (next_at <= now || connection.guided.is_none()) {
                // A peer that rests lists nothing, and so learns of this node only thus.
                connection.lacks_own |= connection.guided.is_none();
                connection.guided = Some((own, connection.guided.map_or(now, |(_, since)| since)));
                send(peer, &Message::Guidance(own).encode());
            }
        }
        if is_due && next_at <= now {
            self.next_guidance = now + GUIDANCE_GAP;
        }
        earliest([is_due.then_some(next_at), old_at].map(|at| at.filter(|at| now < *at)))
    }

    /// Answers the peers' questions or passes them on, and asks this node's own. Returns when to look again.
    pub(super) fn look_up(
        &mut self,
        now: Time,
        table: &Table,
        graph: &Graph,
        send: Send<'_>,
    ) -> Option<Time> {
        for _ in 0..QUESTIONS_PER_ROUND {
            let Some(((peer, tag), question)) = self.questions.pop_front() else { break };
            let Some(neighbour) = self.neighbours.get_mut(&peer) else { continue };
            if !neighbour.affords_request(now)
                || (self.guidance.is_guided() && self.lookups.begin(now, question, Some((peer, tag)), 0))
            {
                continue;
            }
            let (nodes, work) = question.answer(graph, table.home);
            let found = Vec::from_iter(nodes.iter().filter_map(|node| Some(table.get(*node)?.fingerprint())));
            neighbour.answer(now, table, (tag, &found), work, &mut |bytes| send(peer, bytes));
        }
        if !self.lookups.is_idle() {
            self.advance_lookups(now, table, send);
        }
        if self.questions.is_empty() { self.lookups.deadline(now) } else { Some(now) }
    }

    fn advance_lookups(&mut self, now: Time, table: &Table, send: Send<'_>) {
        let guides = self.connections().filter_map(|(peer, it)| Some((it.guidance?.distance?, peer)));
        let mut guides = Vec::from_iter(guides);
        guides.sort_unstable();
        let nearer = guides.partition_point(|(distance, _)| Some(*distance) < self.guidance.distance);
        let guides = Vec::from_iter(guides.into_iter().map(|(_, peer)| peer));
        let ask = |peer, message: Message<'_>| {
            // A trace may name anyone.
            if self.neighbours.get(&peer).is_some_and(|it| it.connection.is_some()) {
                send(peer, &message.encode());
            }
        };
        for mut lookup in self.lookups.advance(now, (&guides, nearer), ask) {
            if let Some((peer, tag)) = lookup.asker
                && let Some(neighbour) = self.neighbours.get_mut(&peer)
            {
                if let Some(way) = &lookup.way {
                    let held = way.iter().chain([&table.home]).filter_map(|node| table.get(*node));
                    lookup.found = held.map(|it| it.fingerprint()).collect();
                }
                neighbour.answer(now, table, (tag, &lookup.found), 0, &mut |bytes| send(peer, bytes));
            }
        }
    }
}
