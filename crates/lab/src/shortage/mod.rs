//! The `short` event: a layer that keeps its node short of money, and measures how the node splits the rest.
//!
//! The node gets `funding` times what its lanes used just before, as a steady trickle, for its top-ups and
//! payouts together. All else is withdrawn from its hub accounts as it lands. What it has yet to be given
//! stays at the hub, and the layer hides it from the node, so the trickle does not depend on a race.

mod split;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
pub use split::Split;
use split::{Meter, Packets};
use tallow_engine::{Engine, Settings};
use tallow_ledger::{Balance, Frame, FromHub, Movement, MovementKey, Order, Request, ToHub, Update};
use tallow_money::{Method, Name, Total};
use tallow_wire::{Conn, NetEvent, Now, PublicKey, Time, encode, sha256};

use crate::hostile::inside;
use crate::layer::{Layer, Verdict, Wire};
use crate::plan::{Plan, Process, Target};
use crate::scenario::Fault;

/// How often the node is given more, and its books are looked at.
const TICK: Duration = Duration::from_millis(50);
/// Each sweep is a line in the hub's history for ever, so they go less often.
const SWEEP_EVERY: Duration = Duration::from_millis(500);
/// "Before" means this long.
const BEFORE: Duration = Duration::from_secs(5);
/// Names the layer's own requests, whose answers the node must not see.
const OWN_REQUEST: u64 = u64::MAX - 1;

/// What the layer needs of the plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Terms {
    key: PublicKey,
    /// All the node's shortages together.
    lasts: Duration,
    methods: BTreeMap<Method, MethodTerms>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct MethodTerms {
    /// In a second. It stands in if the node starts while it is short.
    expected_use: Total,
    packets: Packets,
}

/// The simulator or drill that the layer runs in.
pub trait Stage {
    /// The `funding` of the `short` event that is in force.
    fn funding(&self) -> Option<f64>;

    /// Replaces what was noted before.
    fn note(&self, split: Split);
}

impl Terms {
    /// `None` for a node that is never short.
    pub fn new(plan: &Plan, node: usize) -> Option<Self> {
        let episodes = plan.schedule.episodes(Target::Process(Process::Node(node))).iter();
        let shortages = episodes.filter(|episode| matches!(episode.fault, Fault::Short { .. }));
        let lasts = shortages.map(|episode| episode.until - episode.from).reduce(|sum, more| sum + more)?;
        let terms = |method: usize| {
            let lanes = plan.nodes[node].lanes.iter().map(|&lane| &plan.lanes[lane]);
            let flows = lanes.filter(|lane| lane.method == method).map(|lane| lane.flows[lane.side(node)]);
            let planned = &plan.methods[method];
            let expected_use = planned.worth(flows.map(|flows| flows.first.usd).sum());
            let traffic = &plan.scenario.traffic;
            let (mean, [_, most]) = (planned.mean_packet_usd(traffic), planned.packet_usd(traffic));
            let packets = Packets { mean: planned.worth(mean), largest: planned.worth(most) };
            (planned.name, MethodTerms { expected_use, packets })
        };
        Some(Self {
            key: plan.nodes[node].key,
            lasts,
            methods: plan.methods_of(node).into_iter().map(terms).collect(),
        })
    }
}

pub fn wrap(
    node: Box<dyn Engine>,
    terms: Option<&Terms>,
    settings: &Settings,
    stage: Rc<dyn Stage>,
) -> Box<dyn Engine> {
    let Some(terms) = terms else { return node };
    let account = |(method, terms): (&Method, &MethodTerms)| (*method, Account::new(terms.expected_use));
    let shortage = Shortage {
        key: terms.key,
        left: terms.lasts,
        stage,
        hubs: settings.hubs.iter().map(|(name, hub)| (hub.key, *name)).collect(),
        accounts: terms.methods.iter().map(account).collect(),
        meter: Meter::new(
            terms.methods.iter().map(|(method, terms)| (*method, terms.packets)).collect(),
            settings.capital.clone(),
        ),
        funding: None,
        ticked: Time(0),
        has_looked: false,
        next_sweep: Time(0),
    };
    inside(shortage, node)
}

struct Shortage {
    key: PublicKey,
    left: Duration,
    stage: Rc<dyn Stage>,
    hubs: BTreeMap<PublicKey, Name>,
    accounts: BTreeMap<Method, Account>,
    meter: Meter,
    /// As of the last tick.
    funding: Option<f64>,
    ticked: Time,
    has_looked: bool,
    next_sweep: Time,
}

#[derive(Default)]
struct Account {
    balance: Balance,
    /// Of the hold that the node pays into for each peer.
    credits: BTreeMap<PublicKey, Total>,
    payouts: BTreeSet<MovementKey>,
    /// What the node had sent on its lanes at recent times, while it was not short.
    sent: VecDeque<(Time, Total)>,
    use_per_s: Total,
    /// What it has been given and has not spent, in billionths.
    allowance: i128,
}

impl Account {
    fn new(use_per_s: Total) -> Self {
        Self { use_per_s, ..Self::default() }
    }

    fn note_sent(&mut self, now: Time, sent: Total) {
        self.sent.push_back((now, sent));
        while self.sent.pop_front_if(|(at, _)| now.since(*at) > BEFORE).is_some() {}
        let (since, before) = self.sent[0];
        if now.since(since) >= Duration::from_secs(1) {
            self.use_per_s = Total(((sent - before).0 as f64 / now.since(since).as_secs_f64()) as u128);
        }
    }

    fn trickle(&self, funding: f64, span: Duration) -> i128 {
        (self.use_per_s.0 as f64 * funding * span.as_secs_f64()) as i128
    }

