//! Which machine runs each process, and which mirrors keep each journal.

use std::collections::BTreeMap;

use super::{Plan, Process, ranked};

/// About this many journals share a mirror.
const JOURNALS_PER_MIRROR: usize = 80;
/// However light its traffic, a node commits in rounds of its own. That costs about as much as this
/// share of the average node's packets.
const BASE_COST: f64 = 1.0;

#[derive(Clone, Debug, Default)]
pub struct Placement {
    machines: usize,
    mirrors: usize,
    machine_of: BTreeMap<Process, usize>,
    mirrors_of: BTreeMap<Process, Vec<usize>>,
}

impl Placement {
    pub(super) fn new(plan: &Plan, machines: usize) -> Self {
        // A journal has no mirrors, two or three.
        let asked = plan.scenario.network.mirrors;
        let copies = if asked == 0 { 0 } else { asked.clamp(2, 3) };
        let owners = plan.nodes.len() + plan.hubs.len();
        let for_room = (owners * copies).div_ceil(JOURNALS_PER_MIRROR).div_ceil(machines);
        let for_distance = copies.div_ceil(machines.saturating_sub(1).max(1));
        let mirrors = machines * for_room.max(for_distance);
        let mut placement = Self { machines, mirrors, ..Self::default() };
        placement.spread(plan);
        placement.assign_mirrors(copies);
        placement.machine_of.extend((0..mirrors).map(|mirror| (Process::Mirror(mirror), mirror % machines)));
        placement
    }

    pub fn machines(&self) -> usize {
        self.machines
    }

    pub fn mirrors(&self) -> usize {
        self.mirrors
    }

    pub fn machine_of(&self, process: Process) -> usize {
        self.machine_of[&process]
    }

    /// Empty for a mirror.
    pub fn mirrors_of(&self, process: Process) -> &[usize] {
        self.mirrors_of.get(&process).map_or(&[], Vec::as_slice)
    }

    fn spread(&mut self, plan: &Plan) {
        let mean = plan.nodes.iter().map(|node| node.load).sum::<f64>() / plan.nodes.len() as f64;
        let base = (mean * BASE_COST).max(1.0);
        let hubs = (0..plan.hubs.len()).map(|hub| (Process::Hub(hub), 2.0 * base));
        let nodes =
            plan.nodes.iter().enumerate().map(|(index, node)| (Process::Node(index), base + node.load));
        let (processes, costs): (Vec<_>, Vec<_>) = hubs.chain(nodes).unzip();
        self.machine_of.extend(processes.into_iter().zip(deal(&costs, self.machines)));
    }

    /// Mirrors take turns. Neighbours in that order are on different machines.
    fn assign_mirrors(&mut self, copies: usize) {
        let machines = self.machines;
        let mut turns = (0..self.mirrors).cycle();
        for (&owner, &machine) in &self.machine_of {
            let elsewhere = turns.by_ref().filter(|mirror| machines == 1 || mirror % machines != machine);
            self.mirrors_of.insert(owner, elsewhere.take(copies).collect());
        }
    }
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
