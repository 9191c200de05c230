//! What an operator is shown must be true: a peer that hangs is named, and at rest nothing is.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{join, try_join_all};
use tallow_engine::{Request, Status};

use super::desk::reply;
use super::stage::{SECOND, Stage};
use crate::plan::Process;
use crate::scenario::Fault;

pub async fn play(stage: Stage) -> Result<()> {
    let Some(node) = stage.any_of(&stage.act.nodes).filter(|_| !stage.is_mild() && stage.once_in(2)) else {
        return Ok(());
    };
    let Some(peer) = stage.any_of(&stage.plan().nodes[node].peers).map(Process::Node) else { return Ok(()) };
    stage.sleep(stage.some_time()).await;
    let (before, since) = (status(&stage, node, Request::Status).await?, stage.now());
    // One that was removed is not listed as down. A store that is down can keep it removed for minutes.
    let is_removed =
        stage.may_lack_peer(node, peer.name()) && before.peers < stage.plan().nodes[node].peers.len();
    let lasts = Duration::from_secs(stage.within(4..20)).min(stage.act.until.saturating_sub(since));
    let was_up =
        !is_removed && !before.down_peers.contains(&peer.name()) && !stage.act.put_back.contains(&peer);
    let watch = async {
        status(&stage, node, Request::Probe).await?;
        stage.sleep(2 * SECOND).await;
        while stage.now() < since + lasts {
            let Status { hung_peers, down_peers, .. } = status(&stage, node, Request::Probe).await?;
            let is_alone =
                stage.faults_since(Process::Node(node), since) == 0 && stage.faults_since(peer, since) == 1;
            if was_up && is_alone && stage.now() < since + lasts && stage.now() > since + 4 * SECOND {
                // A peer whose connection was reset shows only as down. The node hears of that within a second.
                let reset = stage.mesh().since_reset(Process::Node(node), peer);
                let is_down = reset.is_some_and(|ago| since + ago < stage.now() + SECOND)
                    && down_peers.contains(&peer.name());
                ensure!(
                    is_down || hung_peers.contains(&peer.name()),
                    "node{node} does not say that {peer} hangs"
                );
                stage.count("hung peers seen");
            }
            stage.sleep(SECOND).await;
        }
        Ok(())
    };
    join(stage.strike(&Vec::from_iter(stage.plan().instances_of(peer)), Fault::Pause, lasts), watch).await.1
}

async fn status(stage: &Stage, node: usize, request: Request) -> Result<Status> {
    Ok(*reply!(Status, stage.must(node, request).await?))
}

pub async fn check(stage: Stage) -> Result<()> {
    stage.eventually(async |stage| check_journals(stage)).await?;
    let honest = (0..stage.plan().nodes.len()).filter(|node| !stage.plan().schedule.is_hostile(*node));
    try_join_all(honest.map(|node| stage.eventually(async move |stage| check_node(stage, node).await)))
        .await
        .map(drop)
}

fn check_journals(stage: &Stage) -> Result<()> {
    for instance in stage.plan().instances().filter(|it| !matches!(it.process, Process::Mirror(_))) {
        let status = stage.mesh().journal_status(instance);
        let is_well = status.as_ref().is_some_and(|it| {
            let is_covered = it.standby.is_none_or(|standby| standby.has_primary && standby.can_take_over);
            is_covered && !it.stalled && it.mirrors.iter().all(|mirror| mirror.caught_up)
        });
        ensure!(is_well, "{instance} shows {status:?}");
    }
    Ok(())
}

async fn check_node(stage: &Stage, node: usize) -> Result<()> {
    let it = status(stage, node, Request::Status).await?;
    let honest =
        stage.plan().nodes[node].peers.iter().filter(|peer| !stage.plan().schedule.is_hostile(**peer));
    let mut names = honest.map(|peer| Process::Node(*peer).name());
    let has_peers = !names.any(|name| it.down_peers.contains(&name) || it.hung_peers.contains(&name));
    ensure!(has_peers && it.down_hubs.is_empty() && it.hung_hubs.is_empty(), "node{node} shows {it:?}");
    Ok(())
}
