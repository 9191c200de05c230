//! What the operator of each planned node and hub would write in its file.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tallow_engine::prices::{MAX_PRICES, MAX_VALIDITY, MIN_REPRICE_MS, MakerSettings};
use tallow_engine::{Account, Address, Limits, Peer, Settings};
use tallow_journal::GatewaySettings;
use tallow_money::{Amount, Name, Total};
use tallow_wire::{Endpoint, PublicKey};

use super::fees::{SPREAD, fee};
use super::{DOLLAR, Instance, Lane, Plan, PlannedNode, Pricing, Process, secret_key};
use crate::scenario::{Act, Sizing};

/// A lane's count cap covers at least this many seconds of its packets.
const COUNT_S: f64 = 2.0;
/// A ladder's depth over what it is expected to convert between two repricings.
const DEPTH_SLACK: f64 = 4.0;
/// However quiet a maker is expected to be, its ladders take this many of the largest payments.
const DEPTH_PAYMENTS: f64 = 100.0;
/// A position may build up for this long beyond the treasury's period.
const POSITION_S: f64 = 15.0;
/// With no more makers than this, one or two faults leave a quote with nobody to confirm it.
const FEW_MAKERS: usize = 3;
/// A maker's loss budget over its largest position limit.
const LOSS_SHARE: f64 = 0.2;

/// The `host:port` at which a process listens.
pub type Addresses<'a> = dyn Fn(Process) -> String + 'a;

/// The name of the one account at each node.
pub fn customer() -> Name {
    "main".parse().expect("it is a name")
}

impl Plan {
    pub fn public_key(&self, process: Process) -> PublicKey {
        match process {
            Process::Mirror(_) => self.secret_key(process).public(),
            Process::Hub(hub) => self.hubs[hub].key,
            Process::Node(node) => self.nodes[node].key,
        }
    }

    pub fn endpoint(&self, process: Process, addresses: &Addresses<'_>) -> Endpoint {
        Endpoint { key: self.public_key(process), address: addresses(process) }
    }

    /// Where payments to a node's customer go.
    pub fn address(&self, node: usize) -> Address {
        Address { node: self.nodes[node].id, method: self.home(node).name, account: customer() }
    }

    /// What a node must be able to quote before the run starts: its largest packet, to a likely receiver.
    pub fn first_quote(&self, node: usize) -> (Address, Amount) {
        let to = self.address(self.demand.draw_receiver(node, &mut self.rng("first quote", node)));
        let home = self.home(node);
        (to, home.worth(home.packet_usd(&self.scenario.traffic)[1]).saturating_amount())
    }

    /// The customer's own account at its home hub. Payouts go there, and nothing leaves it.
    pub fn wallet(&self, node: usize) -> PublicKey {
        secret_key(self.scenario.seed, format_args!("wallet{node}")).public()
    }

    pub fn mirror_endpoints(&self, process: Process, addresses: &Addresses<'_>) -> Vec<Endpoint> {
        let mirrors = self.placement.mirrors_of(process).iter();
        mirrors.map(|&mirror| self.endpoint(Process::Mirror(mirror), addresses)).collect()
    }

    pub fn spare_endpoints(&self, process: Process, addresses: &Addresses<'_>) -> Vec<Endpoint> {
        let spares = self.placement.spares_of(process).iter();
        spares.map(|&mirror| self.endpoint(Process::Mirror(mirror), addresses)).collect()
    }

    pub fn gateway_endpoint(&self, instance: Instance, addresses: &Addresses<'_>) -> Option<Endpoint> {
        Some(self.endpoint(Process::Mirror(self.placement.gateway_of(instance)?), addresses))
    }

    pub fn gateway_settings(&self, mirror: usize, addresses: &Addresses<'_>) -> GatewaySettings {
        let (mut users, mut partners) = (BTreeSet::new(), BTreeSet::new());
        for instance @ Instance { process, .. } in self.instances() {
            let Some(gateway) = self.placement.gateway_of(instance) else { continue };
            let mut keepers =
                self.placement.mirrors_of(process).iter().chain(self.placement.spares_of(process));
            if gateway == mirror {
                users.insert(self.public_key(process));
                partners.extend(keepers);
            } else if keepers.any(|keeper| *keeper == mirror) {
                partners.insert(gateway);
            }
        }
        let partners = partners.into_iter().map(|partner| self.endpoint(Process::Mirror(partner), addresses));
        GatewaySettings { users: users.into_iter().collect(), partners: partners.collect() }
    }

