//! A few nodes and one hub in the simulator, for tests that need no scenario.
//!
//! ```
//! use tallow_engine::PaymentState;
//! use tallow_lab::sim::Rig;
//! use tallow_money::Amount;
//!
//! let mut rig = Rig::line(3).start(1);
//! assert_eq!(rig.pay(0, 2, Amount::whole(5)).state, PaymentState::Complete);
//! ```

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tallow_engine::{
    Account, Address, LaneView, Limits, Order, Output, Payment, Peer, Refusal, Reply, Request, Settings,
    Ticket,
};
use tallow_ledger::{Hold, HoldId, Movement};
use tallow_money::{Amount, Method, Total};
use tallow_wire::{Endpoint, SecretKey, encode, sha256};

use super::hardware::Hardware;
use super::mesh::{Mesh, Notice};
use super::program::{Program, Role, Wrap};
use crate::hostile::{Brief, InTurn, inside};
use crate::layer::Layer;
use crate::plan::{Condition, Process, customer};
use crate::scenario::Disk;
use crate::witness::LaneTally;

const HUB: Process = Process::Hub(0);
const MIRRORS: [Process; 2] = [Process::Mirror(0), Process::Mirror(1)];
const OWN_MIRRORS: [Process; 2] = [Process::Mirror(2), Process::Mirror(3)];
/// A test that waits longer than this, in simulated time, has failed.
const PATIENCE: Duration = Duration::from_secs(120);

/// A rig before it starts. Every link has one lane in [`Rig::method`], and every node one customer.
pub struct Layout {
    pub settings: Vec<Settings>,
    pub hardware: Hardware,
    /// What each node has at the hub in each method of its lanes.
    pub funds: Total,
    /// What is added to every round trip to the second mirror.
    pub far_mirror: Duration,
    /// A node that shares its mirrors with nobody.
    pub apart: Option<usize>,
    wraps: BTreeMap<usize, Wrap>,
}

/// Whether a node uses marks and notices. A cheat may choose.
#[derive(Clone, Copy, Debug)]
pub enum Commits {
    InTurn,
    Overlapping,
}

impl Commits {
    pub const BOTH: [Self; 2] = [Self::InTurn, Self::Overlapping];
}

pub struct Rig {
    pub mesh: Mesh,
    /// What the nodes have said other than replies, oldest first.
    pub outputs: Vec<(usize, Output)>,
    /// The processes that stopped by themselves, and why.
    pub halts: Vec<(Process, String)>,
    replies: BTreeMap<Ticket, Result<Reply, Refusal>>,
    issued: u64,
}

