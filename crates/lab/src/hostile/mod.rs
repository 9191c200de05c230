//! Hostile peers. Each is an honest node inside one [`Layer`] for each of its acts.

mod ambush;
mod asking;
mod connector;
mod deny;
mod holds;
mod in_turn;
mod liar;
mod many_makers;
mod marks;
mod noise;
mod packets;
mod peers;
mod perjury;
mod prices;
mod pump;
mod reuse;
mod routes;
mod tries;
mod victims;
mod voice;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use liar::Liar;
use prices::PriceFlood;
use serde::{Deserialize, Serialize};
use tallow_engine::{Engine, Settings};
use tallow_money::{Amount, Method};
use tallow_wire::{PublicKey, SecretKey};

use self::ambush::{Ambush, Ambusher, ambushes};
use self::asking::Asker;
use self::connector::Connector;
pub use self::connector::Taking;
pub use self::deny::Denier;
use self::holds::{CaptureAll, NeverFund};
pub use self::in_turn::InTurn;
use self::many_makers::ManyMakers;
use self::marks::Marker;
use self::noise::Noise;
pub use self::packets::GREEDIEST_PPM;
use self::packets::Meddler;
pub use self::perjury::Perjurer;
pub use self::pump::war_chest;
use self::reuse::Reuser;
use self::routes::FalseRoutes;
use self::tries::{Counted, Tries};
use self::victims::Victim;
use crate::layer::{Layer, Layered};
use crate::plan::{Plan, Process, Target};
use crate::scenario::{Act, Fault};

/// What one node's layers need of the plan. It is small, so a process can read it from a file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Brief {
    /// Every act that this node ever performs.
    pub acts: BTreeSet<Act>,
    /// Every node that is ever hostile.
    pub hostile: BTreeSet<PublicKey>,
    pub ambushes: Vec<Ambush>,
    pub victims: Vec<Victim>,
    /// Every method of the network.
    pub methods: Vec<Method>,
    /// Its customer has an ILP client, for a neighbour to rob.
    pub has_client: bool,
}

/// What a node's layers have to tell its witness, which keeps it across the node's deaths.
#[derive(Clone, Default)]
pub struct Notes {
    pub tries: Tries,
    /// Of the node's ILP client, by the peer that sent the packet.
    pub takings: Rc<RefCell<Vec<(PublicKey, Amount, Taking)>>>,
}

/// Says whether an act is in force now.
pub type Cue = Arc<dyn Fn(Act) -> bool + Send + Sync>;

/// All that an act may know.
pub struct Part<'a> {
    pub key: &'a SecretKey,
    pub settings: &'a Settings,
    pub brief: &'a Brief,
    pub cue: Cue,
    pub notes: Notes,
}

impl Brief {
    pub fn new(plan: &Plan, node: usize) -> Self {
        let episodes = plan.schedule.episodes(Target::Process(Process::Node(node)));
        let acts = episodes.iter().flat_map(|episode| match &episode.fault {
            Fault::Hostile(acts) => acts.as_slice(),
            _ => &[],
        });
        let hostile = (0..plan.nodes.len()).filter(|&node| plan.schedule.is_hostile(node));
        let acts: BTreeSet<_> = acts.copied().collect();
        let ambushes = acts.iter().flat_map(|&act| ambushes(plan, node, act)).collect();
        let methods = plan.methods.iter().map(|method| method.name).collect();
        Self {
            acts,
            ambushes,
            victims: victims::victims(plan, node),
            methods,
            has_client: plan.client_lanes(node).next().is_some(),
            hostile: hostile.map(|node| plan.nodes[node].key).collect(),
        }
    }

    fn ambushes_of(&self, act: Act) -> Vec<Ambush> {
        self.ambushes.iter().filter(|ambush| ambush.act == act).cloned().collect()
    }

    pub fn is_honest(&self, node: PublicKey) -> bool {
        !self.hostile.contains(&node)
    }
}

/// Puts a node inside the layers of its acts. An honest node has none, but may have an ILP client.
pub fn wrap(node: Box<dyn Engine>, part: &Part<'_>) -> Box<dyn Engine> {
    let node = if part.brief.has_client { inside(Connector::new(part), node) } else { node };
    let node = if part.brief.acts.is_empty() { node } else { inside(Perjurer::new(part.key.clone()), node) };
    part.brief.acts.iter().fold(node, |node, &act| match act {
        Act::CaptureAll => part.perform(act, CaptureAll::new(part), node),
        Act::NeverFund => part.perform(act, NeverFund::new(part), node),
        Act::Overspend
        | Act::FulfilLate
        | Act::FulfilTwice
        | Act::BadPreimage
        | Act::Stall
        | Act::StallMoney
        | Act::Skim => part.perform(act, Meddler::new(act, part), node),
        Act::Jam | Act::Squeeze | Act::Dust | Act::QueueAhead => {
            part.perform(act, Ambusher::new(act, part), node)
        }
        Act::ReuseId => {
            part.perform(act, Reuser::new(act, part), part.perform(act, Ambusher::new(act, part), node))
        }
        Act::RobClient => part.perform(act, Reuser::new(act, part), node),
        Act::FalseOpen | Act::NeverForget | Act::Recant | Act::PoseAsPrevious => {
            part.perform(act, Asker::new(act, part), node)
        }
        Act::FalseMarks => part.perform(act, Marker::new(part), node),
        Act::Deny => part.perform(act, Denier::new(part), node),
        Act::PumpAndCapture => pump::wrap(node, part),
        Act::Replay | Act::Garbage | Act::ReconnectStorm => part.perform(act, Noise::new(act, part), node),
        Act::StalePrices | Act::ForgedPrices => part.perform(act, PriceFlood::new(act, part), node),
        Act::LyingPrices => part.perform(act, Liar::new(part), node),
        Act::ManyMakers => part.perform(act, ManyMakers::new(part), node),
        Act::FalseRoutes => part.perform(act, FalseRoutes::new(part), node),
    })
}

impl Part<'_> {
    fn perform(&self, act: Act, layer: impl Layer + 'static, node: Box<dyn Engine>) -> Box<dyn Engine> {
        inside(Counted { layer, act, tries: self.notes.tries.clone() }, node)
    }
}

pub fn inside(layer: impl Layer + 'static, node: Box<dyn Engine>) -> Box<dyn Engine> {
    Box::new(Layered::new(layer, node))
}
