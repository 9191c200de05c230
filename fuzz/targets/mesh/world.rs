//! Three real nodes in a line and their hub, with every frame passing through the fuzzer's hands.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tallow_engine::frame::BundleId;
use tallow_engine::prices::MakerSettings;
use tallow_engine::{Account, Engine, Limits, Node, Output, Peer, Request, Settings, Ticket};
use tallow_fuzz::{hub, key, method};
use tallow_journal::Machine;
use tallow_journal::memory::Bench;
use tallow_ledger::{Frame, Hub, Movement, Order, ToHub};
use tallow_money::{Amount, Name, Total};
use tallow_wire::{Conn, Endpoint, NetEvent, Now, WallTime, encode, take};

/// Processes are numbered as their keys are: the hub is 0, and node 2 is the maker.
pub const NODES: [usize; 3] = [1, 2, 3];
const PAIRS: [(usize, usize); 5] = [(0, 1), (0, 2), (0, 3), (1, 2), (2, 3)];
const OPERATOR: Conn = Conn(0);
const FUNDS: Total = Total::whole(1_000_000);

pub struct World {
    hub: Bench<Hub>,
    nodes: [Bench<Node>; 3],
    /// By pair.
    conns: [Conn; PAIRS.len()],
    last_number: u64,
    /// Each frame with its connection and its receiver.
    pub wire: VecDeque<(Conn, usize, Vec<u8>)>,
    /// Packets that wait for an account's own client.
    pub deliveries: Vec<(usize, BundleId)>,
}

pub fn customer() -> Name {
    "amina".parse().expect("it is a name")
}

pub fn peer_name(node: usize) -> Name {
    format!("node{node}").parse().expect("it is a name")
}

pub fn peer(node: usize) -> Peer {
    let lanes = [false, true].map(|euros| (method(euros), Limits::for_hold(Total::whole(1_000)))).into();
    Peer { lanes, ..Peer::new(key(node).public(), None) }
}

pub fn maker() -> MakerSettings {
    let methods = [false, true].map(method);
    let positions = methods.map(|method| (method.asset(), FUNDS)).into();
    MakerSettings::new(methods[0].asset(), methods.into(), Amount::whole(10_000), FUNDS, positions)
}

fn node(own: usize) -> Node {
    let peers = NODES.into_iter().filter(|other| other.abs_diff(own) == 1);
    let settings = Settings {
        hubs: [(method(false).hub(), Endpoint { key: key(0).public(), address: "hub.example:7700".into() })]
            .into(),
        peers: peers.map(|other| (peer_name(other), peer(other))).collect(),
        accounts: [(customer(), Account::new(method(false), "token"))].into(),
        maker: (own == 2).then(maker),
        ..Settings::default()
    };
    Node::new(key(own), settings).expect("they are valid")
}

impl World {
    /// Lanes are funded, routes known, and customers in credit.
    pub fn new() -> Self {
        let (hub, nodes) = (Bench::new(hub()), NODES.map(|own| Bench::new(node(own))));
        let (wire, deliveries) = Default::default();
        let mut world = Self { hub, nodes, conns: [OPERATOR; PAIRS.len()], last_number: 0, wire, deliveries };
        world.hub.on_net(NetEvent::Up(OPERATOR, key(0).public()));
        for (own, method) in NODES.into_iter().flat_map(|own| [(own, method(false)), (own, method(true))]) {
            world.operate(Movement::Deposit {
                account: key(own).public(),
                asset: method.asset(),
                amount: FUNDS,
            });
            world.request(
                own,
                Request::Credit { account: customer(), key: method.to_string(), method, amount: FUNDS },
            );
        }
        (0..PAIRS.len()).for_each(|pair| world.reconnect(pair));
        (0..4).for_each(|_| world.run(Duration::from_millis(500), 100));
        world
    }

    pub fn node(&mut self, own: usize) -> &mut Bench<Node> {
        &mut self.nodes[own - 1]
    }

    fn number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn operate(&mut self, movement: Movement) {
        let orders = vec![Order::Move { key: u128::from(self.number()).to_le_bytes(), movement }];
        let frame = ToHub { id: 0, request: tallow_ledger::Request::Batch { sequence: 0, orders } };
        self.hub.on_net(NetEvent::Frame(OPERATOR, &frame.to_bytes()));
    }

    pub fn request(&mut self, own: usize, request: Request) {
        let ticket = Ticket(self.number());
        self.node(own).call(|node, cx| node.request(cx, ticket, request));
        self.node(own).end_round();
    }

    fn on_net(&mut self, to: usize, event: NetEvent<'_>) {
        match to {
            0 => self.hub.on_net(event),
            _ => self.node(to).on_net(event),
        }
    }

