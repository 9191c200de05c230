//! Asks peers for the announcements on the way to a node, when the table holds only part of the network.
//!
//! Answers are signed announcements, so a peer can only withhold them. Two peers are asked at once, another whenever
//! those are slow, and others first the next time.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_money::Method;
use tallow_wire::{NodeId, Time, earliest};

use super::announcement::Fingerprint;
use super::graph::Graph;
use super::message::Message;
use super::planner::Choices;

/// A lookup is complete with so many answers.
const ANSWERS: usize = 2;
/// One more peer is asked after each such wait.
const PATIENCE: Duration = Duration::from_millis(400);
const TIMEOUT: Duration = Duration::from_secs(2);
/// A way that was asked for is asked for again after this long: the first if it has failed, or else the second.
const LIFETIMES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];
/// Open at once: this node's own, and those for one peer.
pub(super) const MAX_OWN: usize = 64;
const MAX_PASSED_ON: usize = 16;
const MAX_REMEMBERED: usize = 16_384;
/// An answer has the nodes of so many paths, which share as few as they can.
const PATHS: usize = 3;
/// The most announcements in an answer.
pub(super) const MAX_ANSWERED: usize = 2 + PATHS * super::MAX_PATH_STEPS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Question {
    pub from: NodeId,
    pub to: NodeId,
    /// At the two ends. Without them, any will do.
    pub methods: Option<(Method, Method)>,
}

/// A peer's question and its tag.
pub(super) type Asker = (NodeId, u32);

pub(super) struct Lookup {
    pub question: Question,
    /// Who waits for the answer, if not this node.
    pub asker: Option<Asker>,
    pub found: Vec<Fingerprint>,
    /// Of a trace: the nodes that are asked, each by the one before it.
    pub way: Option<Vec<NodeId>>,
    began: Time,
    /// How often the question was asked before.
    repeats: usize,
    /// Each peer that was asked, and how many more announcements it may send. `None` once it has answered.
    asked: Vec<(NodeId, Option<usize>)>,
}

#[derive(Default)]
pub(super) struct Lookups {
    /// By tag.
    open: BTreeMap<u32, Lookup>,
    started: u32,
    /// When each of this node's own last ended, and how often.
    ended: BTreeMap<Question, (Time, usize)>,
    /// The nodes of which an answer has come, or none will.
    pub news: Vec<NodeId>,
}

impl Lookups {
    /// Asks unless it has lately. Returns whether an answer is awaited.
    pub fn want(&mut self, now: Time, question: Question, has_failed: bool) -> bool {
        let ended = self.ended.get(&question).copied();
        if !has_failed && ended.is_some_and(|(at, _)| now < at + LIFETIMES[1]) {
            return false;
        }
        if self.open.values().any(|it| it.question == question && it.asker.is_none()) {
            return true;
        }
        ended.is_none_or(|(at, _)| at + LIFETIMES[0] <= now)
            && self.begin(now, question, None, ended.map_or(0, |(_, repeats)| repeats))
    }

    /// Asks the nodes of `way` for their own announcements. For this node itself, not if it has just done so.
    pub fn trace(&mut self, now: Time, home: NodeId, way: Vec<NodeId>, asker: Option<Asker>) {
        let [from, to] = [way.first(), way.last()].map(|end| *end.unwrap_or(&home));
        let (question, last) = (Question { from, to, methods: None }, self.started);
        match asker {
            Some(_) => self.begin(now, question, asker, 0),
            None => self.want(now, question, true),
        };
        if let Some(begun) = self.open.get_mut(&self.started).filter(|_| self.started != last) {
            begun.way = Some(way);
        }
    }

    pub fn is_trace(&self, tag: u32) -> bool {
        self.open.get(&tag).is_some_and(|it| it.way.is_some())
    }

    /// Returns false if too many are open.
    pub fn begin(&mut self, now: Time, question: Question, asker: Option<Asker>, repeats: usize) -> bool {
        let peer = |asker: Option<Asker>| asker.map(|(peer, _)| peer);
        let open = self.open.values().filter(|it| peer(it.asker) == peer(asker)).count();
        let has_room = open < if asker.is_some() { MAX_PASSED_ON } else { MAX_OWN };
        if has_room {
            self.started = self.started.wrapping_add(1);
            let lookup = Lookup {
                question,
                asker,
                found: Vec::new(),
                way: None,
                began: now,
                repeats,
                asked: Vec::new(),
            };
            self.open.insert(self.started, lookup);
        }
        has_room
    }

