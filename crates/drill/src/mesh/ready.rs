//! Waits until this machine's nodes can carry payments.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use futures_util::future::join_all;
use tallow_engine::Status;
use tallow_lab::plan::customer;
use tallow_server::api::Destination;
use tallow_wire::WallTime;

use super::{Mesh, Stage};

const PAUSE: Duration = Duration::from_millis(100);
/// A look at a node's status makes it ping its peers. So once this many are not ready, the rest are left alone.
const AT_ONCE: usize = 16;
const TELL_EVERY: Duration = Duration::from_secs(10);
/// Some networks are never quite ready: one that is short of money, say. They start once nothing has
/// improved for this long.
const STALLED: Duration = Duration::from_secs(20);
const MAX_WAIT: Duration = Duration::from_secs(300);

/// What a node still lacks.
struct Unready {
    node: usize,
    /// Grows as it gets nearer.
    progress: usize,
    lacks: String,
}

impl Mesh {
    pub async fn ready(&self) -> anyhow::Result<()> {
        let began = Instant::now();
        let (mut waiting, mut best, mut improved) = (self.nodes().collect::<Vec<_>>(), (0, 0), began);
        let mut told = began;
        while !waiting.is_empty() {
            let mut unready = Vec::new();
            while unready.len() < AT_ONCE && !waiting.is_empty() {
                let checks = waiting.drain(..AT_ONCE.min(waiting.len())).map(|node| self.check(node));
                unready.extend(join_all(checks).await.into_iter().filter_map(Result::err));
            }
            waiting.splice(..0, unready.iter().map(|unready| unready.node));
            if let Some(Unready { node, lacks, .. }) = unready.first().filter(|_| told.elapsed() > TELL_EVERY)
            {
                eprintln!("waiting for up to {} nodes; node{node} {lacks}", waiting.len());
                told = Instant::now();
            }
            let progress = (usize::MAX - waiting.len(), unready.iter().map(|node| node.progress).sum());
            if progress > best || !self.roll.behind(Stage::Launched).is_empty() {
                (best, improved) = (progress.max(best), Instant::now());
            }
            if let Some(Unready { node, lacks, .. }) =
                unready.first().filter(|_| improved.elapsed() > STALLED)
            {
                eprintln!(
                    "warning: going on with up to {} nodes not ready; node{node} {lacks}",
                    waiting.len()
                );
                break;
            }
            self.pause(began, Stage::Launched).await?;
        }
        Ok(())
    }

    /// Says that this machine is ready, and waits until all are.
    pub async fn agree_on_start(&self) -> anyhow::Result<WallTime> {
        let began = Instant::now();
        loop {
            match self.roll.propose_start() {
                Some(start) => return Ok(start),
                None => self.pause(began, Stage::Ready(WallTime(0))).await?,
            }
        }
    }

    async fn pause(&self, began: Instant, awaited: Stage) -> anyhow::Result<()> {
        if let Some((process, status)) = self.children().reap().pop() {
            bail!("{process} stopped ({status}): {}", self.folder.of(process).last_words());
        }
        ensure!(
            began.elapsed() < MAX_WAIT,
            "not ready after {MAX_WAIT:?}. Machines {:?} are behind: is each running this scenario, with these hosts?",
            self.roll.behind(awaited),
        );
        tokio::time::sleep(PAUSE).await;
        Ok(())
    }

    async fn check(&self, node: usize) -> Result<(), Unready> {
        let plan = &self.plan;
        let unready = |progress, lacks| Unready { node, progress, lacks };
        let status: Status = self
            .ask(node, |api| api.get("/v1/status"))
            .await
            .map_err(|error| unready(0, format!("does not answer: {error:#}")))?;
        let progress = status.peers_up + status.lanes_funded + status.known_nodes;
        for (has, needs, what) in [
            (status.peers_up, status.peers, "peers up"),
            (status.lanes_funded, status.lanes, "lanes funded"),
            (status.known_nodes, plan.nodes.len(), "nodes in its routes"),
        ] {
            if has < needs {
                return Err(unready(progress, format!("has {has} of {needs} {what}")));
            }
        }
        if !matches!(self.balance(node).await, Ok(Some(_))) {
            return Err(unready(progress, "has not got its customer's money".into()));
        }
        let (to, amount) = plan.first_quote(node);
        let quote = self.ask(node, |api| api.quote(customer(), None, Destination::Address(to), amount));
        let cause = quote.await.map_or_else(|error| Some(format!("{error:#}")), |quote| quote.needs_minimum);
        cause.map_or(Ok(()), |cause| Err(unready(progress + 1, format!("cannot quote: {cause}"))))
    }
}
