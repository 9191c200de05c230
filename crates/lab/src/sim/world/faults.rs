//! Faults that a scenario cannot say: jumps of time, and storms that strike or part the machines of one journal together.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join, join_all, join3};

use super::stage::{SECOND, Stage};
use crate::plan::{Instance, Process};
use crate::scenario::{Disk, Fault};

const DAY_S: u64 = 86_400;
/// Past each of the longer timers.
const JUMPS_S: [u64; 7] = [20, 70, 1_000, 4_000, DAY_S + 100, 8 * DAY_S, 400 * DAY_S];

pub async fn play(stage: Stage) -> Result<()> {
    if !stage.is_mild() {
        let jumps = (0..stage.one_of(&[0, 0, 1, 3])).map(|_| jump(&stage));
        let storms = (0..stage.one_of(&[0, 1, 1, 2])).map(|number| storm(&stage, number == 0));
        join3(join_all(jumps), join_all(storms), starve(&stage)).await;
    }
    Ok(())
}

async fn jump(stage: &Stage) {
    stage.sleep(stage.some_time()).await;
    let span = Duration::from_secs(stage.one_of(&JUMPS_S));
    stage.tell(format_args!("every clock jumps by {span:?}"));
    stage.count("jumps of time");
    stage.jump(span);
}

/// A primary loses a third of its time, so that it may hand over.
async fn starve(stage: &Stage) {
    let owners = stage.plan().processes().filter(|it| stage.plan().has_standby(*it) && !stage.is_apart(*it));
    let Some(owner) = stage.any_of(&Vec::from_iter(owners)) else { return };
    stage.sleep(stage.some_time() / 2).await;
    let (primary, pause) = (stage.mesh().primary(owner), stage.millis(&[33, 100]));
    for _ in 0..SECOND.as_millis() / pause.as_millis() {
        stage.strike(&[primary], Fault::Pause, pause).await;
        stage.sleep(2 * pause).await;
    }
    if stage.mesh().primary(owner) != primary {
        stage.count("starved primaries that moved");
    }
}

/// The primary goes, or partitions shift around it, so that any standby takes over. Its mirrors and hubs are struck
/// before, during or after that.
async fn storm(stage: &Stage, may_spoil: bool) {
    let plan = stage.plan();
    let owners = plan.processes().filter(|it| !matches!(it, Process::Mirror(_)) && !stage.is_apart(*it));
    let Some(owner) = stage.any_of(&Vec::from_iter(owners)) else { return };
    let mirrors = stage.mesh().mirrors_of(owner);
    let hubs = if let Process::Node(node) = owner { plan.hubs_of(node) } else { Vec::new() };
    let hubs = hubs.into_iter().map(Process::Hub).filter(|hub| !stage.is_apart(*hub));
    let parts = Vec::from_iter(
        [owner].into_iter().chain(mirrors.clone()).chain(hubs).flat_map(|it| plan.instances_of(it)),
    );

    let spoilt =
        stage.any_of(&mirrors).filter(|_| may_spoil && !has_bad_disks(stage)).map(|it| machine_of(stage, it));
    stage.sleep(stage.some_time() / 2).await;
    spoilt.iter().flatten().for_each(|instance| stage.mesh().copy_disk(*instance));
    stage.sleep(stage.some_time() / 2).await;

    let strike = async |instances: Vec<Instance>, fault, delays_ms: &[u64]| {
        stage.sleep(stage.millis(delays_ms)).await;
        stage.strike(&instances, fault, stage.millis(&[10, 400, 1_500, 3_000, 7_000, 20_000])).await;
    };
    // A standby begins its start a second after the silence.
    let around = [0, 0, 300, 1_020, 1_100, 1_500, 2_500, 4_000];
    let primary = stage.mesh().primary(owner);
    let partitions = stage.one_of(&[0, 0, 2, 6]);
    let mut strikes =
        Vec::from_iter((partitions == 0).then(|| strike(vec![primary], any_fault(stage), &[0])));
    strikes.extend(
        (0..stage.within(0..4)).map(|_| strike(vec![stage.one_of(&parts)], any_fault(stage), &around)),
    );
    if let Some(machine) = spoilt.filter(|_| !stage.is_over()) {
        stage.count(if machine.len() > 1 { "machines put back" } else { "mirrors put back" });
        strikes.push(strike(machine, Fault::Kill(Disk::Old), &around));
    }
    let starts = stage.starts(owner);
    let shift = async {
        for _ in 0..partitions {
            let (near, far): (Vec<_>, Vec<_>) =
                parts.iter().partition(|it| **it == primary || stage.once_in(2));
            stage.partition([&near, &far], stage.millis(&[400, 1_500, 3_000, 7_000])).await;
        }
    };
    join(join_all(strikes), shift).await;
    stage.sleep(SECOND).await;
    if stage.starts(owner) > starts && stage.mesh().primary(owner) != primary {
        stage.count("takeovers");
    }
}

fn any_fault(stage: &Stage) -> Fault {
    match stage.within(0..8) {
        0..3 => Fault::Pause,
        3..5 => Fault::Cut { one_way: stage.once_in(3) },
        5 => Fault::DiskSlow { ms: stage.one_of(&[200.0, 2_000.0]) },
        _ => Fault::Kill(stage.one_of(&[Disk::Kept, Disk::UnsyncedLost])),
    }
}

/// A journal survives one bad voter at a time.
fn has_bad_disks(stage: &Stage) -> bool {
    let mut episodes =
        stage.plan().instances().flat_map(|instance| stage.plan().schedule.episodes_of(instance));
    stage.act.number == 1
        && episodes.any(|it| matches!(it.fault, Fault::Kill(Disk::Old | Disk::Empty | Disk::Corrupt)))
}

/// All that runs beside a mirror, if the scenario has machines. None of those has two voters of one journal.
fn machine_of(stage: &Stage, mirror: Process) -> Vec<Instance> {
    let (plan, placement) = (stage.plan(), &stage.plan().placement);
    let is_beside = |it: &Instance| placement.group_of(*it) == placement.group_of(mirror);
    let is_spared = |it: &Instance| stage.is_apart(it.process);
    if placement.groups() == 1 {
        return vec![mirror.into()];
    }
    plan.instances().filter(|it| is_beside(it) && !is_spared(it)).collect()
}
