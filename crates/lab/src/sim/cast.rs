//! Turns a plan into simulated processes.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use super::hardware::Hardware;
use super::mesh::Mesh;
use super::program::{Program, Role};
use super::world::World;
use crate::hostile::{self, Brief, Part};
use crate::plan::{Addresses, Instance, Plan, Process};
use crate::scenario::Act;
use crate::shortage::{self, Split, Terms};

/// The number of the first mirror that is not the plan's.
const APART: usize = 1_000_000;

/// The acts that one node performs just now.
pub type Acts = Arc<Mutex<BTreeSet<Act>>>;

/// How short of money one node is kept just now, and how it has split what it had.
#[derive(Default)]
pub struct Short {
    pub funding: Cell<Option<f64>>,
    pub split: Cell<Split>,
}

impl shortage::Stage for Short {
    fn funding(&self) -> Option<f64> {
        self.funding.get()
    }

    fn note(&self, split: Split) {
        self.split.set(split);
    }
}

pub fn mesh(
    plan: &Plan,
    hardware: Hardware,
    acts: &[Acts],
    shorts: &[Rc<Short>],
    world: Option<&World>,
) -> Result<Mesh, String> {
    let addresses = |process: Process| format!("{process}:7700");
    let program = |placed @ Instance { process, number }| {
        let role = match process {
            Process::Mirror(mirror) => Role::Mirror {
                clients: plan.mirror_clients(mirror),
                gateway: plan.gateway_settings(mirror, &addresses),
            },
            Process::Hub(hub) => Role::Hub(plan.hub_settings(hub)),
            Process::Node(node) => {
                node_role(plan, node, &addresses, acts[node].clone(), shorts[node].clone())
            }
        };
        let mirrors = plan.mirror_endpoints(process, &addresses);
        let (spares, instance) =
            (plan.spare_endpoints(process, &addresses), plan.has_standby(process).then_some(number));
        let gateway = plan.gateway_endpoint(placed, &addresses);
        (
            process,
            Program { spares, gateway, instance, ..Program::new(plan.secret_key(process), mirrors, role) },
        )
    };
    let planned = plan.clone();
    let is_apart = |process| matches!(process, Process::Mirror(APART..));
    let delay = move |a: Instance, b| {
        if is_apart(a.process) || is_apart(b) { Duration::ZERO } else { planned.delay(a, b) }
    };
    let mut programs = plan.instances().map(program).collect();
    world.inspect(|world| cast_for(world, &mut programs, &addresses));
    let mut mesh = Mesh::new(programs, plan.treasury_key(), delay, hardware, plan.rng("simulator", 0))?;
    mesh.slow_lines(|process| matches!(process, Process::Node(node) if !plan.schedule.is_hostile(node)));
    Ok(mesh)
}

/// Has every node checked from the inside, and gives each process that is to be put back mirrors of its own.
fn cast_for(world: &World, programs: &mut Vec<(Process, Program)>, addresses: &Addresses<'_>) {
    let (plan, mut numbers, mut added) = (&world.plan, APART.., Vec::new());
    for instances in programs.chunk_by_mut(|(a, _), (b, _)| a == b) {
        let (process, lineage) = (instances[0].0, Rc::default());
        instances.iter_mut().for_each(|(_, program)| program.lineage = Some(Rc::clone(&lineage)));
        let store = instances[0].1.store.clone();
        instances.iter_mut().for_each(|(_, program)| program.store = store.clone());
        if world.put_back.contains(&process) {
            let own =
                Vec::from_iter(numbers.by_ref().take(instances[0].1.mirrors.len()).map(Process::Mirror));
            for (_, program) in instances {
                program.mirrors = own.iter().map(|mirror| plan.endpoint(*mirror, addresses)).collect();
                (program.spares, program.gateway) = (Vec::new(), None);
            }
            let role =
                || Role::Mirror { clients: vec![plan.public_key(process)], gateway: Default::default() };
            added.extend(
                own.into_iter().map(|it| (it, Program::new(plan.secret_key(it), Vec::new(), role()))),
            );
        }
    }
    programs.extend(added);
}

fn node_role(
    plan: &Plan,
    node: usize,
    addresses: &dyn Fn(Process) -> String,
    acts: Acts,
    short: Rc<Short>,
) -> Role {
    let terms = Terms::new(plan, node);
    let (key, brief) = (plan.secret_key(Process::Node(node)), Brief::new(plan, node));
    let settings = Rc::new(plan.node_settings(node, addresses, "unused"));
    let cue: hostile::Cue = Arc::new(move |act| acts.lock().is_ok_and(|acts| acts.contains(&act)));
    Role::Node {
        settings: settings.clone(),
        brief: brief.clone(),
        wrap: Rc::new(move |node, notes| {
            let node = shortage::wrap(node, terms.as_ref(), &settings, short.clone());
            hostile::wrap(
                node,
                &Part { key: &key, settings: &settings, brief: &brief, cue: cue.clone(), notes },
            )
        }),
    }
}
