//! What a simulated process runs: the same services as a real one.

use std::rc::Rc;
use std::time::Duration;

use tallow_engine::{Engine, Node, Settings};
use tallow_journal::memory::{Objects, ShelvedHistory};
use tallow_journal::{GatewaySettings, JournalSettings, Machine, Mirror, Process, Service, StandbySettings};
use tallow_ledger::Hub;
use tallow_scheduler::{LONGEST_ROUND_MS, Pace};
use tallow_wire::{Endpoint, PublicKey, SecretKey};

use super::hardware::Hardware;
use super::operator::Operator;
use super::shadow::{Lineage, Shadowed};
use crate::hostile::{Brief, Notes};
use crate::layer::Layered;
use crate::witness::Witness;

/// Puts a node inside layers, at each of its starts.
pub type Wrap = Rc<dyn Fn(Box<dyn Engine>, Notes) -> Box<dyn Engine>>;

pub struct Program {
    pub key: SecretKey,
    pub mirrors: Vec<Endpoint>,
    pub spares: Vec<Endpoint>,
    pub gateway: Option<Endpoint>,
    /// Its number, if it has standbys or is one.
    pub instance: Option<u8>,
    /// From its next start until the first commit after that, as the server's `Permit` lasts.
    pub accepts_loss: bool,
    /// For its next start only.
    pub yields: bool,
    /// A node that has one is checked from the inside.
    pub lineage: Option<Rc<Lineage>>,
    /// Its backup's, which its other instances share.
    pub store: Objects,
    pub role: Role,
}

pub enum Role {
    Node { settings: Rc<Settings>, brief: Brief, wrap: Wrap },
    Hub(tallow_ledger::Settings),
    Mirror { clients: Vec<PublicKey>, gateway: GatewaySettings },
    Operator { hubs: Vec<Endpoint> },
}

pub enum Running {
    Node(Box<Process<Layered<Witness>>>),
    Hub(Box<Process<Hub>>),
    Mirror(Box<Mirror>),
    Operator(Operator),
}

impl Program {
    pub fn new(key: SecretKey, mirrors: Vec<Endpoint>, role: Role) -> Self {
        Self {
            key,
            mirrors,
            spares: Vec::new(),
            gateway: None,
            instance: None,
            accepts_loss: false,
            yields: false,
            lineage: None,
            store: Objects::default(),
            role,
        }
    }

    pub fn pace(&self) -> Pace {
        let longest = Duration::from_millis(LONGEST_ROUND_MS.into());
        match &self.role {
            Role::Node { .. } => Pace::new(longest),
            Role::Hub(_) => Pace::of_hub(longest),
            Role::Mirror { clients, .. } => Pace::of_mirror(!clients.is_empty()),
            Role::Operator { .. } => Pace::new(Duration::ZERO),
        }
    }

    pub fn load(&self, Hardware { sizes, eager, .. }: Hardware, entropy: u64) -> Result<Running, String> {
        let journal = || JournalSettings {
            sizes,
            eager,
            accept_loss: self.accepts_loss,
            spares: self.spares.clone(),
            gateway: self.gateway.clone(),
            standby: self.instance.map(|instance| StandbySettings {
                instance,
                addresses: String::new(),
                yields: self.yields,
            }),
            ..JournalSettings::new(self.key.clone(), self.mirrors.clone(), entropy)
        };
        Ok(match &self.role {
            Role::Node { settings, brief, wrap } => {
                let witness = Witness::new(settings, brief);
                let (key, settings) = (self.key.clone(), settings.clone());
                let blank = move || Node::new(key.clone(), Settings::clone(&settings));
                let node: Box<dyn Engine> = match self.lineage.clone() {
                    Some(lineage) => {
                        Box::new(Shadowed::new(move || blank().expect("a drawn node starts"), lineage))
                    }
                    None => Box::new(blank()?),
                };
                let node = wrap(node, witness.notes.clone());
                Running::Node(journalled(journal(), &self.store, Layered::new(witness, node)))
            }
            Role::Hub(settings) => {
                let hub = Hub::new(settings.clone()).map_err(|error| error.to_string())?;
                Running::Hub(journalled(journal(), &self.store, hub.sealing(&self.key)))
            }
            Role::Mirror { clients, gateway } => Running::Mirror(Box::new(
                Mirror::new(clients.iter().copied(), sizes).with_gateway(gateway.clone()),
            )),
            Role::Operator { hubs } => Running::Operator(Operator::new(hubs.iter().cloned())),
        })
    }
}

fn journalled<M: Machine>(settings: JournalSettings, store: &Objects, machine: M) -> Box<Process<M>> {
    let history = ShelvedHistory::new(&settings.key, store.clone(), tallow_engine::stays_on_disk);
    Box::new(Process::new(settings, machine, Box::new(history)))
}

impl Running {
    pub fn service(&mut self) -> &mut dyn Service {
        match self {
            Self::Node(process) => &mut **process,
            Self::Hub(process) => &mut **process,
            Self::Mirror(mirror) => &mut **mirror,
            Self::Operator(operator) => operator,
        }
    }

    /// Takes over the witness of the life or the instance before.
    pub fn succeed(&mut self, earlier: &mut Self) {
        if let (Self::Node(new), Self::Node(old)) = (self, earlier) {
            new.machine_mut().layer.succeed(&mut old.machine_mut().layer);
        }
    }
}
