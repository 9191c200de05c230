//! The layer that times the followed payments inside one node.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tallow_engine::business::Id;
use tallow_engine::frame::{Bundle, BundleId, Frame};
use tallow_engine::{Address, EndedPayment, Engine, Output, PaymentPhase, PaymentState, Phases, Reply};
use tallow_money::Amount;
use tallow_wire::{Conn, NetEvent, Now, Time, encode_into, take};

use super::{Sampling, Tag};
use crate::layer::{Layer, Verdict, Wire};

/// A process that is killed loses the notes of this long.
const WRITE_AFTER: Duration = Duration::from_millis(500);
/// What has had no answer for this long never will.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// Times are in microseconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Note {
    Hop(Hop),
    Sent(Sent),
}

/// A fulfilled bundle at a relay or at its receiver.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hop {
    pub payment: Tag,
    pub bundle: BundleTag,
    /// Zero at the receiver.
    pub hops_left: u8,
    /// How long the node kept the bundle, and its answer.
    pub held: u32,
}

/// A payment that has ended at its sender.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sent {
    pub payment: Tag,
    pub phases: Phases,
    /// The last bundle that was fulfilled.
    pub bundle: Option<LastBundle>,
    /// From its end until its client's answer was let out.
    pub last_commit: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastBundle {
    pub tag: BundleTag,
    pub hops: u8,
    /// From its making until it had left, and from then until its answer came.
    pub commit: u32,
    pub away: u32,
}

/// The start of a bundle's condition, which is the same at every hop.
pub type BundleTag = [u8; 3];

/// A followed bundle in this node. It has come or left only once its mark has too.
#[derive(Clone, Copy)]
struct Passage {
    hops_left: u8,
    /// `None` at its sender.
    came: Option<Time>,
    /// `None` at its receiver.
    left: Option<Time>,
    answered: Option<Time>,
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    In,
    Out,
}

type Followed = (Tag, BundleTag);

pub struct Follower {
    node: usize,
    sampling: Sampling,
    /// On whichever link.
    ids: FxHashMap<BundleId, Followed>,
    passages: FxHashMap<Followed, Passage>,
    /// For each of this node's own payments.
    last_fulfilled: FxHashMap<Tag, (BundleTag, Passage)>,
    /// Until their clients are told.
    ended: FxHashMap<Tag, (Time, Sent)>,
    now: Time,
    file: File,
    unwritten: Vec<u8>,
    write_at: Option<Time>,
}

impl Note {
    /// Those in a follower's file. A kill may have cut the last one short.
    pub fn read_all(mut bytes: &[u8]) -> Vec<Self> {
        std::iter::from_fn(|| take(&mut bytes).ok()).collect()
    }
}

impl Follower {
    pub fn new(node: usize, sampling: Sampling, path: &Path) -> io::Result<Self> {
        let file = File::options().create(true).append(true).open(path)?;
        let (ids, passages, last_fulfilled, ended, unwritten, write_at) = Default::default();
        Ok(Self {
            node,
            sampling,
            ids,
            passages,
            last_fulfilled,
            ended,
            now: Time(0),
            file,
            unwritten,
            write_at,
        })
    }

    fn see(&mut self, now: Time, way: Way, bytes: &[u8]) {
        self.now = now;
        // A hub's frames come here too. They fail to parse, or name no bundle that is followed.
        match Frame::read(bytes).ok().flatten() {
            Some(Frame::Prepare(bundle)) => self.see_bundle(way, &bundle),
            _ if self.ids.is_empty() => {}
            Some(Frame::Marks(marks, _)) => marks.iter().for_each(|mark| self.pass(way, mark.id)),
            Some(Frame::Notice(id, _) | Frame::Fulfill(id, ..)) => self.see_proof(way, id),
            Some(Frame::Reject(id, _)) => {
                self.ids.remove(&id).map(|followed| self.passages.remove(&followed));
            }
            _ => {}
        }
    }

    fn see_bundle(&mut self, way: Way, bundle: &Bundle<'_>) {
        let Some(part) = bundle.parts.first().filter(|part| part.amount > Amount::ZERO) else { return };
        let id = Address::split(bundle.destination).map(|(to, _)| Id::of_payment(&to, bundle.destination));
        let Some(payment) = id.and_then(|id| self.sampling.by_id(id)) else { return };
        let followed = (payment, *part.condition.first_chunk().expect("a condition has 32 bytes"));
        let hops_left = bundle.route.len() as u8 + u8::from(way == Way::Out);
        self.passages.entry(followed).or_insert(Passage {
            hops_left,
            came: None,
            left: None,
            answered: None,
        });
        self.ids.insert(bundle.id, followed);
        self.pass(way, bundle.id);
    }

