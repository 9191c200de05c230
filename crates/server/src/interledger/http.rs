//! ILP over HTTP (RFC 35), in both of its forms.
//!
//! Deployed software gives the answer as the response's body. In the RFC's present form the response is a 202,
//! and the answer is posted back under the Prepare's `Request-Id`. The other end chooses, packet by packet.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use reqwest::header::{ACCEPT, CONTENT_TYPE, HeaderValue};
use reqwest::{RequestBuilder, StatusCode, Url};
use tallow_engine::frame::BundleId;
use tallow_engine::{Account, MAX_POSTS, Request};
use tallow_ilp::{Answer, Code, MAX_PACKET_BYTES, Prepare, decode_answer, encode_answer};
use tallow_money::Name;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use super::links::{NO_ANSWER, Unsent};
use super::open_requests::OpenRequests;
use super::{Intake, Links};
use crate::Unavailable;
use crate::clock::wall_time;
use crate::config::random_bytes;
use crate::fetch::budget::FOR_PACKETS;
use crate::fetch::{client_builder, read_up_to};
use crate::handle::Party;

pub const OCTET_STREAM: &str = "application/octet-stream";
pub const REQUEST_ID: &str = "request-id";
pub const CALLBACK_URL: &str = "callback-url";
const CALLBACK_TIMEOUT: Duration = Duration::from_secs(2);
const FIRST_CALLBACK_RETRY: Duration = Duration::from_millis(50);
/// No deployed sender waits longer for an answer.
const CALLBACK_PATIENCE: Duration = Duration::from_secs(30);

/// One account's requests, so that a slow connector holds up no other.
pub(super) struct Link {
    prepares: Arc<Semaphore>,
    callbacks: Arc<Semaphore>,
    open: OpenRequests<Uuid>,
}

