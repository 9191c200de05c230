//! Turns a plan into simulated processes.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use super::hardware::Hardware;
use super::mesh::Mesh;
use super::program::{Program, Role};
use crate::hostile::{self, Brief, Part};
use crate::plan::{Instance, Plan, Process};
use crate::scenario::Act;
use crate::shortage::{self, Split, Terms};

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

pub fn mesh(plan: &Plan, hardware: Hardware, acts: &[Acts], shorts: &[Rc<Short>]) -> Result<Mesh, String> {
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
    let round_trip = move |a, b| planned.round_trip(a, b);
    let programs = plan.instances().map(program).collect();
    let mut mesh = Mesh::new(programs, plan.treasury_key(), round_trip, hardware, plan.rng("simulator", 0))?;
    mesh.slow_lines(|process| matches!(process, Process::Node(node) if !plan.schedule.is_hostile(node)));
    Ok(mesh)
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
