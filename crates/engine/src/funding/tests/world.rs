//! One node's books and funding, joined to a real hub. The test plays the switch and every peer.

use std::time::Duration;

use tallow_journal::memory::Bench;
use tallow_journal::{Checkpoint, Context, Machine, Urgency};
use tallow_ledger::{
    Frame, FromHub, Hold, HoldId, Hub, Line, Movement, Order, Outcome, Reply, Request, ToHub,
};
use tallow_money::{Method, Name, Total};
use tallow_wire::{Conn, Endpoint, Malformed, NetEvent, PublicKey, Time, WallTime};

use crate::accounts::Accounts;
use crate::books::{Books, Lane, LaneId, Load};
use crate::business::BalanceSheet;
use crate::funding::{Counts, Funding, Parts};
use crate::gate::{Gate, Held};
use crate::settings::{Account, Limits, OpenAccounts};
use crate::store::{Party, Record, Side};
use crate::types::event::Event;
use crate::types::history::{Payout, PayoutState, own_account};
use crate::types::request::Refusal;

pub const NODE: u8 = 250;
pub const OPERATOR: u8 = 251;
pub const WALLET: u8 = 252;
pub const HUB: u8 = 253;
const STEP: Duration = Duration::from_millis(10);

pub fn key(who: u8) -> PublicKey {
    PublicKey([who; 32])
}

pub fn method() -> Method {
    "USD@hub".parse().unwrap()
}

/// The hub keeps it, but with the hub's name it is too long for a method.
pub fn long_asset() -> Name {
    "X".repeat(30).parse().unwrap()
}

pub fn customer() -> Name {
    "customer".parse().unwrap()
}

pub fn usd(text: &str) -> Total {
    text.parse().unwrap()
}

/// Peers are numbered from zero. Each has a hold limit of 100, a cap of 50 and packets of up to 10.
pub struct Node {
    pub books: Books,
    pub accounts: Accounts,
    pub funding: Funding,
    pub events: Vec<Event>,
    pub ask_release: Vec<(LaneId, Total)>,
    gate: Gate,
    pub promised: Box<dyn Fn(Method) -> Total>,
    pub customers: OpenAccounts,
}

fn open(books: &mut Books, id: LaneId) {
    books.set_limits(id, Some(Limits::for_hold(usd("100"))));
    books[id].agreed = true;
}

impl Node {
    fn new(peers: u8) -> Self {
        let mut books = Books::default();
        for peer in 0..peers {
            let id = books.find_or_add(key(peer), method());
            open(&mut books, id);
        }
        let customers = [(customer(), Account::new(method(), "token"))].into();
        let (accounts, funding, events, ask_release) = Default::default();
        let promised = Box::new(|_| Total::ZERO);
        Self { books, accounts, funding, events, ask_release, customers, promised, gate: Gate::default() }
    }

    fn counts(&self) -> Counts<'_> {
        Counts { books: &self.books, accounts: &self.accounts, funding: &self.funding }
    }

    /// As a client's packets move a balance, with no row.
    pub fn post(&mut self, cx: &mut Context<'_>, from: Side, to: Side, amount: &str) {
        let posting = Record::Posting { from, to, method: method(), amount: usd(amount) };
        posting.append(cx, Urgency::Now);
        self.accounts.replay(posting);
    }

    pub fn split(&mut self) -> (&mut Funding, Parts<'_>) {
        let Self { books, accounts, funding, events, ask_release, customers, promised, gate } = self;
        (
            funding,
            Parts {
                books,
                accounts,
                customers,
                dust_of: &|_| usd("0.05"),
                promised,
                events,
                gate,
                ask_release,
            },
        )
    }
}

impl Machine for Node {
    fn replay(&mut self, record: &[u8]) -> Result<(), Malformed> {
        match Record::read(record)? {
            Record::Counters(id, counters) => self.books.replay(id, counters),
            Record::Funding(record) => self.funding.replay(record),
            Record::Policy(account, policy) => self.accounts.policies.replay(account, policy),
            record => self.accounts.replay(record),
        }
        Ok(())
    }

    fn checkpoint(&self, out: &mut Checkpoint<'_>) {
        let lanes = self.books.iter().map(|(id, lane)| Record::Counters(id, *lane.counters()));
        let records = lanes
            .chain(self.accounts.checkpoint())
            .chain(self.accounts.reviews.checkpoint())
            .chain(self.funding.checkpoint().map(Record::Funding));
        records.for_each(|record| record.with_bytes(&mut *out));
    }

