//! Nodes that are nothing but prices, with a journal that loses its lazy tail in a crash.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallow_engine::prices::*;
use tallow_journal::Urgency;
use tallow_money::{Amount, Method, Ppm, Total};
use tallow_wire::{NodeId, Now, SecretKey, Time, WallTime, decode, encode};

const EPOCH_MS: u64 = 1_800_000_000_000;
const TICK_MS: u64 = 10;

pub fn key(node: usize) -> SecretKey {
    SecretKey::from_seed(tallow_wire::sha256(&node.to_le_bytes()))
}

pub fn id(node: usize) -> NodeId {
    key(node).public().node_id()
}

pub fn method(text: &str) -> Method {
    text.parse().unwrap()
}

pub fn usd() -> Method {
    method("USD@york")
}

pub fn eur() -> Method {
    method("EUR@paris")
}

/// No spread, and limits too wide to matter.
pub fn settings() -> MakerSettings {
    let limits = ["USD", "EUR"].map(|asset| (asset.parse().unwrap(), Total::MAX)).into();
    let methods = [usd(), eur(), method("USD@paris")].into();
    let wide = MakerSettings::new("USD".parse().unwrap(), methods, Amount::MAX, Total::MAX, limits);
    MakerSettings { spread_ppm: Ppm(0), lean_ppm: Ppm(0), step_ppm: Ppm(0), ..wide }
}

enum Logged {
    Record(Record),
    Fill(Fill),
}

#[derive(Default)]
pub struct Wiring {
    sent: Vec<(NodeId, Vec<u8>)>,
    log: Vec<Logged>,
    /// How much of the log a crash keeps.
    durable: usize,
    pub disk_is_stuck: bool,
    pub routes: BTreeMap<NodeId, Vec<NodeId>>,
    /// The panels that differ from `routes`, by the route that each is seated round.
    pub seatings: BTreeMap<Vec<NodeId>, Vec<Vec<NodeId>>>,
    pub own_funds: BTreeMap<Method, Total>,
    /// The records that the node waits for.
    committing: Vec<Record>,
    pub events: Vec<PriceEvent>,
}

impl Port for Wiring {
    fn send(&mut self, peer: NodeId, bytes: &[u8]) {
        self.sent.push((peer, bytes.to_vec()));
    }

    fn append(&mut self, _: Urgency, record: Record) {
        self.log.push(Logged::Record(record));
    }

    fn commit(&mut self, record: Record) {
        self.append(Urgency::Now, record.clone());
        self.committing.push(record);
        if !self.disk_is_stuck {
            self.sync();
        }
    }

    fn route_to(&mut self, maker: NodeId, _: &[Vec<NodeId>]) -> Option<Vec<NodeId>> {
        self.routes.get(&maker).cloned()
    }

    fn nearest_makers(&mut self, _: usize, round: &[NodeId]) -> Vec<Vec<NodeId>> {
        self.seatings.get(round).cloned().unwrap_or_else(|| self.routes.values().cloned().collect())
    }

    fn own_funds(&self, method: Method) -> Total {
        self.own_funds.get(&method).copied().unwrap_or(Total::MAX)
    }

    fn event(&mut self, event: PriceEvent) {
        self.events.push(event);
    }
}

impl Wiring {
    pub fn sync(&mut self) {
        self.durable = self.log.len();
    }

    pub fn lose_all(&mut self) {
        self.durable = 0;
    }
}

pub struct Node {
    pub prices: Prices,
    pub wiring: Wiring,
    settings: Option<MakerSettings>,
    /// What its feed says of EUR, once a second.
    pub feed: Option<&'static str>,
    pub skew_ms: i64,
    /// A test speaks for a puppet, whose own logic hears nothing.
    pub is_puppet: bool,
    pub heard: Vec<Vec<u8>>,
}

pub struct Mesh {
    pub nodes: Vec<Node>,
    places: BTreeMap<NodeId, usize>,
    ids: Vec<NodeId>,
    links: BTreeSet<(usize, usize)>,
    elapsed_ms: u64,
}

impl Mesh {
    pub fn new(count: usize, links: impl IntoIterator<Item = (usize, usize)>) -> Self {
        let node = |index| Node {
            prices: Prices::new(&key(index)),
            wiring: Wiring::default(),
            settings: None,
            feed: None,
            skew_ms: 0,
            is_puppet: false,
            heard: Vec::new(),
        };
        let mut mesh = Self {
            nodes: (0..count).map(node).collect(),
            places: (0..count).map(|index| (id(index), index)).collect(),
            ids: (0..count).map(id).collect(),
            links: links.into_iter().flat_map(|(a, b)| [(a, b), (b, a)]).collect(),
            elapsed_ms: 0,
        };
        (0..count).for_each(|index| mesh.connect(index));
        mesh
    }