    fn pass(&mut self, way: Way, id: BundleId) {
        if let Some(passage) = self.ids.get(&id).and_then(|followed| self.passages.get_mut(followed)) {
            *(if way == Way::In { &mut passage.came } else { &mut passage.left }) = Some(self.now);
        }
    }

    /// Only the first counts, of a notice and its Fulfill.
    fn see_proof(&mut self, way: Way, id: BundleId) {
        let Some(followed @ (payment, bundle)) = self.ids.remove(&id) else { return };
        let Some(mut passage) = self.passages.remove(&followed) else { return };
        let Passage { hops_left, came, left, answered } = passage;
        passage.answered = Some(self.now);
        match (way, came) {
            (Way::In, None) => drop(self.last_fulfilled.insert(payment, (bundle, passage))),
            (Way::In, Some(_)) => drop(self.passages.insert(followed, passage)),
            (Way::Out, Some(came)) => {
                let away = answered.zip(left).map(|(answered, left)| answered.since(left.max(came)));
                let held = micros(self.now.since(came).saturating_sub(away.unwrap_or_default()));
                self.note(&Note::Hop(Hop { payment, bundle, hops_left, held }));
            }
            (Way::Out, None) => {}
        }
    }

    fn see_end(&mut self, &EndedPayment { key, id, at, phases }: &EndedPayment) {
        let Some(payment) = self.sampling.of_sent(self.node, id, || key) else { return };
        let bundle = self.last_fulfilled.remove(&payment).and_then(|(tag, passage)| {
            let (left, last_try) = (passage.left?, phases.of(PaymentPhase::LastTry));
            let (commit, away) = (last_try.saturating_sub(at.since(left)), passage.answered?.since(left));
            Some(LastBundle { tag, hops: passage.hops_left, commit: micros(commit), away: micros(away) })
        });
        self.ended.insert(payment, (at, Sent { payment, phases, bundle, last_commit: 0 }));
    }

    fn note(&mut self, note: &Note) {
        encode_into(note, &mut self.unwritten);
        self.write_at.get_or_insert(self.now + WRITE_AFTER);
    }

    fn write(&mut self) {
        self.file.write_all(&self.unwritten).expect("notes that cannot be written would falsify the report");
        self.unwritten.clear();
        let is_recent = |at: Option<Time>| at.is_some_and(|at| self.now < at + FORGET_AFTER);
        self.passages.retain(|_, passage| is_recent(passage.came.max(passage.left)));
        self.ids.retain(|_, followed| self.passages.contains_key(followed));
        self.last_fulfilled.retain(|_, (_, passage)| is_recent(passage.answered));
        self.ended.retain(|_, (at, _)| is_recent(Some(*at)));
    }
}

fn micros(time: Duration) -> u32 {
    time.as_micros().try_into().unwrap_or(u32::MAX)
}

impl Layer for Follower {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        if let NetEvent::Frame(_, bytes) = event {
            self.see(wire.now.time, Way::In, bytes);
        }
        Verdict::Pass
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, _: Conn, frame: &[u8]) -> Verdict {
        self.see(wire.now.time, Way::Out, frame);
        Verdict::Pass
    }

    fn round_ended(&mut self, now: Now, node: &dyn Engine) {
        self.now = now.time;
        node.node().ended_payments().iter().for_each(|ended| self.see_end(ended));
        if self.write_at.take_if(|at| *at <= now.time).is_some() {
            self.write();
        }
    }

    fn output(&mut self, output: &Output) -> Verdict {
        if let Output::Reply(_, Ok(Reply::Payment(told))) = output
            && told.state != PaymentState::Pending
            && !self.ended.is_empty()
            && let Some(payment) = self.sampling.of_sent(self.node, told.id, || told.order.entry_key())
            && let Some((ended_at, sent)) = self.ended.remove(&payment)
        {
            self.note(&Note::Sent(Sent { last_commit: micros(self.now.since(ended_at)), ..sent }));
        }
        Verdict::Pass
    }

    fn deadline(&self) -> Option<Time> {
        self.write_at
    }
}