    fn start(&mut self, cx: &mut Context<'_>) {
        if !self.accounts.has_sums() {
            self.accounts.begin_sums(cx, self.counts().count_all());
        }
        assert_eq!(self.counts().recount(), Ok(()));
        self.books.start(cx);
        self.funding.start(cx, key(NODE));
        self.funding.set_hub(cx, method().hub(), Some(&Endpoint { key: key(HUB), address: "hub:1".into() }));
    }

    fn on_net(&mut self, cx: &mut Context<'_>, event: NetEvent<'_>) {
        let (funding, mut parts) = self.split();
        funding.on_net(cx, event, &mut parts);
    }

    fn end_round(&mut self, cx: &mut Context<'_>) {
        let (funding, mut parts) = self.split();
        funding.end_round(cx, &mut parts);
        while let Some(Held::HubRequest(conn, id)) = self.gate.release(cx) {
            self.funding.let_leave(cx, conn, id);
        }
        assert_eq!(self.counts().check(), Ok(()));
    }

    fn deadline(&self) -> Option<Time> {
        self.funding.deadline()
    }
}

pub struct World {
    pub node: Bench<Node>,
    pub hub: Bench<Hub>,
    pub node_disk_works: bool,
    /// The hub's frames to the node vanish, and the connection stays up.
    pub node_is_deaf: bool,
    pub node_rounds: usize,
    /// Changes each statement line on its way to the node.
    pub forge: fn(&mut Line),
    /// Every batch that reached the hub.
    pub batches: Vec<Vec<Order>>,
    conn: Option<Conn>,
    peers: u8,
    counter: u64,
}

fn new_hub() -> Hub {
    Hub::new(tallow_ledger::Settings {
        operator: key(OPERATOR),
        assets: [(method().asset(), 2), (long_asset(), 2)].into(),
    })
    .unwrap()
    .sealing(&tallow_wire::SecretKey::from_seed([HUB; 32]))
}

impl World {
    /// Nobody has an account, and the node has no connection.
    pub fn unfunded(peers: u8) -> Self {
        Self {
            node: Bench::new(Node::new(peers)),
            hub: Bench::new(new_hub()),
            node_disk_works: true,
            node_is_deaf: false,
            node_rounds: 0,
            forge: |_| {},
            batches: Vec::new(),
            conn: None,
            peers,
            counter: 1000,
        }
    }

    /// Runs until the node has funded what `balance` allows.
    pub fn new(peers: u8, balance: &str) -> Self {
        let mut world = Self::unfunded(peers);
        (0..peers).chain([WALLET]).for_each(|who| world.deposit(who, usd("10000")));
        world.deposit(NODE, usd(balance));
        world.connect();
        world.run(1.0);
        world
    }

    pub fn connect(&mut self) {
        self.counter += 1;
        self.conn = Some(Conn(self.counter));
        self.hub.on_net(NetEvent::Up(Conn(self.counter), key(NODE)));
        self.node.on_net(NetEvent::Up(Conn(self.counter), key(HUB)));
    }

    pub fn disconnect(&mut self) {
        if let Some(conn) = self.conn.take() {
            self.hub.on_net(NetEvent::Down(conn));
            self.node.on_net(NetEvent::Down(conn));
            self.node.end_round();
        }
    }

    /// The node comes back without a connection.
    pub fn crash_node(&mut self) {
        self.crash_node_and(|_| {});
    }

    pub fn crash_node_and(&mut self, prepare: impl FnOnce(&mut Node)) {
        self.disconnect();
        let mut node = Node::new(self.peers);
        prepare(&mut node);
        self.node.restart(node);
        self.node.end_round();
    }

    pub fn crash_hub(&mut self) {
        self.disconnect();
        self.hub.restart(new_hub());
    }

    /// The node gets a round only when a frame, a commit or its own deadline calls for one.
    pub fn run(&mut self, seconds: f64) {
        for _ in 0..(seconds / STEP.as_secs_f64()).round() as usize {
            self.node.advance(STEP);
            self.hub.advance(STEP);
            if !std::mem::take(&mut self.node.net.closed).is_empty() {
                self.disconnect();
                self.connect();
            }
            for (conn, frame) in
                self.node.take_sent().into_iter().filter(|(conn, _)| Some(*conn) == self.conn)
            {
                if let Request::Batch { orders, .. } = ToHub::from_bytes(&frame).unwrap().request {
                    self.batches.push(orders);
                }
                self.hub.on_net(NetEvent::Frame(conn, &frame));
            }
            self.hub.settle();
            let mut frames = self.hub.take_sent();
            frames.retain(|(conn, _)| Some(*conn) == self.conn && !self.node_is_deaf);
            frames.iter().for_each(|(conn, frame)| self.deliver(*conn, frame));
            let commits = self.node_disk_works && self.node.journal.is_urgent();
            if commits {
                self.node.journal.commit();
            }
            if commits
                || !frames.is_empty()
                || self.node.machine.deadline().is_some_and(|at| at <= self.node.now.time)
            {
                self.node_rounds += 1;
                self.node.end_round();
            }
        }
    }