    /// One maker, which has just published.
    pub fn lone(settings: MakerSettings, eur: &'static str) -> Self {
        let mut mesh = Self::new(1, []);
        mesh.make(0, settings, Some(eur));
        mesh.run(TICK_MS);
        mesh
    }

    pub fn make(&mut self, node: usize, settings: MakerSettings, feed: Option<&'static str>) {
        let node = &mut self.nodes[node];
        node.prices.configure(Some(settings.clone()));
        (node.settings, node.feed) = (Some(settings), feed);
    }

    /// Gives a maker one reading, dated now.
    pub fn read(&mut self, node: usize, prices: &[(&str, &str)]) -> Result<(), String> {
        let prices = prices.iter().map(|(asset, price)| (asset.parse().unwrap(), price.parse().unwrap()));
        let now = self.now(node);
        self.nodes[node].prices.feed(now, Reading::new(prices.collect(), now.wall))?;
        self.settle_down();
        Ok(())
    }

    /// The maker's own money comes into its hub account, or leaves it.
    pub fn rebalance(&mut self, node: usize, method: Method, units: i128) {
        let now = self.now(node);
        self.read_line(node, method, units, now.wall);
    }

    /// The same, at the hub's date.
    pub fn read_line(&mut self, node: usize, method: Method, units: i128, at: WallTime) {
        let (change, totals) = (units * i128::from(Amount::whole(1).0), Default::default());
        self.nodes[node].prices.note_own_money(tallow_engine::prices::OwnMoney {
            method,
            change,
            at,
            totals,
        });
    }

    pub fn now(&self, node: usize) -> Now {
        let wall = (EPOCH_MS + self.elapsed_ms).strict_add_signed(self.nodes[node].skew_ms);
        Now { time: Time(0) + Duration::from_millis(self.elapsed_ms + 1), wall: WallTime(wall) }
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms / TICK_MS {
            for index in 0..self.nodes.len() {
                if let Some(eur) = self.nodes[index].feed.filter(|_| self.elapsed_ms.is_multiple_of(1000)) {
                    let now = self.now(index);
                    self.nodes[index].prices.feed(now, reading(eur, now.wall)).unwrap();
                }
            }
            self.settle_down();
            self.elapsed_ms += TICK_MS;
        }
    }

    /// Polls only the nodes whose deadline has come, so a missing deadline fails a test.
    pub fn settle_down(&mut self) {
        let is_due = |mesh: &Self, index: usize| {
            mesh.nodes[index].prices.deadline().is_some_and(|at| at <= mesh.now(index).time)
        };
        while let Some(index) = (0..self.nodes.len()).find(|index| is_due(self, *index)) {
            self.poll(index);
        }
    }

    pub fn poll(&mut self, index: usize) {
        let now = self.now(index);
        let Node { prices, wiring, .. } = &mut self.nodes[index];
        prices.poll(now, wiring);
        if wiring.durable == wiring.log.len() || !wiring.disk_is_stuck {
            wiring.committing.drain(..).for_each(|record| prices.on_durable(&record));
        }
        for (peer, bytes) in std::mem::take(&mut wiring.sent) {
            let to = self.places[&peer];
            assert!(self.links.contains(&(index, to)), "{index} wrote to {to}, which is not its peer");
            self.deliver(index, to, &bytes);
        }
    }

    pub fn deliver(&mut self, from: usize, to: usize, bytes: &[u8]) {
        let now = self.now(to);
        self.nodes[to].heard.push(bytes.to_vec());
        if !self.nodes[to].is_puppet {
            self.nodes[to].prices.receive(now, self.ids[from], bytes).unwrap();
        }
    }

    pub fn restart(&mut self, index: usize) {
        let Node { prices, wiring, settings, .. } = &mut self.nodes[index];
        *prices = Prices::new(&key(index));
        wiring.log.truncate(wiring.durable);
        wiring.committing.clear();
        for logged in &wiring.log {
            match logged {
                Logged::Record(record) => prices.replay(record.clone()),
                Logged::Fill(fill) => prices.replay_fill(*fill),
            }
        }
        prices.configure(settings.clone());
        self.connect(index);
        for (peer, _) in self.links.clone().into_iter().filter(|(_, to)| *to == index) {
            let now = self.now(peer);
            self.nodes[peer].prices.link_down(id(index));
            self.nodes[peer].prices.link_up(now, key(index).public());
        }
    }

