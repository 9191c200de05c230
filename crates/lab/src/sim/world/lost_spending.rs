//! What a node's lost books had paid its peers. It shows as a loss, which the manual has the operator write off.

use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::Result;
use futures_util::future::select;
use tallow_engine::Engine;
use tallow_money::{Method, Total};
use tallow_wire::PublicKey;

use super::counter::write_offs;
use super::stage::{SECOND, Stage};
use crate::plan::Process;

#[derive(Default)]
pub struct LostSpending(BTreeMap<usize, BTreeMap<(PublicKey, Method), Total>>);

impl LostSpending {
    pub async fn count_during<T>(
        &mut self,
        stage: &Stage,
        process: Process,
        loss: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Process::Node(node) = process else { return loss.await };
        // The watch goes first, so that it sees the books before they are lost.
        select(pin!(self.watch(stage, node)), pin!(loss)).await.factor_first().0
    }

    async fn watch<T>(&mut self, stage: &Stage, node: usize) -> T {
        let (process, lost) = (Process::Node(node), self.0.entry(node).or_default());
        let (mut starts, mut sent) = (stage.starts(process), BTreeMap::<_, Total>::new());
        loop {
            if stage.mesh().is_ready(process) {
                let is_new = std::mem::replace(&mut starts, stage.starts(process)) != starts;
                for (_, lane) in stage.mesh().node(node).node().books().iter() {
                    let (id, it) = ((lane.peer, lane.method), lane.counters());
                    let before =
                        sent.insert(id, it.owed + it.due + lane.flying_out.value + lane.overdue.value);
                    if let Some(before) = before.filter(|_| is_new) {
                        *lost.entry(id).or_default() += before.saturating_sub(it.owed);
                    }
                }
            }
            stage.sleep(SECOND / 20).await;
        }
    }

    pub async fn write_off(&self, stage: &Stage) {
        for (&node, lost) in &self.0 {
            for request in write_offs(stage, node, |lane| lost.get(&lane).copied().unwrap_or_default()).await
            {
                stage.ask_once(node, request).await;
                stage.count("lost payments written off");
            }
        }
    }
}
