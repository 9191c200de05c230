//! Reads what the witnesses on this machine have written.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use tallow_lab::audit::Life;
use tallow_lab::hostile::Brief;
use tallow_lab::plan::{Process, WARM_UP};
use tallow_lab::witness::Witness;

use super::cast::{lives_folder, meter_file, split_file, witness_file};
use super::{Record, meter};
use crate::mesh::{Mesh, ProcessFolder};

/// The files of the lives that have begun here, each with its node.
pub struct Lives(Vec<(usize, PathBuf)>);

/// By node that has an instance here: the folder of one, which has the node's planned settings.
fn hosted(mesh: &Mesh) -> BTreeMap<usize, ProcessFolder> {
    let nodes = mesh.instances().filter_map(|instance| match instance.process {
        Process::Node(node) => Some((node, mesh.folder.of(instance))),
        _ => None,
    });
    nodes.collect()
}

impl Lives {
    pub fn list(mesh: &Mesh) -> Self {
        let of = |node| {
            let files =
                fs::read_dir(lives_folder(&mesh.folder.of(Process::Node(node)))).into_iter().flatten();
            // One with an extension is half written.
            files
                .flatten()
                .map(move |file| (node, file.path()))
                .filter(|(_, path)| path.extension().is_none())
        };
        Self(hosted(mesh).into_keys().flat_map(of).collect())
    }
}

/// The nodes must have stopped.
pub fn hear(mesh: &Mesh, Lives(lives): Lives, record: &mut Record) -> anyhow::Result<()> {
    let (Mesh { plan, market, clock, .. }, hosted) = (mesh, hosted(mesh));
    let read = |node: usize, file: PathBuf| {
        let witness = Witness::new(&hosted[&node].planned_settings()?, &Brief::default()).read(&file);
        witness.with_context(|| format!("cannot read the witness of node{node}"))
    };
    for (node, file) in lives {
        let life = Life::new(plan, market, clock.epoch(), node, &read(node, file)?);
        record.lives.entry(node).or_default().push(life);
    }
    if record.has_rejoined {
        return Ok(());
    }
    for node in mesh.own_nodes() {
        let folder = mesh.folder.of(Process::Node(node));
        if let Ok(split) = fs::read(split_file(&folder)) {
            record.evidence.split.merge(tallow_wire::decode(&split)?);
        }
        if !plan.nodes_move() {
            let witness = read(node, witness_file(&folder))?;
            record.evidence.add_witness(plan, node, &witness);
            record.evidence.add_prices(plan, market, clock.epoch(), node, &witness);
        }
    }
    record.witness_time = Some(time_spent(mesh, record));
    Ok(())
}

fn time_spent(mesh: &Mesh, record: &Record) -> Duration {
    let measured = record.run.start + WARM_UP..record.run.start + mesh.plan.end();
    let meters = hosted(mesh).into_keys().map(|node| meter_file(&mesh.folder.of(Process::Node(node))));
    meters.filter_map(|path| meter::spent(&path, &measured)).sum()
}

/// A witness's file is never synced, so what a power cut leaves of it proves nothing.
pub fn dismiss(mesh: &Mesh) {
    for node in hosted(mesh).into_keys() {
        let folder = mesh.folder.of(Process::Node(node));
        fs::remove_file(witness_file(&folder)).ok();
        fs::remove_dir_all(lives_folder(&folder)).ok();
    }
}
