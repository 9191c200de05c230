//! What is wrong with the node, and how a request ends that would wait on a journal which cannot commit.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_engine::{Refusal, Reply, Request, Status};
use tallow_journal::JournalStatus;
use tokio::time::{sleep, timeout};
use utoipa::ToSchema;

use super::{Api, ApiError, Cause, ask};
use crate::handle::{FromParty, Party, Unavailable};

/// A journal that has committed nothing for this long has stalled.
const STALL: Duration = Duration::from_secs(2);
/// A request that changes something rides out a shorter stall, since giving up leaves its outcome unknown.
const LONG_STALL: Duration = Duration::from_secs(30);
/// How soon a question about the journal is put again, if earlier ones are still waiting.
const ASK_AGAIN: Duration = Duration::from_millis(50);

/// What `/v1/status` answers.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Health {
    #[serde(flatten)]
    pub status: Status,
    #[schema(value_type = Object)]
    pub journal: JournalStatus,
    /// What is wrong, in sentences. It is empty when all is well.
    pub problems: Vec<String>,
}

impl Api {
    pub(super) async fn ask(&self, request: Request) -> Result<Reply, ApiError> {
        self.ask_for(request.party(), request).await
    }

    /// A reply waits until all that it shows is durable, so none comes while the journal cannot commit.
    pub(super) async fn ask_for(&self, party: Party, request: Request) -> Result<Reply, ApiError> {
        let only_reads = only_reads(&request);
        // Or each poll of a long outage would leave its reply waiting in the node's memory.
        if only_reads && self.was_stalled.load(Relaxed) {
            self.check_commits(STALL).await?;
        }
        let patience = if only_reads { STALL } else { LONG_STALL };
        let stall = async {
            loop {
                sleep(patience / 4).await;
                if let Err(stalled) = self.check_commits(patience).await {
                    return stalled;
                }
            }
        };
        tokio::select! {
            biased;
            reply = self.node.ask_for(party, request) => reply?.map_err(|refusal| self.explain(refusal)),
            stalled = stall => Err(stalled),
        }
    }

    pub(super) fn explain(&self, refusal: Refusal) -> ApiError {
        match refusal {
            // So that a client goes to the successor, instead of giving up or trying here again.
            Refusal::Busy(_) if self.is_handing_over.load(Relaxed) => handing_over(),
            refusal => refusal.into(),
        }
    }

    /// A logic that does not answer says nothing good about its journal.
    async fn journal_within(&self, patience: Duration) -> Result<JournalStatus, ApiError> {
        let answer = async {
            loop {
                match self.journal.ask(()).await {
                    Err(Unavailable::Busy) => sleep(ASK_AGAIN).await,
                    answer => return answer,
                }
            }
        };
        Ok(timeout(patience, answer).await.map_err(|_| frozen())??)
    }

    /// Whether the node has caught up with its mirrors, and can commit.
    pub(super) async fn check_ready(&self) -> Result<(), ApiError> {
        let journal = match timeout(STALL, self.journal.ask(())).await {
            Ok(Err(Unavailable::Busy)) | Err(_) => return Err(frozen()),
            Ok(journal) => journal?,
        };
        let cause = match (self.node.ready(), &journal.waiting_for) {
            (Ok(()), _) if self.is_handing_over.load(Relaxed) => return Err(handing_over()),
            (Err(_), Some(what)) if journal.standby.is_some_and(|it| it.is_standby && !it.has_primary) => {
                Some(format!("this instance is a standby, and none serves: it is waiting for {what}"))
            }
            (Err(_), _) if journal.standby.is_some_and(|it| it.is_standby) => {
                Some("this instance is a standby".into())
            }
            (Err(_), Some(what)) => Some(format!("the node is starting, and waiting for {what}")),
            (ready, _) => ready.map(|()| obstacle(&journal))?,
        };
        cause.map_or(Ok(()), |cause| Err(ApiError::new(Cause::Unavailable, cause)))
    }

    /// For an answer that does not come from the engine. It fails at a primary that has been replaced unawares.
    pub(super) async fn check_current(&self) -> Result<(), ApiError> {
        if self.journal_within(2 * STALL).await?.standby.is_some() {
            self.ask(Request::Routes).await?;
        }
        Ok(())
    }

    pub(super) async fn hand_over(&self, instance: u8) -> Result<(), ApiError> {
        let standby = self.journal.ask(()).await?.standby;
        if standby.is_some_and(|it| it.instance != instance || it.is_standby) {
            return Ok(());
        }
        if !standby.is_some_and(|it| it.can_take_over) {
            return Err(ApiError::invalid("no standby is ready to take over: see `tallow status`"));
        }
        self.is_handing_over.store(true, Relaxed);
        Ok(self.handover.ask(()).await?)
    }

