//! Reads the memory and the used bounds of this machine's nodes, in the middle of a run.

use std::time::Duration;

use futures_util::future::join_all;
use tallow_lab::plan::Process;
use tallow_lab::report::Gauges;
use tokio::time::timeout;

use super::closing::books;
use crate::mesh::Mesh;

/// A node that is down or frozen just then is left out.
const PATIENCE: Duration = Duration::from_secs(2);

pub async fn read(mesh: &Mesh) -> Gauges {
    let mut gauges = Gauges::default();
    for node in mesh.own_nodes() {
        // Whichever instance is the primary by now.
        let instances = mesh.plan.instances_of(Process::Node(node));
        let own = instances.filter_map(|it| Some(mesh.children().resident_kib(it)?.1)).max();
        own.into_iter().for_each(|kib| gauges.add_memory(kib));
    }
    let answers = join_all(mesh.nodes().map(|node| timeout(PATIENCE, books(mesh, node)))).await;
    let lanes = answers.into_iter().flatten().flatten().flatten().flat_map(|peer| peer.lanes);
    lanes.filter(|lane| lane.limits.is_some()).for_each(|lane| gauges.add_lane(lane.loss, lane.bound));
    gauges
}
