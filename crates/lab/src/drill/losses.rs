//! Hosts that a scenario loses for good. They may really be destroyed, and then they leave no record.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::{Record, cast};
use crate::mesh::{LastWords, Mesh, Site};
use crate::plan::Plan;
use crate::report::LostMachine;

const LOOK_FOR_STARTS: Duration = Duration::from_millis(500);

/// Says which hosts to destroy, and when.
pub fn announce(plan: &Plan, site: &Site, say: impl Fn(&str)) {
    for (index, host) in site.hosts.iter().enumerate() {
        if let Some(at) = plan.loss_of(index) {
            say(&format!("machine {index} ({host}) is lost {:.1} s after the start", at.as_secs_f64()));
        }
    }
}

pub async fn keep_leaving_words(mesh: Arc<Mesh>, cores: usize) {
    loop {
        mesh.roll.leave_words(cores, cast::starts(&mesh));
        tokio::time::sleep(LOOK_FOR_STARTS).await;
    }
}

/// By machine: the latest that any other heard from one that left no record.
pub fn last_words(records: &[Record]) -> BTreeMap<usize, LastWords> {
    let mut heard = Vec::from_iter(records.iter().flat_map(|record| record.last_words.clone()));
    heard.retain(|(machine, _)| records.iter().all(|record| record.machine != *machine));
    heard.sort_by_key(|(_, words)| words.at);
    heard.into_iter().collect()
}

/// Moves each loss in the plan to the machine's last beacon, unless it had frozen itself before that.
pub fn retime(plan: &mut Plan, records: &[Record]) -> Vec<LostMachine> {
    let (run, mut lost) = (&records[0].run, Vec::new());
    for (machine, words) in last_words(records) {
        let Some(planned) = plan.loss_of(machine) else { continue };
        let (heard, instances) = (words.at.since(run.start), Vec::from_iter(plan.instances_on(machine)));
        let at = if run.real_losses { heard } else { heard.min(planned) };
        plan.schedule.move_loss(machine, &instances, at);
        lost.push(LostMachine::new(machine, planned, heard));
    }
    lost
}