    /// While nothing commits, its counts may include work that is not durable.
    pub(super) async fn health(&self, request: Request) -> Result<Health, ApiError> {
        let durable = async {
            self.check_ready().await?;
            Ok::<_, ApiError>(*ask!(self, request => Status))
        };
        let status = match durable.await {
            Ok(status) => status,
            Err(error) if self.node.ready().is_err() => return Err(error),
            Err(error) => self.status.ask(()).await?.ok_or(error)?,
        };
        let journal = self.journal.ask(()).await?;
        let mirrors = journal.mirrors.iter().filter(|mirror| !mirror.connected || !mirror.caught_up);
        let mirrors = mirrors.map(|mirror| {
            let state = if mirror.connected { "behind" } else { "down" };
            let note = if mirror.is_awaited { ", and the journal cannot count on it yet" } else { "" };
            format!("mirror {} is {state}{note}", mirror.key)
        });
        let disk = journal.disk_is_behind.then(|| "the node's own disk is behind".into());
        let hubs =
            status.hub_accounts.iter().filter(|account| !account.hub_up).map(|account| account.method.hub());
        let hubs = BTreeSet::from_iter(hubs).into_iter().map(|hub| format!("hub {hub} is down"));
        let standby =
            journal.standby.filter(|it| !it.can_take_over).map(|_| "no standby could take over now".into());
        let hung = [("hub", &status.hung_hubs), ("peer", &status.hung_peers)].into_iter().flat_map(
            |(kind, names)| names.iter().map(move |name| format!("{kind} {name} is not answering")),
        );
        let feed =
            status.feed_stalled.then(|| "the price feed has stalled, so this maker converts nothing".into());
        let problems = obstacle(&journal).into_iter().chain(disk).chain(mirrors).chain(standby).chain(hubs);
        let problems = problems.chain(hung).chain(feed).collect();
        Ok(Health { status, journal, problems })
    }

    async fn check_commits(&self, patience: Duration) -> Result<(), ApiError> {
        let journal = self.journal_within(LONG_STALL).await?;
        self.was_stalled.store(journal.lag >= STALL, Relaxed);
        let cause = obstacle(&journal).filter(|_| journal.lag >= patience);
        cause.map_or(Ok(()), |cause| Err(ApiError::new(Cause::Unavailable, cause)))
    }
}

fn frozen() -> ApiError {
    ApiError::new(Cause::Unavailable, "the node's logic is not answering")
}

fn handing_over() -> ApiError {
    ApiError::new(
        Cause::Unavailable,
        "the node is handing over: ask its standby, with the same idempotency key",
    )
}

fn only_reads(request: &Request) -> bool {
    use Request::{Account, Accounts, Payment, Peers, Pending, Prices, Quote, Routes, Settings, Status};
    matches!(request, Status | Peers | Prices | Settings | Routes | Account(_) | Accounts { .. })
        || matches!(
            request,
            Request::Probe | Request::FetchPrices | Payment { .. } | Pending { .. } | Quote { .. }
        )
        || matches!(request, Request::Business(request) if request.only_reads())
}

/// Why the journal cannot commit, if it cannot. It can do without one copy.
fn obstacle(journal: &JournalStatus) -> Option<String> {
    let in_use = journal.mirrors.iter().filter(|mirror| !mirror.is_awaited);
    let (down, all) = (in_use.clone().filter(|mirror| !mirror.connected).count(), in_use.count());
    let refusal = journal.mirrors.iter().find_map(|mirror| mirror.refusal.as_ref());
    if down > 1 {
        Some(format!(
            "{down} of the node's {all} mirrors are down, so it can record nothing and takes no new work"
        ))
    } else if let Some(cause) = refusal.filter(|_| journal.stalled) {
        Some(format!("a mirror refuses the node's writes, so it takes no new work: {cause}"))
    } else if journal.stalled && down == 1 && all == 2 && journal.mirrors.iter().all(|it| !it.caught_up) {
        Some("one of the node's 2 mirrors is down, and the other has restarted or is behind, so it takes no new work".into())
    } else if journal.lag >= STALL {
        let copies = if all == 0 { "its disk is" } else { "its mirrors or its disk are" };
        Some(format!(
            "the node has been unable to record anything for {} s: {copies} not answering",
            journal.lag.as_secs()
        ))
    } else {
        None
    }
}