impl Layout {
    pub fn new(links: &[(usize, usize)]) -> Self {
        let blank = Settings {
            hubs: [(Rig::method().hub(), Rig::endpoint(HUB))].into(),
            accounts: [(customer(), Account::new(Rig::method(), "token"))].into(),
            ..Settings::default()
        };
        let mut settings = vec![blank; links.iter().map(|&(a, b)| a.max(b) + 1).max().unwrap_or(1)];
        for (node, peer) in links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
            let Endpoint { key, address } = Rig::endpoint(Process::Node(peer));
            let lanes = [(Rig::method(), Limits::for_hold(Rig::HOLD))].into();
            settings[node]
                .peers
                .insert(Process::Node(peer).name(), Peer { lanes, ..Peer::new(key, Some(address)) });
        }
        Self {
            settings,
            hardware: Hardware::steady(),
            funds: Rig::FUNDS,
            far_mirror: Duration::ZERO,
            apart: None,
            wraps: BTreeMap::new(),
        }
    }

    /// Puts a node inside a new layer at each of its starts. Its commits come [`InTurn`].
    pub fn layer<L: Layer + 'static>(mut self, node: usize, layer: impl Fn() -> L + 'static) -> Self {
        self.wraps.insert(node, Rc::new(move |node, _| inside(layer(), inside(InTurn::default(), node))));
        self
    }

    /// The same for a node with every feature. Use it unless the layer holds, drops or copies frames.
    pub fn bare_layer<L: Layer + 'static>(mut self, node: usize, layer: impl Fn() -> L + 'static) -> Self {
        self.wraps.insert(node, Rc::new(move |node, _| inside(layer(), node)));
        self
    }

    /// Either of those, for a test that runs [both ways](Commits::BOTH).
    pub fn layer_with<L: Layer + 'static>(
        self,
        commits: Commits,
        node: usize,
        layer: impl Fn() -> L + 'static,
    ) -> Self {
        match commits {
            Commits::InTurn => self.layer(node, layer),
            Commits::Overlapping => self.bare_layer(node, layer),
        }
    }

    /// Returns once every lane is funded, every route is known and every customer has [`Rig::FUNDS`].
    pub fn start(self, seed: u64) -> Rig {
        let (hardware, rng) = (self.hardware, ChaCha8Rng::seed_from_u64(seed));
        let far = self.far_mirror;
        let delay = move |a: crate::plan::Instance, b| {
            if [a.process, b].contains(&MIRRORS[1]) { far / 2 } else { Duration::ZERO }
        };
        let mesh = Mesh::new(self.programs(), key("operator"), delay, hardware, rng);
        let (mesh, outputs, halts) = (mesh.expect("the settings are valid"), Vec::new(), Vec::new());
        let mut rig = Rig { mesh, outputs, halts, replies: BTreeMap::new(), issued: 0 };
        for (node, settings) in self.settings.iter().enumerate() {
            let account = Rig::endpoint(Process::Node(node)).key;
            for asset in assets(settings).into_keys() {
                rig.operate(Movement::Deposit { account, asset, amount: self.funds });
            }
            let (key, method) = ("opening".into(), settings.accounts[&customer()].method);
            let credit = Request::Credit { account: customer(), key, method, amount: Rig::FUNDS };
            rig.run_until(|rig| !matches!(rig.ask(node, credit.clone()), Err(Refusal::Busy(_))));
            rig.ask(node, credit).expect("the account exists");
        }
        let nodes = self.settings.len();
        rig.run_until(|rig| {
            (0..nodes).all(|node| {
                let Ok(Reply::Status(status)) = rig.ask(node, Request::Status) else { return false };
                status.lanes_funded == status.lanes && status.known_nodes == nodes
            })
        });
        rig.run(Duration::from_secs(1));
        rig
    }

    fn programs(&self) -> Vec<(Process, Program)> {
        let assets = self.settings.iter().flat_map(assets).collect();
        let mut roles =
            vec![(HUB, Role::Hub(tallow_ledger::Settings { operator: key("operator").public(), assets }))];
        let hostile = self.wraps.keys().map(|&node| Rig::endpoint(Process::Node(node)).key).collect();
        let brief = Brief { hostile, ..Brief::default() };
        for (node, settings) in self.settings.iter().cloned().map(Rc::new).enumerate() {
            let wrap = self.wraps.get(&node).cloned().unwrap_or_else(|| Rc::new(|node, _| node));
            roles.push((Process::Node(node), Role::Node { settings, brief: brief.clone(), wrap }));
        }
        let clients: Vec<_> = roles.iter().map(|(process, _)| Rig::endpoint(*process).key).collect();
        roles.extend(
            MIRRORS.into_iter().chain(self.apart.into_iter().flat_map(|_| OWN_MIRRORS)).map(|mirror| {
                (mirror, Role::Mirror { clients: clients.clone(), gateway: Default::default() })
            }),
        );
        let program = |(process, role)| {
            let mirrors = if self.apart.map(Process::Node) == Some(process) { OWN_MIRRORS } else { MIRRORS };
            (process, Program::new(key(process), mirrors.map(Rig::endpoint).to_vec(), role))
        };
        roles.into_iter().map(program).collect()
    }
}

/// Every asset that a node uses, with the two decimals that the hub keeps it in.
fn assets(settings: &Settings) -> BTreeMap<tallow_money::Name, u8> {
    let lanes = settings.peers.values().flat_map(|peer| peer.lanes.keys());
    lanes.chain([&Rig::method()]).map(|method| (method.asset(), 2)).collect()
}

fn key(owner: impl ToString) -> SecretKey {
    SecretKey::from_seed(sha256(owner.to_string().as_bytes()))
}

impl Rig {
    /// Each lane's hold limit. The cap is half of it, and the largest packet a tenth.
    pub const HOLD: Total = Total::whole(1000);
    pub const FUNDS: Total = Total::whole(1_000_000);

    pub fn line(nodes: usize) -> Layout {
        Layout::new(&(1..nodes).map(|node| (node - 1, node)).collect::<Vec<_>>())
    }

    /// Node 0 reaches node 3 through node 1, and through node 2.
    pub fn diamond() -> Layout {
        Layout::new(&[(0, 1), (0, 2), (1, 3), (2, 3)])
    }

    pub fn method() -> Method {
        "USD@hub".parse().expect("it is a method")
    }

    pub fn secret_key(process: Process) -> SecretKey {
        key(process)
    }

    pub fn endpoint(process: Process) -> Endpoint {
        Endpoint { key: key(process).public(), address: format!("{process}:7700") }
    }

    pub fn address(node: usize) -> Address {
        let node = Self::endpoint(Process::Node(node)).key.node_id();
        Address { node, method: Self::method(), account: customer() }
    }

    pub fn run(&mut self, span: Duration) {
        let limit = self.mesh.now() + span;
        while let Some((process, notice)) = self.mesh.run_until(limit) {
            match (process, notice) {
                (_, Notice::Output(Output::Reply(ticket, reply))) => _ = self.replies.insert(ticket, reply),
                (Process::Node(node), Notice::Output(output)) => self.outputs.push((node, output)),
                (_, Notice::Halted { cause, .. }) => self.halts.push((process, cause)),
                _ => {}
            }
        }
    }

