//! What is wrong with the node, and how a request ends that would wait on a journal which cannot commit.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tallow_engine::business::Remit;
use tallow_engine::{Refusal, Reply, Request, Status};
use tallow_journal::JournalStatus;
use tokio::time::{sleep, timeout};
use utoipa::ToSchema;

use super::asker::Asker;
use super::{Api, ApiError, Cause, Shared, ask};
use crate::handle::{FromParty, Party, Unavailable};

/// A journal that has committed nothing for this long has stalled.
const STALL: Duration = Duration::from_secs(2);
/// A request that changes something rides out a shorter stall, since giving up leaves its outcome unknown.
pub(super) const LONG_STALL: Duration = Duration::from_secs(30);
/// They add up to the 5 s that a command gives a starting node.
const HUB_PAUSES_MS: [u64; 8] = [20, 80, 150, 250, 500, 1_000, 1_000, 2_000];
const LONGEST_WAIT_FOR_START: Duration = Duration::from_secs(10);
const MAY_BE_REPLACED: &str = "this instance cannot commit, so another may have taken over";

/// What `/v1/status` answers.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Health {
    #[serde(flatten)]
    pub status: Status,
    #[schema(value_type = Object)]
    pub journal: JournalStatus,
    /// What is wrong, in sentences. It is empty when all is well.
    pub problems: Vec<String>,
    /// The name of the token that asked, or `(admin)` or `(reader)`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub caller: Option<String>,
}

impl Api {
    pub(super) async fn ask(&self, request: Request) -> Result<Reply, ApiError> {
        self.ask_for(request.party(), request).await
    }

    pub(super) async fn ask_for(&self, party: Party, request: Request) -> Result<Reply, ApiError> {
        self.answer(party, request).await?.map_err(|refusal| self.explain(refusal))
    }

    /// For a request whose method a hub must confirm. It may follow the node's start, or the joining of that hub, at once.
    pub(super) async fn ask_with_hub(&self, request: Request) -> Result<Reply, ApiError> {
        for pause in HUB_PAUSES_MS.map(Duration::from_millis) {
            match self.answer(request.party(), request.clone()).await? {
                Err(Refusal::AWAITS_HUB) if !self.signs.is_handing_over.load(Relaxed) => sleep(pause).await,
                answer => return answer.map_err(|refusal| self.explain(refusal)),
            }
        }
        self.ask(request).await
    }

    /// A reply waits until all that it shows is durable, so none comes while the journal cannot commit.
    pub(super) async fn answer(
        &self,
        party: Party,
        request: Request,
    ) -> Result<Result<Reply, Refusal>, ApiError> {
        let (only_reads, request) = (only_reads(request.inner()), super::asker::signed(request));
        // Or each poll of a long outage would leave its reply waiting in the node's memory.
        if only_reads && self.was_stalled.load(Relaxed) {
            self.check_commits(STALL).await?;
        }
        let patience = if only_reads { STALL } else { LONG_STALL };
        tokio::select! {
            biased;
            reply = self.node.ask_for(party, request) => Ok(self.sight(Asker::present()).of(reply?)),
            stalled = self.stall(patience) => Err(stalled),
        }
    }

    /// Ends once the journal has committed nothing for this long.
    pub(super) async fn stall(&self, patience: Duration) -> ApiError {
        loop {
            sleep(patience / 4).await;
            if let Err(stalled) = self.check_commits(patience).await {
                return stalled;
            }
        }
    }

    pub(super) fn explain(&self, refusal: Refusal) -> ApiError {
        match refusal {
            // So that a client goes to the successor, instead of giving up or trying here again.
            Refusal::Busy(_) if self.signs.is_handing_over.load(Relaxed) => handing_over(),
            // `busy` says that the key is free, which a primary that may have been replaced cannot know.
            Refusal::Busy(_) | Refusal::HubDown(_)
                if self.signs.has_mirrors && self.signs.is_stalled.load(Relaxed) =>
            {
                ApiError::new(Cause::Unavailable, MAY_BE_REPLACED)
            }
            refusal => refusal.into(),
        }
    }

