//! Which machine runs each process, and which mirrors keep each journal.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Instance, Lane, Plan, Process, ranked};

/// A mirror's syncs and a gateway's writes to it cost the same however little they carry. So at least the first number
/// of journals share one, and up to the second while it keeps a copy of no more packets a second than below.
const JOURNALS_PER_MIRROR: [usize; 2] = [200, 1_000];
const PACKETS_PER_MIRROR: f64 = 100_000.0;
/// A process costs about the square root of the packets a second on its lanes, since a busier one puts more in each
/// round. Sending adds one unit for this many packets a second, for the API and for the load's own threads.
const SENT_PER_UNIT: f64 = 120.0;
/// A hub's cost, over that of a node with as many packets on its lanes.
const HUB_COST: f64 = 0.2;
/// What a process costs at rest.
const BASE_COST: f64 = 1.0;
/// A primary, two mirrors, a standby and a spare.
const MACHINES_FOR_LOSSES: usize = 5;
const SPARES: usize = 2;

#[derive(Clone, Debug, Default)]
pub struct Placement {
    /// Real ones. On a single host the machines are only groups of processes.
    hosts: usize,
    groups: usize,
    /// How many machines in a row are near each other. A journal stays within such a site.
    per_site: usize,
    /// The machines, in their order, fall into this many. A journal is spread across them.
    regions: usize,
    mirrors: usize,
    /// How many of a journal's mirrors are meant for other machines.
    copies: usize,
    machine_of: BTreeMap<Process, usize>,
    mirrors_of: BTreeMap<Process, Vec<usize>>,
    spares_of: BTreeMap<Process, Vec<usize>>,
}

impl Placement {
    pub(super) fn new(plan: &Plan, hosts: usize, sites: usize) -> Self {
        let strikes_machines = plan.scenario.strikes_machines();
        let regions = plan.scenario.network.regions;
        let least = if strikes_machines { MACHINES_FOR_LOSSES } else { 1 }.next_multiple_of(regions);
        let machines = if hosts > 1 { hosts } else { plan.scenario.network.machines.unwrap_or(1).max(least) };
        // A journal has no mirrors, two or three. With a standby, one more takes the place of its data folder.
        let asked = plan.scenario.network.mirrors;
        let copies = if asked == 0 { 0 } else { asked.clamp(2, 3) };
        let owners = plan.nodes.len() + plan.hubs.len();
        let hubs_and_nodes =
            (0..plan.hubs.len()).map(Process::Hub).chain((0..plan.nodes.len()).map(Process::Node));
        let with_standby = hubs_and_nodes.filter(|owner| plan.has_standby(*owner)).count();
        let [most, fewest] = JOURNALS_PER_MIRROR.map(|each| (owners * copies + with_standby).div_ceil(each));
        let for_traffic = (plan.scenario.traffic.packets_per_s * copies as f64 / PACKETS_PER_MIRROR).ceil();
        let for_room = (for_traffic as usize).clamp(fewest, most).div_ceil(machines);
        let per_site = machines / sites;
        let for_distance =
            if per_site > 1 { copies.div_ceil(per_site - 1) } else { copies + with_standby.min(1) };
        let mirrors = machines * for_room.max(for_distance);
        let mut placement = Self {
            hosts,
            groups: machines,
            per_site,
            regions: regions.min(machines),
            mirrors,
            copies,
            ..Self::default()
        };
        placement.spread(plan);
        placement.assign_mirrors(plan);
        if strikes_machines && copies > 0 {
            placement.assign_spares();
        }
        let with_gateways = 0..mirrors + placement.gateways();
        placement.machine_of.extend(with_gateways.map(|mirror| (Process::Mirror(mirror), mirror % machines)));
        placement
    }

    /// How many launchers there are.
    pub fn machines(&self) -> usize {
        self.hosts
    }

    /// How many machines an event can strike.
    pub fn groups(&self) -> usize {
        self.groups
    }

    pub fn mirrors(&self) -> usize {
        self.mirrors
    }

    /// Each of several machines has one. They are mirrors that keep nothing, numbered after the others.
    pub fn gateways(&self) -> usize {
        if self.groups > 1 && self.mirrors > 0 { self.groups } else { 0 }
    }

    /// The launcher that runs it.
    pub fn machine_of(&self, instance: impl Into<Instance>) -> usize {
        if self.hosts > 1 { self.group_of(instance) } else { 0 }
    }

    pub fn group_of(&self, instance: impl Into<Instance>) -> usize {
        match instance.into() {
            Instance { process, number: 1 } => self.machine_of[&process],
            Instance { process, number } => self.further_machine(process, 2 * (usize::from(number) - 2)),
        }
    }

    /// Standbys and spares take turns at the machines beyond a journal's mirrors. Each journal begins at another, so
    /// that a lost machine's load is spread.
    fn further_machine(&self, process: Process, turn: usize) -> usize {
        let (Process::Mirror(index) | Process::Hub(index) | Process::Node(index)) = process;
        let (home, near, taken) = (self.machine_of[&process], self.per_site, 1 + self.copies);
        if self.regions > 1 {
            // A standby is never in its primary's region, and the one after it is in yet another.
            return self.across_regions(
                home,
                1 + (index + turn / 2 + turn % 2) % (self.regions - 1),
                1 + index + turn,
            );
        }
        let offset = if near > taken { taken + (index + turn) % (near - taken) } else { near - 1 };
        home - home % near + (home + offset) % near
    }

    /// The machine that is so many regions on from `home`, and there so many places on from the place of `home`.
    fn across_regions(&self, home: usize, regions: usize, places: usize) -> usize {
        let own = self.region_of_machine(home);
        let (place, there) =
            (home - self.machines_in(own).start, self.machines_in((own + regions) % self.regions));
        there.start + (place + places) % there.len()
    }