    /// Where to note what an answer of `count` announcements brings, if it was asked for.
    pub fn answered(
        &mut self,
        peer: NodeId,
        tag: u32,
        count: usize,
        is_last: bool,
    ) -> Option<&mut Vec<Fingerprint>> {
        let lookup = self.open.get_mut(&tag)?;
        let (_, room) = lookup.asked.iter_mut().find(|(asked, _)| *asked == peer)?;
        *room = Some((*room)?.checked_sub(count)?).filter(|_| !is_last);
        self.news.extend((is_last && lookup.asker.is_none()).then_some(lookup.question.to));
        Some(&mut lookup.found)
    }

    /// Asks whom it is time to ask, and returns the lookups that have ended. `guides` are the peers that may know the
    /// way, nearest first, and the first `nearer` of them are nearer to a whole table than this node is.
    pub fn advance(
        &mut self,
        now: Time,
        (guides, nearer): (&[NodeId], usize),
        mut ask: impl FnMut(NodeId, Message<'_>),
    ) -> Vec<Lookup> {
        let ended = self.open.extract_if(.., |tag, lookup| {
            let tag = *tag;
            if let Some(way) = lookup.way.clone() {
                let (next, beyond) = way.split_at(way.len().min(1));
                return lookup
                    .advance(now, next, |peer, _| ask(peer, Message::Trace { tag, beyond: beyond.into() }));
            }
            let guides = if lookup.asker.is_some() { &guides[..nearer] } else { guides };
            lookup.advance(now, guides, |peer, question| ask(peer, Message::Ask { tag, question }))
        });
        let ended = Vec::from_iter(ended.map(|(_, lookup)| lookup));
        for lookup in ended.iter().filter(|lookup| lookup.asker.is_none()) {
            if self.ended.len() == MAX_REMEMBERED {
                self.ended.clear();
            }
            self.ended.insert(lookup.question, (now, lookup.repeats + 1));
            self.news.push(lookup.question.to);
        }
        ended
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn deadline(&self, now: Time) -> Option<Time> {
        earliest(self.open.values().map(|it| Some(it.began + PATIENCE * (it.waits(now) + 1))))
    }
}

impl Lookup {
    fn waits(&self, now: Time) -> u32 {
        (now.since(self.began).as_micros() / PATIENCE.as_micros()) as u32
    }

    /// Returns whether it has ended.
    fn advance(&mut self, now: Time, guides: &[NodeId], mut ask: impl FnMut(NodeId, Question)) -> bool {
        let answers = self.asked.iter().filter(|(_, room)| room.is_none()).count();
        // A peer that passes a question on is one of several that its asker asks.
        let is_enough = answers >= ANSWERS || (self.asker.is_some() && answers > 0 && self.waits(now) > 0);
        if is_enough || self.began + TIMEOUT <= now {
            return true;
        }
        let in_turn = guides.iter().cycle().skip(self.repeats * ANSWERS % guides.len().max(1));
        for guide in in_turn.take(guides.len()) {
            let is_new = self.asked.iter().all(|(asked, _)| asked != guide);
            if is_new && self.asked.len() < ANSWERS + self.waits(now) as usize {
                self.asked.push((*guide, Some(MAX_ANSWERED)));
                ask(*guide, self.question);
            }
        }
        self.asked.len() == answers
    }
}

impl Question {
    /// The nodes whose announcements answer it, by the graph of `home`, and the edges looked at.
    pub fn answer(&self, graph: &Graph, home: NodeId) -> (Vec<NodeId>, usize) {
        let port = |node, method: Option<Method>| {
            let node = graph.node_index(node)?;
            method.and_then(|method| graph.port_of(node, method)).or_else(|| graph.ports(node).next())
        };
        let (sold, bought) = self.methods.unzip();
        let Some((source, target)) = port(self.from, sold).zip(port(self.to, bought)) else {
            return (vec![self.to], 0);
        };
        let (mut choices, mut paths) = (Choices::new(graph, source, home), Vec::new());
        while paths.len() < PATHS
            && let Some(path) = choices.path_to(target, &paths).filter(|path| !paths.contains(path))
        {
            paths.push(path);
        }
        let mut nodes = vec![self.to];
        for step in paths.iter().flat_map(|path| path.steps.iter()) {
            nodes.extend(Some(step.node).filter(|node| !nodes.contains(node)));
        }
        (nodes, choices.work)
    }
}