    pub fn checkpoint(&mut self, index: usize) {
        let Node { prices, wiring, .. } = &mut self.nodes[index];
        wiring.log = prices.checkpoint().map(Logged::Record).collect();
        wiring.sync();
    }

    fn connect(&mut self, index: usize) {
        let now = self.now(index);
        for (_, peer) in self.links.range((index, 0)..(index + 1, 0)) {
            self.nodes[index].prices.link_up(now, key(*peer).public());
        }
    }

    pub fn convert(
        &mut self,
        node: usize,
        from: Method,
        to: Method,
        amount: Amount,
    ) -> Result<Fill, Refusal> {
        let now = self.now(node);
        self.nodes[node].prices.convert(now, from, to, amount)
    }

    /// Converts, is fulfilled, and commits.
    pub fn trade(
        &mut self,
        node: usize,
        from: Method,
        to: Method,
        amount: Amount,
    ) -> Result<Amount, Refusal> {
        let fill = self.convert(node, from, to, amount)?;
        let Node { prices, wiring, .. } = &mut self.nodes[node];
        prices.settle(fill);
        wiring.log.push(Logged::Fill(fill));
        wiring.sync();
        Ok(fill.given)
    }

    /// What the node thinks that the maker gives for 100 EUR.
    pub fn quote(&mut self, node: usize, maker: usize) -> Result<Amount, QuoteError> {
        let now = self.now(node);
        self.nodes[node].prices.quote(now, self.ids[maker], eur(), usd(), Amount::whole(100))
    }

    pub fn fetch(&mut self, node: usize, via: &[usize]) {
        let now = self.now(node);
        self.nodes[node].prices.fetch(now, &via.iter().copied().map(id).collect::<Vec<_>>());
        self.settle_down();
    }

    pub fn view(&self, node: usize) -> PricesView {
        self.nodes[node].prices.view(self.now(node))
    }

    /// The snapshot that `maker` would issue now, with EUR at 2, as the `nth` of this millisecond.
    pub fn snapshot(&self, maker: usize, nth: u64) -> Snapshot {
        let wall = self.now(maker).wall;
        let sequence = first_number(wall).saturating_add(nth);
        let expires = wall + Duration::from_secs(3);
        let depth = Sides { bid: Amount::MAX, ask: Amount::MAX };
        let ladder = |(method, mid): (Method, &str)| Ladder {
            method,
            mid: mid.parse().ok(),
            room: depth,
            limited_by: Default::default(),
            leaning: None,
            spreads: None,
        };
        Snapshot {
            head: Head { maker: key(maker).public(), sequence, issued: wall, read_at: wall, expires },
            board: Board {
                unit: usd().asset(),
                shape: Shape { spread: Ppm(0), step: Ppm(0), rung: Amount::MAX },
                ladders: [(eur(), "2"), (usd(), "1")].map(ladder).into(),
                others: Vec::new(),
            },
        }
    }

    /// Has a puppet answer the last ask that it heard.
    pub fn answer(&mut self, puppet: usize, asker: usize, bytes: &[u8]) {
        self.answer_with(puppet, asker, Parcel { left_ms: u32::MAX, bytes });
    }

    pub fn answer_with(&mut self, puppet: usize, asker: usize, parcel: Parcel<'_>) {
        let ask = self.nodes[puppet].heard.pop().unwrap();
        let Ok(Message::Ask { id, .. }) = decode(&ask) else { panic!("the puppet was not asked") };
        let parcel = Some(parcel);
        self.deliver(puppet, asker, &encode(&Message::Answer { id, parcel }));
        self.settle_down();
    }

    /// What the subscriber makes of a push.
    pub fn push(&mut self, from: usize, to: usize, bytes: &[u8]) -> Result<(), Rejection> {
        let before = self.nodes[to].prices.counters().rejected.clone();
        self.deliver(from, to, &encode(&Message::Push(Parcel { left_ms: u32::MAX, bytes })));
        self.settle_down();
        let after = &self.nodes[to].prices.counters().rejected;
        after.iter().find(|(why, count)| before.get(why) != Some(count)).map_or(Ok(()), |(why, _)| Err(*why))
    }
}

pub fn reading(eur: &str, read_at: WallTime) -> Reading {
    Reading::new([("EUR".parse().unwrap(), eur.parse().unwrap())].into(), read_at)
}