    pub fn mirror_clients(&self, mirror: usize) -> Vec<PublicKey> {
        let lists = |process| [self.placement.mirrors_of(process), self.placement.spares_of(process)];
        let clients =
            self.processes().filter(|&process| lists(process).iter().any(|list| list.contains(&mirror)));
        clients.map(|process| self.public_key(process)).collect()
    }

    /// A hub that no method is on keeps dollars that nobody uses.
    pub fn hub_settings(&self, hub: usize) -> tallow_ledger::Settings {
        let mut kept: Vec<_> = self.methods.iter().filter(|method| method.hub == hub).collect();
        if kept.is_empty() {
            kept.push(&self.methods[DOLLAR]);
        }
        let assets = kept.into_iter().map(|method| (method.name.asset(), method.decimals)).collect();
        tallow_ledger::Settings { operator: self.treasury_key().public(), assets }
    }

    /// `token` is the customer's.
    pub fn node_settings(&self, node: usize, addresses: &Addresses<'_>, token: &str) -> Settings {
        let hub = |hub: usize| (self.hubs[hub].name, self.endpoint(Process::Hub(hub), addresses));
        let mut peers = BTreeMap::new();
        for lane in self.nodes[node].lanes.iter().map(|&lane| &self.lanes[lane]) {
            let peer = Process::Node(lane.peer_of(node));
            let new = || Peer::new(self.public_key(peer), Some(addresses(peer)));
            let lanes = &mut peers.entry(peer.name()).or_insert_with(new).lanes;
            lanes.insert(self.methods[lane.method].name, self.limits(lane, node));
        }
        let makers = || self.nodes.iter().filter(|node| node.is_maker()).map(|maker| maker.id);
        let mut settings = Settings {
            fee_ppm: fee(&self.nodes[node]),
            hubs: self.hubs_of(node).into_iter().map(hub).collect(),
            peers,
            maker: self.maker_settings(node),
            subscribe: makers().take(self.scenario.prices.subscriptions.into()).collect(),
            ..Settings::default()
        };
        let home = self.home(node);
        let mut account = Account::new(home.name, token);
        if self.scenario.limits.sizing == Sizing::Planned {
            let largest_packet = home.worth(self.scenario.limits.hold_floor_usd / 10.0).max(home.unit());
            account.largest_packet = largest_packet.saturating_amount();
            settings.dust = self.dust(node);
        }
        settings.trusted_makers = self.trusted_makers(node).map(|maker| self.nodes[maker].id).collect();
        if self.scenario.limits.sizing == Sizing::Operator {
            let capital = |method: usize| (self.methods[method].name, self.capital(node, method));
            settings.capital = self.methods_of(node).into_iter().map(capital).collect();
        }
        settings.accounts.insert(customer(), account);
        settings
    }

    /// A quote needs a second opinion, and each peer gives one at most. Where that leaves too few, it trusts all.
    pub fn trusted_makers(&self, node: usize) -> impl Iterator<Item = usize> {
        let makers = self.makers().len();
        let has_few_opinions = makers <= FEW_MAKERS || self.nodes[node].peers.len() < FEW_MAKERS;
        0..if self.scenario.limits.sizing == Sizing::Planned && has_few_opinions { makers } else { 0 }
    }

    /// The lanes on which `rob-client` peers reach an honest node's ILP client. It has none without them.
    pub fn client_lanes(&self, node: usize) -> impl Iterator<Item = usize> {
        self.nodes[node].lanes.iter().copied().filter(move |&place| {
            let lane = &self.lanes[place];
            lane.method == self.nodes[node].home
                && self.schedule.ever_performs(lane.peer_of(node), Act::RobClient)
                && !self.schedule.is_hostile(node)
        })
    }

    pub fn makers(&self) -> Range<usize> {
        0..self.nodes.partition_point(PlannedNode::is_maker)
    }

    pub fn has_liars(&self) -> bool {
        (0..self.nodes.len()).any(|node| self.schedule.lies_about_prices(node))
    }

    /// Such a maker has chosen to take a liar's word, up to its loss budget.
    pub fn follows_a_liar(&self, node: usize) -> bool {
        let Pricing::Follower(leaders) = &self.nodes[node].pricing else { return false };
        leaders.iter().any(|&leader| self.schedule.lies_about_prices(leader))
    }

    /// Whether a node has no way to tell a liar's price from the market's: its settings tell it to believe
    /// one, or half of all makers lie or follow one that does.
    pub fn relies_on_a_liar(&self, node: usize) -> bool {
        let misleads = |&maker: &usize| self.schedule.lies_about_prices(maker) || self.follows_a_liar(maker);
        let misleading = self.makers().filter(misleads).count();
        self.follows_a_liar(node)
            || self.trusted_makers(node).any(|maker| misleads(&maker))
            || misleading > 0 && 2 * misleading >= self.makers().len()
    }