    pub fn reconnect(&mut self, pair: usize) {
        let (pair, new) = (pair % PAIRS.len(), Conn(self.number()));
        let ((a, b), old) = (PAIRS[pair], std::mem::replace(&mut self.conns[pair], new));
        for (own, other) in [(a, b), (b, a)] {
            if old != OPERATOR {
                self.on_net(own, NetEvent::Down(old));
            }
            self.on_net(own, NetEvent::Up(new, key(other).public()));
        }
    }

    /// Lets time pass, and delivers up to `frames`.
    pub fn run(&mut self, span: Duration, frames: usize) {
        self.hub.advance(span);
        self.nodes.iter_mut().for_each(|node| node.advance(span));
        (0..4).for_each(|process| self.settle(process));
        for _ in 0..frames {
            let Some((conn, to, frame)) = self.wire.pop_front() else { return };
            if self.conns.contains(&conn) {
                self.on_net(to, NetEvent::Frame(conn, &frame));
                self.settle(to);
            }
        }
    }

    fn settle(&mut self, own: usize) {
        let net = if own == 0 {
            self.hub.settle();
            std::mem::take(&mut self.hub.net)
        } else {
            // Not until nothing is left: a node that pays itself always has more, however little time passes.
            for _ in 0..3 {
                self.node(own).end_round();
                self.node(own).journal.commit();
            }
            for output in self.outputs(own) {
                if let Output::Deliver { id, prepare, .. } = output {
                    assert!(
                        tallow_ilp::Prepare::decode(&prepare.encode()).is_ok(),
                        "a client got a bad packet"
                    );
                    self.deliveries.push((own, id));
                }
            }
            std::mem::take(&mut self.node(own).net)
        };
        let conns = self.conns;
        let pair_of = |conn| conns.iter().position(|live| *live == conn);
        for (conn, frame) in net.sent {
            self.wire.extend(pair_of(conn).map(|pair| (conn, PAIRS[pair].0 + PAIRS[pair].1 - own, frame)));
        }
        net.closed.into_iter().filter_map(pair_of).for_each(|pair| self.reconnect(pair));
    }

    fn outputs(&mut self, own: usize) -> Vec<Output> {
        let mut outputs = Vec::new();
        self.node(own).machine.take_outputs(&mut outputs);
        outputs
    }

    /// With `commit`, nothing is lost, so the books must come back exactly as they were.
    pub fn restart(&mut self, own: usize, commit: bool) {
        let bench = self.node(own);
        bench.end_round();
        if commit {
            let live = books(&bench.machine);
            bench.journal.commit();
            let mut replayed = node(own);
            for (_, record) in &bench.journal.records {
                replayed.replay(record).expect("a node replays its own records");
            }
            let replayed = books(&replayed);
            let (lost, gained) = (&live - &replayed, &replayed - &live);
            assert!(lost.is_empty() && gained.is_empty(), "replay gives {gained:?} in place of {lost:?}");
        }
        bench.restart(node(own));
        let pairs = (0..PAIRS.len()).filter(|pair| PAIRS[*pair].0 == own || PAIRS[*pair].1 == own);
        pairs.for_each(|pair| self.reconnect(pair));
    }

    /// Has the node show everything that it can.
    pub fn inspect(&mut self, own: usize) {
        for request in [Request::Status, Request::Peers, Request::Prices, Request::Account(customer())] {
            self.request(own, request);
        }
        self.settle(own);
    }
}

/// The node's checkpoint and its maker's risk, without what a replay need not give again.
fn books(node: &Node) -> BTreeSet<Vec<u8>> {
    /// Kept Fulfills, since `Forget` is not journalled; payments, whose tries are journalled only as they leave;
    /// prices, whose marks are not journalled while nothing is open; and lowest fees, which a start sorts out.
    const LOOSE_TAGS: [u8; 4] = [1, 5, 11, 20];
    const BALANCE_TAG: u8 = 4;
    let mut records = BTreeSet::new();
    // A record begins with its version, and then its tag.
    node.checkpoint(&mut |record| {
        let is_blank_balance = record[1] == BALANCE_TAG && record.ends_with(&[0, 0]);
        if !LOOSE_TAGS.contains(&record[1]) && !is_blank_balance {
            records.insert(without_confirmed_batch(record).unwrap_or_else(|| record.to_vec()));
        }
    });
    let risk = node.prices().view(Now::default()).risk;
    records.extend(risk.map(|risk| encode(&(risk.loss, risk.positions))));
    records
}

/// A record of progress at a hub, less its last confirmed batch. That is journalled only after a batch that moves money
/// out of the account, since the loss of any other shows in a hold's counters.
fn without_confirmed_batch(record: &[u8]) -> Option<Vec<u8>> {
    let [_, 12, 0, fields @ ..] = record else { return None };
    let mut rest = fields;
    let before: (Name, u64, u64, Option<WallTime>) = take(&mut rest).expect("it is a hub's progress");
    take::<u64>(&mut rest).expect("it is a hub's progress");
    Some([&record[..3], &encode(&before), rest].concat())
}
