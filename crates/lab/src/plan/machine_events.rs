//! Which instances a lost or frozen machine takes with it, and which are started in their place.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::SliceRandom;
use tallow_wire::MAX_INSTANCES;

use super::episode::{Episode, Target};
use super::{Instance, Plan, Process, busiest_hubs, ranked};
use crate::scenario::{Disk, Event, Fault, Pick};

/// After a loss, a supervisor starts an empty standby this much later.
const REPLACEMENT: Duration = Duration::from_secs(5);
const INSTANT: Duration = Duration::from_millis(1);

/// Follows where each process should be running, from one event to the next.
pub struct MachineEvents<'a> {
    plan: &'a Plan,
    /// Each process's instances, with its primary first.
    instances: BTreeMap<Process, Vec<Instance>>,
    /// By machine: when it is back.
    back_at: BTreeMap<usize, Duration>,
    pub episodes: Vec<(Target, Episode)>,
    pub replacements: BTreeMap<Process, u8>,
    /// By machine: when it is lost for good.
    pub losses: BTreeMap<usize, Duration>,
}

impl<'a> MachineEvents<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let of = |process| {
            (1..=1 + u8::from(plan.has_standby(process))).map(move |number| Instance { process, number })
        };
        let instances = plan.processes().map(|process| (process, of(process).collect())).collect();
        Self {
            plan,
            instances,
            back_at: BTreeMap::new(),
            episodes: Vec::new(),
            replacements: BTreeMap::new(),
            losses: BTreeMap::new(),
        }
    }

    /// Events must come in the order of their times.
    pub fn strike(&mut self, event: &Event, index: usize, Episode { from, until, fault }: Episode) {
        let machines = self.pick(event, index, from);
        self.back_at.extend(machines.iter().map(|machine| (*machine, until)));
        let (plan, is_loss) = (self.plan, fault != Fault::Pause);
        if is_loss && event.for_s.is_none() {
            self.losses.extend(machines.iter().map(|machine| (*machine, from)));
        }
        for (&process, instances) in &mut self.instances {
            let is_up = |instance: &Instance| {
                self.back_at.get(&plan.placement.group_of(*instance)).is_none_or(|back| *back <= from)
            };
            let mut struck = instances.clone();
            struck.retain(|instance| machines.contains(&plan.placement.group_of(*instance)));
            for &instance in &struck {
                let target = if plan.has_standby(process) {
                    Target::Instance(instance)
                } else {
                    Target::Process(process)
                };
                // A lost machine is silent, so it is frozen. It is emptied only when the run brings it back.
                self.episodes.push((target, Episode { from, until, fault: Fault::Pause }));
                let emptied = Episode { from: until - INSTANT, until, fault: Fault::Kill(Disk::Empty) };
                self.episodes.extend(is_loss.then_some((target, emptied)));
            }
            instances.sort_by_key(|instance| !is_up(instance));
            let is_alone = instances.iter().filter(|instance| is_up(instance)).count() < 2;
            let next = Instance { process, number: instances.len() as u8 + 1 };
            if is_loss && plan.has_standby(process) && !struck.is_empty() && is_alone {
                let starts = from + REPLACEMENT;
                if next.number <= MAX_INSTANCES && is_up(&next) && starts < until {
                    let waiting =
                        Episode { from: Duration::ZERO, until: starts, fault: Fault::Kill(Disk::Kept) };
                    self.episodes.push((Target::Instance(next), waiting));
                    *self.replacements.entry(process).or_default() += 1;
                    instances.push(next);
                }
            }
        }
    }

    fn pick(&self, event: &Event, index: usize, at: Duration) -> Vec<usize> {
        let plan = self.plan;
        let runs_on = |process: Process| plan.placement.group_of(self.instances[&process][0]);
        let mut order: Vec<_> = match event.pick {
            Pick::BusiestHub => busiest_hubs(plan).into_iter().map(Process::Hub).map(runs_on).collect(),
            Pick::Busiest => ranked(plan.nodes.iter().map(|node| node.load))
                .into_iter()
                .map(Process::Node)
                .map(runs_on)
                .collect(),
            _ => Vec::from_iter(0..plan.placement.groups()),
        };
        if event.pick == Pick::Random {
            order.shuffle(&mut plan.rng("event", index));
        }
        let mut picked = Vec::new();
        for machine in order {
            if !picked.contains(&machine) && self.back_at.get(&machine).is_none_or(|back| *back <= at) {
                picked.push(machine);
            }
        }
        picked.truncate(event.count);
        picked
    }
}