    fn shown(&self, funding: Option<f64>) -> Balance {
        let allowed = funding.map_or(Total::MAX, |_| Total(self.allowance.max(0).cast_unsigned()));
        Balance { available: self.balance.available.min(allowed), ..self.balance }
    }
}

impl Shortage {
    fn hub_at(&self, wire: &Wire<'_>, conn: Conn) -> Option<Name> {
        self.hubs.get(wire.conns().get(&conn)?).copied()
    }

    fn account(&mut self, asset: Name, hub: Name) -> Option<&mut Account> {
        self.accounts.get_mut(&Method::new(asset.as_str(), hub.as_str()).ok()?)
    }

    fn balances(&self, hub: Name) -> Vec<(Name, Balance)> {
        let here = self.accounts.iter().filter(|(method, _)| method.hub() == hub);
        here.map(|(method, account)| (method.asset(), account.shown(self.funding))).collect()
    }

    fn on_update(&mut self, hub: Name, update: &Update) {
        for (asset, balance) in &update.balances {
            self.account(*asset, hub).into_iter().for_each(|account| account.balance = *balance);
        }
        let key = self.key;
        for (id, hold) in update.holds.iter().filter(|(id, _)| id.payer == key) {
            let Some(account) = self.account(id.asset, hub) else { continue };
            let before = account.credits.insert(id.payee, hold.credit()).unwrap_or(hold.credit());
            account.allowance -= hold.credit().0.cast_signed() - before.0.cast_signed();
        }
    }

    fn sweep(&self, wire: &mut Wire<'_>, conn: Conn, hub: Name, funding: f64) {
        let sweep = |(method, account): (&Method, &Account)| {
            let leave =
                Total((account.allowance + account.trickle(funding, self.left)).max(0).cast_unsigned());
            let key = *sha256(&encode(&("short", method, wire.now.wall))).first_chunk()?;
            let movement =
                Movement::Sweep { account: self.key, asset: method.asset(), most: Total::MAX, leave };
            (method.hub() == hub && account.balance.available > leave)
                .then_some(Order::Move { key, movement })
        };
        let orders: Vec<_> = self.accounts.iter().filter_map(sweep).collect();
        if !orders.is_empty() {
            wire.net.send(
                conn,
                &ToHub { id: OWN_REQUEST, request: Request::Batch { sequence: 0, orders } }.to_bytes(),
            );
        }
    }
}

impl Layer for Shortage {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, frame) = event else { return Verdict::Pass };
        match self.hub_at(wire, conn).map(|hub| (hub, FromHub::from_bytes(frame))) {
            Some((_, Ok(FromHub::Answer { id: OWN_REQUEST, .. }))) => Verdict::Drop,
            Some((hub, Ok(FromHub::Update(update)))) => {
                self.on_update(hub, &update);
                wire.deliver(
                    conn,
                    FromHub::Update(Update { balances: self.balances(hub), ..update }).to_bytes(),
                );
                Verdict::Drop
            }
            _ => Verdict::Pass,
        }
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        let asked = self.hub_at(wire, conn).map(|hub| (hub, ToHub::from_bytes(frame)));
        if let Some((hub, Ok(ToHub { request: Request::Batch { orders, .. }, .. }))) = asked {
            for order in orders {
                if let Some((key, Movement::Transfer { asset, amount, .. })) = order.movement()
                    && let Some(account) = self.account(asset, hub)
                    && account.payouts.insert(key)
                {
                    account.allowance -= amount.0.cast_signed();
                }
            }
        }
        Verdict::Pass
    }

    fn handled(&mut self, now: Now, node: &dyn Engine) {
        let is_due = !std::mem::replace(&mut self.has_looked, true);
        if self.funding.is_some() {
            if is_due {
                self.meter.look_at_waits(now.time, node.node());
            }
            if is_due || self.meter.has_news(node.node()) {
                self.meter.look_at_grants(now.time, node.node());
            }
            return;
        }
        if !is_due {
            return;
        }
        let mut sent = BTreeMap::<_, Total>::new();
        for (_, lane) in node.node().books().iter() {
            *sent.entry(lane.method).or_default() += lane.counters().owed;
        }
        for (method, account) in &mut self.accounts {
            account.note_sent(now.time, sent.get(method).copied().unwrap_or_default());
        }
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        let now = wire.now.time;
        if now < self.ticked + TICK {
            return;
        }
        let (span, before) = (now.since(self.ticked), self.funding);
        (self.funding, self.ticked, self.has_looked) = (self.stage.funding(), now, false);
        for account in self.accounts.values_mut() {
            account.allowance =
                before.map_or(0, |funding| account.allowance + account.trickle(funding, span));
        }
        if before.is_none() && self.funding.is_none() {
            return;
        }
        self.left = self.left.saturating_sub(before.map_or(Duration::ZERO, |_| span));

        let sweeps = now >= self.next_sweep || self.funding.is_none();
        let hubs = wire.conns().iter().filter_map(|(conn, key)| Some((*conn, *self.hubs.get(key)?)));
        for (conn, hub) in Vec::from_iter(hubs) {
            wire.deliver(
                conn,
                FromHub::Update(Update { balances: self.balances(hub), ..Update::default() }).to_bytes(),
            );
            self.funding
                .filter(|_| sweeps)
                .into_iter()
                .for_each(|funding| self.sweep(wire, conn, hub, funding));
        }
        if sweeps {
            self.next_sweep = now + SWEEP_EVERY;
            self.stage.note(if self.funding.is_some() { self.meter.so_far() } else { self.meter.finish() });
        }
    }

    fn deadline(&self) -> Option<Time> {
        Some(self.ticked + TICK)
    }
}