    pub fn gateway_of(&self, instance: Instance) -> Option<usize> {
        let has_one = self.gateways() > 0 && !matches!(instance.process, Process::Mirror(_));
        has_one.then(|| self.mirrors + self.group_of(instance))
    }

    pub fn spares_of(&self, process: Process) -> &[usize] {
        self.spares_of.get(&process).map_or(&[], Vec::as_slice)
    }

    fn assign_spares(&mut self) {
        for (place, (&owner, mirrors)) in self.mirrors_of.iter().enumerate() {
            let layer = place % (self.mirrors / self.groups) * self.groups;
            let spares = (0..SPARES).map(|spare| layer + self.further_machine(owner, 2 * spare + 1));
            let mut spares: Vec<_> = spares.filter(|spare| !mirrors.contains(spare)).collect();
            spares.dedup();
            self.spares_of.insert(owner, spares);
        }
    }

    pub fn site_of(&self, process: Process) -> usize {
        self.machine_of(process) / self.per_site
    }

    pub fn region_of(&self, instance: impl Into<Instance>) -> usize {
        if self.regions > 1 { self.region_of_machine(self.group_of(instance)) } else { 0 }
    }

    pub fn region_of_machine(&self, machine: usize) -> usize {
        machine * self.regions / self.groups
    }

    pub fn machines_in(&self, region: usize) -> Range<usize> {
        let first = |region: usize| (region * self.groups).div_ceil(self.regions);
        first(region)..first(region + 1)
    }

    /// Which of a host's cores an instance keeps, when a share of its machine's is taken. Machines that are played on one
    /// host each count as having an equal part of it. One core always stays.
    pub fn cores_left(&self, instance: Instance, stolen: f64, cores: usize) -> Range<usize> {
        let (machine, machines) =
            if self.hosts > 1 { (0, 1) } else { (self.group_of(instance), self.groups) };
        let first = machine * cores / machines;
        first..first + ((cores / machines) as f64 * (1.0 - stolen)).round().max(1.0) as usize
    }

    /// Empty for a mirror.
    pub fn mirrors_of(&self, process: Process) -> &[usize] {
        self.mirrors_of.get(&process).map_or(&[], Vec::as_slice)
    }

    /// Fills the machines in turn, country by country and each node beside its main maker. So a machine stands
    /// for a place, and much of a country's own traffic stays on it.
    fn spread(&mut self, plan: &Plan) {
        let hubs = (plan.hubs.iter().enumerate()).map(|(index, hub)| {
            ((hub.country, 0), Process::Hub(index), BASE_COST + HUB_COST * hub.load.sqrt())
        });
        let nodes = (plan.nodes.iter().enumerate()).map(|(index, node)| {
            let sent = plan.demand.sends[index] * plan.scenario.traffic.packets_per_s;
            let cost = BASE_COST + node.load.sqrt() + sent / SENT_PER_UNIT;
            ((node.country, main_maker(plan, index)), Process::Node(index), cost)
        });
        let mut queue: Vec<_> = hubs.chain(nodes).collect();
        queue.sort_by_key(|&(place, process, _)| (place, process));

        let mut left: f64 = queue.iter().map(|(.., cost)| cost).sum();
        let (mut machine, mut filled) = (0, 0.0);
        for (_, process, cost) in queue {
            if filled > 0.0 && filled + cost / 2.0 > left / (self.groups - machine) as f64 {
                (machine, left, filled) = ((machine + 1).min(self.groups - 1), left - filled, 0.0);
            }
            filled += cost;
            self.machine_of.insert(process, machine);
        }
    }

    /// A machine's journals go to the machines that follow it in its site, or to the regions that follow its own.
    /// A machine's mirrors take turns.
    fn assign_mirrors(&mut self, plan: &Plan) {
        let (machines, near, others) = (self.groups, self.per_site, (self.per_site - 1).max(1));
        let mut turns = vec![0; machines];
        let mut mirrors_of = BTreeMap::new();
        for (&owner, &home) in &self.machine_of {
            let mirror = |copy| {
                let offset = if copy < self.copies { 1 + copy % others } else { 0 };
                let machine = match self.regions {
                    1 => home - home % near + (home + offset) % near,
                    regions => self.across_regions(home, offset, offset / regions),
                };
                turns[machine] += 1;
                machine + turns[machine] % (self.mirrors / machines) * machines
            };
            mirrors_of
                .insert(owner, (0..self.copies + usize::from(plan.has_standby(owner))).map(mirror).collect());
        }
        self.mirrors_of = mirrors_of;
    }
}

/// The maker that most of a node's packets pass to or from. A maker is its own.
fn main_maker(plan: &Plan, node: usize) -> usize {
    let packets = |lane: &&Lane| lane.flows[0].first.packets + lane.flows[1].first.packets;
    let lanes = plan.nodes[node].lanes.iter().map(|&lane| &plan.lanes[lane]);
    let to_makers =
        lanes.filter(|lane| !plan.nodes[node].is_maker() && plan.nodes[lane.peer_of(node)].is_maker());
    to_makers.max_by(|a, b| packets(a).total_cmp(&packets(b))).map_or(node, |lane| lane.peer_of(node))
}

/// Which worker gets each job. The costliest goes first, each to the worker that has least to do.
pub fn deal(costs: &[f64], workers: usize) -> Vec<usize> {
    let (mut loads, mut dealt) = (vec![0.0_f64; workers], vec![0; costs.len()]);
    for job in ranked(costs.iter().copied()) {
        dealt[job] = (0..workers).min_by(|&a, &b| loads[a].total_cmp(&loads[b])).expect("there is a worker");
        loads[dealt[job]] += costs[job];
    }
    dealt
}