    /// Empty, unless the scenario's smallest packets would be dust by default.
    fn dust(&self, node: usize) -> BTreeMap<Name, Amount> {
        let home = self.home(node);
        let smallest = home.worth(self.scenario.traffic.packet_usd[0] / 2.0).saturating_amount();
        let is_dust = smallest < Settings::default().dust_of(home.name.asset());
        is_dust.then_some((home.name.asset(), smallest)).into_iter().collect()
    }

    /// The limits that `node` sets on one of its lanes.
    pub fn limits(&self, lane: &Lane, node: usize) -> Limits {
        let (method, side) = (&self.methods[lane.method], lane.side(node));
        let part = |hold: Total, share: f64| Total((hold.0 as f64 * share) as u128).min(Total::MAX);
        let cap = |hold| part(hold, self.scenario.limits.cap_share);
        let cap_in = |hold| self.scenario.limits.cap_in_share.map(|share| part(hold, share));
        let usual = Limits::for_hold(lane.hold[side]);
        if self.scenario.limits.sizing == Sizing::Operator {
            let cap = cap(usual.hold);
            return Limits {
                cap,
                cap_in: cap_in(usual.hold),
                largest_packet: usual.largest_packet.min(cap.saturating_amount()),
                ..usual
            };
        }
        // Prices move, so the largest packet that is offered needs room to spare.
        let needed = method.worth(2.0 * method.packet_usd(&self.scenario.traffic)[1]);
        let packets = lane.flows.iter().map(|flows| flows.at_most().packets).fold(0.0, f64::max);
        Limits {
            cap: cap(usual.hold),
            cap_in: cap_in(lane.hold[1 - side]).or(Some(cap(lane.hold[1 - side]))),
            count: usual.count.max((packets * self.foreseen_surge() * COUNT_S) as u32),
            largest_packet: needed.max(usual.largest_packet.total()).min(cap(usual.hold)).saturating_amount(),
            ..usual
        }
    }

    /// The methods that a node converts between: none, or at least two.
    pub fn traded(&self, node: usize) -> Vec<usize> {
        let mut methods = self.methods_of(node);
        methods.truncate(if self.nodes[node].is_maker() && methods.len() > 1 { MAX_PRICES } else { 0 });
        methods
    }

    pub fn maker_settings(&self, node: usize) -> Option<MakerSettings> {
        let (maker, traded, prices) = (&self.nodes[node], self.traded(node), &self.scenario.prices);
        let dollar = &self.methods[DOLLAR];
        let flow_usd = |method| match maker.volumes.get(&method) {
            Some(&volume) => volume,
            None => maker.swaps.get(&method).map_or(0.0, |flows| flows.at_most().usd) * self.foreseen_surge(),
        };
        let least_usd = DEPTH_PAYMENTS * self.largest_payment_usd();
        // Money that a peer has yet to capture shows as a position, so the holds count too.
        let position_usd = |method: usize| {
            let holds_usd = self.methods[method].in_usd(self.capital(node, method));
            least_usd + holds_usd + flow_usd(method) * (POSITION_S + 2.0 * self.unrestored_s())
        };
        let busiest_usd = traded.iter().map(|&method| flow_usd(method)).reduce(f64::max)?;
        let depth_usd = least_usd + busiest_usd * DEPTH_SLACK * f64::from(prices.reprice_ms) / 1e3;
        let loss_usd = LOSS_SHARE * traded.iter().map(|&method| position_usd(method)).fold(0.0, f64::max);
        let limit = |&method: &usize| {
            (
                self.methods[method].name.asset(),
                self.methods[method].worth(position_usd(method) + self.scripts_usd),
            )
        };

        let valid_ms = prices.valid_ms.clamp(MIN_REPRICE_MS + 1, MAX_VALIDITY.as_millis() as u32);
        let leaders = if let Pricing::Follower(leaders) = &maker.pricing { &leaders[..] } else { &[] };
        Some(MakerSettings {
            spread_ppm: SPREAD,
            reprice_ms: prices.reprice_ms.clamp(MIN_REPRICE_MS, valid_ms - 1),
            valid_ms,
            follow: leaders.iter().map(|&leader| self.nodes[leader].id).collect(),
            ..MakerSettings::new(
                dollar.name.asset(),
                traded.iter().map(|&method| self.methods[method].name).collect(),
                dollar.worth(depth_usd).max(dollar.unit()).saturating_amount(),
                dollar.worth(loss_usd).max(dollar.unit()),
                traded.iter().map(limit).collect(),
            )
        })
    }
}