    /// A client that waits for a takeover then need not keep asking the standby. See RFC 7240.
    pub(super) async fn await_start(&self, headers: &HeaderMap) {
        let asked =
            headers.get("prefer").and_then(|it| it.to_str().ok()?.strip_prefix("wait=")?.parse().ok());
        if let Some(seconds) = asked {
            timeout(Duration::from_secs(seconds).min(LONGEST_WAIT_FOR_START), self.node.started()).await.ok();
        }
    }

    /// Whether the node has caught up with its mirrors, can commit, and takes new work.
    pub(super) async fn check_ready(&self) -> Result<(), ApiError> {
        self.check_serves().await?;
        self.draining().map_or(Ok(()), |cause| Err(ApiError::new(Cause::Unavailable, cause)))
    }

    fn draining(&self) -> Option<String> {
        self.signs
            .is_draining
            .load(Relaxed)
            .then(|| "the node is draining, and takes no new work until its next start".into())
    }

    async fn check_serves(&self) -> Result<(), ApiError> {
        let journal = match timeout(STALL, self.journal.ask(())).await {
            Ok(Err(Unavailable::Busy)) | Err(_) => return Err(frozen()),
            Ok(journal) => journal?,
        };
        let cause = match (self.node.ready(), &journal.waiting_for) {
            (Ok(()), _) if self.signs.is_handing_over.load(Relaxed) => return Err(handing_over()),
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
        if !self.signs.has_mirrors {
            return Ok(());
        }
        // One question at a time answers all who came before it was put, so strangers cannot multiply them.
        let came_at = Instant::now();
        let check = async {
            let mut current_at = self.current_at.lock().await;
            if current_at.is_none_or(|at| at < came_at) {
                let asked_at = Instant::now();
                self.ask(Request::Routes).await?;
                *current_at = Some(asked_at);
            }
            Ok(())
        };
        timeout(2 * STALL, check).await.map_err(|_| ApiError::new(Cause::Unavailable, MAY_BE_REPLACED))?
    }

    pub(super) async fn hand_over(&self, instance: u8) -> Result<(), ApiError> {
        let standby = self.journal.ask(()).await?.standby;
        if standby.is_some_and(|it| it.instance != instance || it.is_standby) {
            return Ok(());
        }
        if !standby.is_some_and(|it| it.can_hand_over()) {
            return Err(ApiError::invalid("no standby is ready to take over: see `tallow status`"));
        }
        self.signs.is_handing_over.store(true, Relaxed);
        Ok(self.handover.ask(()).await?)
    }

    /// While nothing commits, its counts may include work that is not durable. With standbys they may be stale too,
    /// so then there are only the problems.
    pub(super) async fn health(&self, request: Request) -> Result<Health, ApiError> {
        let durable = async {
            self.check_serves().await?;
            Ok::<_, ApiError>(*ask!(self, request => Status))
        };
        let (status, is_durable) = match durable.await {
            Ok(status) => (status, true),
            Err(error) if self.node.ready().is_err() => return Err(error),
            Err(error) => (self.status.ask(()).await?.ok_or(error)?, false),
        };
        let journal = self.journal.ask(()).await?;
        let problems = self.problems(&status, &journal, is_durable).await;
        if self.signs.has_standbys && !is_durable {
            return Err(ApiError::new(
                Cause::Unavailable,
                format!("{MAY_BE_REPLACED}: {}", problems.join("; ")),
            ));
        }
        Ok(Health { status, journal, problems, caller: None })
    }

    pub(super) async fn problems(
        &self,
        status: &Status,
        journal: &JournalStatus,
        is_durable: bool,
    ) -> Vec<String> {
        let disk = journal.disk_is_behind.then(|| "the node's own disk is behind".into());
        let hubs = status.down_hubs.iter().map(|hub| match journal.has_accepted_loss {
            true => format!("hub {hub} is down, and after a restore no lane there takes anything in until hub {hub} answers once"),
            false => format!("hub {hub} is down"),
        });
        let hung = [("hub", &status.hung_hubs), ("peer", &status.hung_peers)].into_iter().flat_map(
            |(kind, names)| names.iter().map(move |name| format!("{kind} {name} is not answering")),
        );
        let feed =
            status.feed_stalled.then(|| "the price feed has stalled, so this maker converts nothing".into());
        let problems = obstacle(journal).into_iter().chain(disk).chain(journal.problems()).chain(hubs);
        let losses = status.hub_accounts.iter().flat_map(|account| account.problems());
        let mut problems: Vec<_> = problems
            .chain(losses)
            .chain(self.draining())
            .chain(super::undecided_problem(status.undecided_payments))
            .chain(status.lost_exits.clone())
            .chain(hung)
            .chain(status.hubs_without_account.iter().map(|hub| {
                format!("the node has no account at hub {hub}, so no peer can pay it there: a first deposit opens one")
            }))
            .chain(status.peers_without_account.iter().map(|peer| {
                format!("peer {peer} has no account at the hub, so it cannot be paid: a first deposit opens one")
            }))
            .chain(feed)
            .chain(status.maker_stops.clone())
            .chain(status.moves_due.clone())
            .chain(status.binding_limits.iter().map(ToString::to_string))
            .collect();
        problems.extend(self.config_problems(is_durable).await);
        problems
    }

    async fn check_commits(&self, patience: Duration) -> Result<(), ApiError> {
        let answer = async {
            loop {
                match self.journal.ask(()).await {
                    Err(Unavailable::Busy) => sleep(STALL / 4).await,
                    answer => return answer,
                }
            }
        };
        // A round may be long, as with a large file of settings, so only a long silence shows that the logic has frozen.
        let journal = timeout(LONG_STALL, answer).await.map_err(|_| frozen())??;
        self.was_stalled.store(journal.lag >= STALL, Relaxed);
        let cause = obstacle(&journal).filter(|_| journal.lag >= patience);
        cause.map_or(Ok(()), |cause| Err(ApiError::new(Cause::Unavailable, cause)))
    }
}

/// Tokens and accounts are looked up in the API's own memory, which is old at a primary that has been replaced.
pub(super) async fn confirm_refusal(api: Shared, response: Response) -> Result<Response, ApiError> {
    let is_refusal =
        matches!(response.status(), StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN | StatusCode::NOT_FOUND);
    if is_refusal && api.node.ready().is_ok() {
        api.check_current().await?;
    }
    Ok(response)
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
            Request::Probe
                | Request::Export
                | Request::WaitingPayments { .. }
                | Request::CheckWaiting(_)
                | Request::Edition { rows: None, .. }
                | Request::Remit(_, Remit::Check { .. } | Remit::List { .. })
                | Request::FetchPrices
                | Request::Nodes { .. }
                | Payment { .. }
                | Request::Phases { .. }
                | Pending { .. }
                | Quote { .. }
        )
        || matches!(request, Request::Oversight(request) if request.only_reads())
        || matches!(request, Request::Business(request) if request.only_reads())
}

/// Why the journal cannot commit, if it cannot.
fn obstacle(journal: &JournalStatus) -> Option<String> {
    let in_use = journal.mirrors.iter().filter(|mirror| !mirror.is_awaited);
    let (down, all) = (in_use.clone().filter(|mirror| !mirror.connected).count(), in_use.count());
    let refusal = journal.mirrors.iter().find_map(|mirror| mirror.refusal.as_ref());
    if down > 1 && journal.stalled {
        Some(format!(
            "{down} of the node's {all} mirrors are down, so it can record nothing and takes no new work"
        ))
    } else if let Some(cause) = refusal.filter(|_| journal.stalled) {
        Some(format!("a mirror refuses the node's writes, so it takes no new work: {cause}"))
    } else if let Some(what) = journal.poll_awaits.as_ref().filter(|_| journal.stalled) {
        Some(format!("the node takes no new work, and is waiting for {what}"))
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