    /// Checks once a millisecond, and panics if it is never true.
    #[track_caller]
    pub fn run_until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        let limit = self.mesh.now() + PATIENCE;
        while !done(self) {
            assert!(self.mesh.now() < limit, "waited {PATIENCE:?} in vain; halts: {:?}", self.halts);
            self.run(Duration::from_millis(1));
        }
    }

    /// Waits for the node to be ready, but not for its reply.
    #[track_caller]
    pub fn send(&mut self, node: usize, request: Request) -> Ticket {
        self.run_until(|rig| rig.mesh.is_ready(Process::Node(node)));
        self.issued += 1;
        self.mesh.request(node, Ticket(self.issued), request);
        Ticket(self.issued)
    }

    pub fn reply(&self, ticket: Ticket) -> Option<&Result<Reply, Refusal>> {
        self.replies.get(&ticket)
    }

    #[track_caller]
    pub fn wait(&mut self, ticket: Ticket) -> Result<Reply, Refusal> {
        self.run_until(|rig| rig.replies.contains_key(&ticket));
        self.replies[&ticket].clone()
    }

    #[track_caller]
    pub fn ask(&mut self, node: usize, request: Request) -> Result<Reply, Refusal> {
        let ticket = self.send(node, request);
        self.wait(ticket)
    }

    /// A whole payment to a node's customer, under a new key.
    pub fn order(&mut self, to: usize, amount: Amount) -> Order {
        self.issued += 1;
        Order::new(customer(), self.issued.to_string(), Self::method(), Self::address(to), amount)
    }

    /// The reply comes when the payment ends.
    pub fn begin(&mut self, from: usize, order: Order) -> Ticket {
        self.send(from, Request::Pay { order, wait: PATIENCE })
    }

    #[track_caller]
    pub fn payment(&mut self, ticket: Ticket) -> Payment {
        match self.wait(ticket) {
            Ok(Reply::Payment(payment)) => *payment,
            other => panic!("expected a payment, and got {other:?}"),
        }
    }

    #[track_caller]
    pub fn pay(&mut self, from: usize, to: usize, amount: Amount) -> Payment {
        let order = self.order(to, amount);
        let ticket = self.begin(from, order);
        self.payment(ticket)
    }

    /// Moves money as the hub's operator, and waits until the hub has answered.
    pub fn operate(&mut self, movement: Movement) {
        self.issued += 1;
        let key = *sha256(&encode(&self.issued)).first_chunk().expect("a hash is longer than a key");
        self.mesh.order(Self::endpoint(HUB).key, [tallow_ledger::Order::Move { key, movement }]);
        self.run_until(|rig| rig.mesh.operator().is_done());
    }

    pub fn kill(&mut self, process: Process, disk: Disk) {
        self.mesh.set_condition(process, Condition { dead: Some(disk), ..Condition::default() });
    }

    /// Restarts, resumes or reconnects it.
    pub fn heal(&mut self, process: Process) {
        self.mesh.set_condition(process, Condition::default());
    }

    /// The customer's balance in [`Rig::method`].
    pub fn balance(&mut self, node: usize) -> Total {
        let Ok(Reply::Account(view)) = self.ask(node, Request::Account(customer())) else {
            panic!("no account")
        };
        view.balances.iter().filter(|held| held.method == Self::method()).map(|held| held.balance).sum()
    }

    /// By the node's own books.
    pub fn lane(&mut self, node: usize, peer: usize) -> LaneView {
        let Ok(Reply::Peers(peers)) = self.ask(node, Request::Peers) else { panic!("no list of peers") };
        let key = Self::endpoint(Process::Node(peer)).key;
        let mut lanes = peers.into_iter().filter(|peer| peer.key == key).flat_map(|peer| peer.lanes);
        lanes.find(|lane| lane.method == Self::method()).expect("they have a lane")
    }

    /// By the witness on the node's wire.
    pub fn tally(&self, node: usize, peer: usize) -> LaneTally {
        let lane = (Self::endpoint(Process::Node(peer)).key, Self::method());
        let mut tallies = self.mesh.node(node).layer.tallies();
        tallies.find(|&(peer, method, _)| (peer, method) == lane).expect("they have a lane").2
    }

    /// By the hub's ledger.
    pub fn hold(&self, payer: usize, payee: usize) -> Hold {
        let [payer, payee] = [payer, payee].map(|node| Self::endpoint(Process::Node(node)).key);
        let ledger = self.mesh.ledger(0).expect("the hub is running");
        ledger.hold(&HoldId { payer, payee, asset: Self::method().asset() })
    }
}