    fn deliver(&mut self, conn: Conn, frame: &[u8]) {
        let mut frame = FromHub::from_bytes(frame).unwrap();
        if let FromHub::Answer { reply: Reply::Statement(lines), .. } = &mut frame {
            lines.iter_mut().for_each(self.forge);
        }
        self.node.on_net(NetEvent::Frame(conn, &frame.to_bytes()));
    }

    /// An order from anyone but the node.
    pub fn order(&mut self, who: u8, order: Order) -> Outcome {
        match self.ask(who, Request::Batch { sequence: u64::MAX, orders: vec![order] }) {
            Reply::Batch(outcomes) => outcomes[0],
            other => panic!("{other:?}"),
        }
    }

    /// Its first page.
    pub fn statement(&mut self, who: u8) -> Vec<Line> {
        match self.ask(OPERATOR, Request::Statement { account: key(who), after: 0 }) {
            Reply::Statement(lines) => lines,
            other => panic!("{other:?}"),
        }
    }

    pub fn ask(&mut self, who: u8, request: Request) -> Reply {
        let conn = Conn(who.into());
        self.hub.on_net(NetEvent::Up(conn, key(who)));
        self.hub.on_net(NetEvent::Frame(conn, &ToHub { id: 0, request }.to_bytes()));
        self.hub.settle();
        let (_, answer) = self.hub.net.sent.extract_if(.., |(to, _)| *to == conn).last().unwrap();
        self.hub.on_net(NetEvent::Down(conn));
        match FromHub::from_bytes(&answer).unwrap() {
            FromHub::Answer { reply, .. } => reply,
            other => panic!("{other:?}"),
        }
    }

    pub fn make(&mut self, who: u8, movement: Movement) {
        self.counter += 1;
        self.order(who, Order::Move { key: u128::from(self.counter).to_le_bytes(), movement }).unwrap();
    }

    pub fn deposit(&mut self, who: u8, amount: Total) {
        self.make(OPERATOR, Movement::Deposit { account: key(who), asset: method().asset(), amount });
    }

    pub fn peer_funds(&mut self, peer: u8, total: &str) {
        self.order(peer, Order::Fund { payee: key(NODE), asset: method().asset(), total: usd(total) })
            .unwrap();
    }

    pub fn add_lane(&mut self, peer: u8) {
        self.node.machine.books.find_or_add(key(peer), method());
        self.change(peer, open);
    }

    pub fn id(&self, peer: u8) -> LaneId {
        self.node.machine.books.find(key(peer), method()).unwrap()
    }

    pub fn lane(&self, peer: u8) -> &Lane {
        &self.node.machine.books[self.id(peer)]
    }

    /// A packet to the peer is fulfilled at once, if the lane has the credit.
    pub fn send(&mut self, peer: u8, amount: &str) -> bool {
        self.carry(peer, amount, Party::Account(customer(), method()))
    }

    /// The same for one that came from another peer.
    pub fn relay(&mut self, peer: u8, amount: &str) -> bool {
        self.carry(peer, amount, Party::Lane(self.id(peer)))
    }

    fn carry(&mut self, peer: u8, amount: &str, from: Party) -> bool {
        let (amount, mut fits) = (amount.parse().unwrap(), false);
        self.change(peer, |books, id| {
            let load = Load::of(amount, 1);
            let spares_reserve =
                |books: &mut Books| books[id].can_relay(load).map_err(|full| books.refuse(id, full));
            fits = books.check_send(id, from, load).is_ok()
                && (!matches!(from, Party::Lane(_)) || spares_reserve(books).is_ok());
            if fits {
                books.count_owed(id, amount);
            }
        });
        fits
    }

    /// The peers that are `willing` release what the node has asked them for.
    pub fn answer_asks(&mut self, willing: &[u8]) {
        for (id, total) in std::mem::take(&mut self.node.machine.ask_release) {
            if let Some(&peer) = willing.iter().find(|peer| self.id(**peer) == id) {
                let total = total.min(self.hold(NODE, peer).released + self.lane(peer).sendable());
                let total = total.round_to(2, tallow_money::Round::Down);
                self.order(peer, Order::Release { payer: key(NODE), asset: method().asset(), total })
                    .unwrap();
            }
        }
    }