/// In its account's share, and in the node's.
type Slot = (OwnedSemaphorePermit, SemaphorePermit<'static>);

/// An account takes no more of the node's than it leaves free.
fn take_slot(own: &Arc<Semaphore>) -> Option<Slot> {
    let has_room = MAX_POSTS as usize - own.available_permits() < FOR_PACKETS.available_permits();
    Some((own.clone().try_acquire_owned().ok().filter(|_| has_room)?, FOR_PACKETS.try_acquire().ok()?))
}

impl Default for Link {
    fn default() -> Self {
        let slots = || Arc::new(Semaphore::new(MAX_POSTS as usize));
        Self { prepares: slots(), callbacks: slots(), open: OpenRequests::default() }
    }
}

/// Forwards a client's Prepare, and gives its answer.
pub async fn answer(
    links: &Links,
    name: Name,
    account: &Account,
    packet: &[u8],
) -> Result<Answer, Unavailable> {
    match links.take_in(name, account, packet) {
        Intake::Answered(answer) => Ok(answer),
        Intake::Forward(prepare) => {
            links.answer_of(links.node.ask(Request::Send { account: name, prepare }).await)
        }
    }
}

/// Takes an answer that a client has posted back, and says whether it met its Prepare. A Fulfill is then paid for good.
pub async fn take_answer(
    links: &Links,
    name: Name,
    request_id: &HeaderValue,
    answer: Answer,
) -> Result<bool, Unavailable> {
    let id = Uuid::try_parse_ascii(request_id.as_bytes()).ok();
    let bundle = id.and_then(|id| links.with(name, |link| link.http.open.remove(&id)));
    let reply = match (bundle, answer) {
        (Some(id), answer) => {
            links.node.insist_on(Party::Account(name), Request::Answer { id, answer }).await?
        }
        (None, Ok(fulfill)) => links.node.ask(Request::LateFulfill { account: name, fulfill }).await?,
        (None, Err(_)) => return Ok(false),
    };
    Ok(reply.is_ok())
}

/// Where a client wants the answer to one Prepare.
pub struct Callback {
    url: Url,
    request_id: HeaderValue,
}

impl Callback {
    /// The client chooses the URL and the node adds a token, so it must be on the server that the operator named.
    pub fn new(
        account: &Account,
        url: &HeaderValue,
        request_id: Option<&HeaderValue>,
    ) -> anyhow::Result<Self> {
        let request_id = request_id.context("a Callback-Url needs a Request-Id")?.clone();
        let url =
            url.to_str().ok().and_then(|url| Url::parse(url).ok()).context("the Callback-Url is no URL")?;
        let known = account.interledger.url.as_deref().and_then(|known| Url::parse(known).ok());
        ensure!(
            known.is_some_and(|known| known.origin() == url.origin()),
            "a Callback-Url must have the scheme, host and port of the account's interledger.url"
        );
        Ok(Self { url, request_id })
    }

    /// Forwards the Prepare and posts its answer. Returns false if the account has too many open.
    pub fn spawn(self, links: Arc<Links>, name: Name, account: Arc<Account>, packet: Vec<u8>) -> bool {
        let Some(slot) = links.with(name, |link| take_slot(&link.http.callbacks)) else {
            return false;
        };
        let lingering = links.node.linger();
        tokio::spawn(async move {
            let Ok(answer) = answer(&links, name, &account, &packet).await else { return };
            // The client has been charged for a Fulfill, and needs it to claim the money in turn.
            let _lingering = answer.is_ok().then_some(lingering);
            let posting = self.post(&links, name, account, encode_answer(&answer));
            match (timeout(CALLBACK_PATIENCE, posting).await, answer) {
                (Ok(true), _) => {}
                (_, Ok(_)) => {
                    tracing::warn!(account = %name, "an ILP client did not take a Fulfill that it has paid for")
                }
                (_, Err(_)) => tracing::debug!(account = %name, "an ILP client did not take its Reject"),
            }
            drop(slot);
        });
        true
    }

    /// Tries until the client has looked at the answer, and says whether it was taken.
    async fn post(&self, links: &Links, name: Name, mut account: Arc<Account>, answer: Vec<u8>) -> bool {
        let mut pause = FIRST_CALLBACK_RETRY;
        while let Ok(request) = request(links, &account, self.url.as_str()) {
            let request = request.header(REQUEST_ID, &self.request_id).timeout(CALLBACK_TIMEOUT);
            match request.body(answer.clone()).send().await {
                Ok(response) if !matches!(response.status().as_u16(), 401 | 408 | 425 | 429 | 500..) => {
                    return response.status().is_success();
                }
                _ => sleep(pause).await,
            }
            pause = CALLBACK_TIMEOUT.min(pause * 2);
            // Its token may have been replaced. One that is meant for another server is not sent to this one.
            let current =
                links.directory.get(name).filter(|it| it.interledger.url == account.interledger.url);
            account = current.unwrap_or(account);
        }
        false
    }
}

fn request(links: &Links, account: &Account, url: &str) -> Result<RequestBuilder, Unsent> {
    let client = links.http.get_or_init(|| client_builder().build()).as_ref();
    let client = client.map_err(|_| (Code::T01_PEER_UNREACHABLE, "the node cannot make requests"))?;
    let request = client.post(url).header(CONTENT_TYPE, OCTET_STREAM).header(ACCEPT, OCTET_STREAM);
    Ok(request.bearer_auth(account.interledger.token.as_deref().unwrap_or("")))
}

pub(super) fn post(
    links: &Arc<Links>,
    name: Name,
    prepare: Prepare,
    bundle: Option<BundleId>,
) -> Result<(), Unsent> {
    let absent = (Code::T01_PEER_UNREACHABLE, "the account's ILP client is not connected");
    let account = links.directory.get(name).ok_or(absent)?;
    let id = uuid::Builder::from_random_bytes(random_bytes()).into_uuid();
    let request = request(links, &account, account.interledger.url.as_ref().ok_or(absent)?)?
        .header(REQUEST_ID, id.to_string())
        .timeout(Duration::from_millis(prepare.expires_at_ms.saturating_sub(wall_time().0)))
        .body(prepare.encode());
    let slot = links.with(name, |link| {
        let slot = take_slot(&link.http.prepares)?;
        if let Some(bundle) = bundle {
            link.http.open.insert(id, bundle, prepare.expires_at_ms);
        }
        Some(slot)
    });
    let slot = slot.ok_or((Code::T02_PEER_BUSY, "the account's ILP client has too many packets"))?;
    tokio::spawn(await_answer(links.clone(), name, id, request, slot));
    Ok(())
}

async fn await_answer(links: Arc<Links>, name: Name, id: Uuid, request: RequestBuilder, _slot: Slot) {
    let Some(exchanged) = exchange(request).await.transpose() else { return };
    let Some(id) = links.with(name, |link| link.http.open.remove(&id)) else { return };
    let request = match exchanged {
        Ok(answer) => Request::Answer { id, answer },
        Err(error) => {
            // The cause may name the operator's own hosts, so the sender is not told it.
            tracing::debug!(account = %name, "ILP over HTTP failed: {error:#}");
            match code_if_untaken(&error) {
                Some(code) => Request::Answer { id, answer: Err(links.reject(code, NO_ANSWER)) },
                None if error.downcast_ref().is_some_and(reqwest::Error::is_timeout) => {
                    links.broken_answer(id, Code::R00_TRANSFER_TIMED_OUT)
                }
                None => links.broken_answer(id, Code::T00_INTERNAL_ERROR),
            }
        }
    };
    links.node.insist(Party::Account(name), [request]);
}

/// `None` if the answer is to be posted back.
async fn exchange(request: RequestBuilder) -> anyhow::Result<Option<Answer>> {
    let response = request.send().await?.error_for_status()?;
    let is_accepted = response.status() == StatusCode::ACCEPTED;
    match decode_answer(&read_up_to(response, MAX_PACKET_BYTES).await?) {
        Err(_) if is_accepted => Ok(None),
        decoded => decoded.map(Some).context("the body is not a Fulfill or a Reject"),
    }
}

/// `None` if the client may have acted on the packet.
fn code_if_untaken(error: &anyhow::Error) -> Option<Code> {
    let error = error.downcast_ref::<reqwest::Error>()?;
    match error.status() {
        Some(StatusCode::TOO_MANY_REQUESTS) => Some(Code::T02_PEER_BUSY),
        Some(status) => status.is_client_error().then_some(Code::T01_PEER_UNREACHABLE),
        None => (error.is_connect() || error.is_builder()).then_some(Code::T01_PEER_UNREACHABLE),
    }
}