    pub fn captures_all(&mut self, peer: u8) {
        let total = self.hold(NODE, peer).credit();
        self.order(peer, Order::Capture { payer: key(NODE), asset: method().asset(), total }).unwrap();
    }

    pub fn receive(&mut self, peer: u8, amount: &str) {
        let amount = amount.parse().unwrap();
        assert_eq!(self.lane(peer).can_admit(Load::of(amount, 1)), Ok(()));
        self.change(peer, |books, id| books.count_earned(id, amount));
    }

    pub fn change(&mut self, peer: u8, change: impl FnOnce(&mut Books, LaneId)) {
        let id = self.id(peer);
        self.node.call(|node, cx| {
            node.split().1.observe(cx, id, |books, _| change(books, id));
            node.books.touch(id);
            Record::Counters(id, *node.books[id].counters()).append(cx, Urgency::Now);
        });
        self.node.end_round();
    }

    pub fn credit_customer(&mut self, amount: &str) {
        self.credit(customer(), amount);
    }

    pub fn credit(&mut self, account: Name, amount: &str) {
        self.node.call(|node, cx| node.post(cx, Side::Equity, Side::Customer(account), amount));
    }

    pub fn payout(&mut self, name: &str, amount: &str, to: Option<u8>) -> Result<PayoutState, Refusal> {
        self.payout_by(customer(), name, amount, to).map(|payout| payout.state)
    }

    pub fn payout_by(
        &mut self,
        account: Name,
        name: &str,
        amount: &str,
        to: Option<u8>,
    ) -> Result<Payout, Refusal> {
        let payout = Payout {
            account,
            key: name.into(),
            method: method(),
            amount: usd(amount),
            to: to.map(key),
            memo: None,
            at: WallTime(0),
            state: PayoutState::Pending,
        };
        self.ask_for(payout)
    }

    pub fn ask_for(&mut self, payout: Payout) -> Result<Payout, Refusal> {
        let result = self.node.call(|node, cx| {
            let (funding, mut parts) = node.split();
            funding.payout(cx, &mut parts, payout)
        });
        self.node.end_round();
        result
    }

    /// The operator's, as if the equity had covered it. Gives its present state.
    pub fn withdraw(&mut self, amount: &str) -> PayoutState {
        let payout = Payout {
            account: own_account(),
            key: Payout::capital_key(amount),
            method: method(),
            amount: usd(amount),
            to: None,
            memo: None,
            at: WallTime(0),
            state: PayoutState::Pending,
        };
        let known = self.node.call(|node, cx| {
            let known = node.funding.known_payout(cx, &payout).unwrap();
            if known.is_none() {
                let (funding, mut parts) = node.split();
                funding.withdraw(cx, &mut parts, payout.clone());
            }
            known
        });
        self.node.end_round();
        known.unwrap_or(payout).state
    }

    pub fn own_money(&self) -> Total {
        let Node { funding, books, accounts, .. } = &self.node.machine;
        funding.own_money(books, accounts, method())
    }

    pub fn sheet(&self) -> BalanceSheet {
        let Node { funding, books, accounts, .. } = &self.node.machine;
        funding.balance_sheet(books, method(), accounts.owed_to_customers(method()))
    }

    pub fn set_connected(&mut self, peer: u8, is_connected: bool) {
        self.change(peer, |books, id| books[id].agreed = is_connected);
    }

    /// Runs while the peers that are `willing` release what they are asked for.
    pub fn run_with(&mut self, seconds: usize, willing: &[u8]) {
        for _ in 0..seconds * 10 {
            self.answer_asks(willing);
            self.run(0.1);
        }
    }

    pub fn deposit_for_customer(&mut self, amount: &str) {
        let (to, asset, memo) = (key(NODE), method().asset(), Some(customer()));
        self.make(WALLET, Movement::Transfer { to, asset, amount: usd(amount), memo });
    }

    pub fn views(&self) -> Vec<crate::types::view::HubAccountView> {
        self.node.machine.funding.view(&self.node.machine.books, &self.node.machine.accounts)
    }

    pub fn customer_balance(&self) -> Total {
        self.node.machine.accounts.available(customer(), method())
    }

    pub fn available(&self, who: u8) -> Total {
        self.hub.machine.ledger().balance(key(who), method().asset()).available
    }

    /// By the hub's ledger.
    pub fn hold(&self, payer: u8, payee: u8) -> Hold {
        self.hub.machine.ledger().hold(&HoldId {
            payer: key(payer),
            payee: key(payee),
            asset: method().asset(),
        })
    }
}
