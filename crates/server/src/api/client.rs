//! A client of the API, for the command line, drills and tests.

mod events;
mod instances;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{Stream, StreamExt, stream};
use reqwest::{Body, Method as Verb, RequestBuilder, Response, StatusCode, header};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tallow_engine::business::Id;
use tallow_engine::{Edition, Mode, Payment, Quote, WaitingPayment};
use tallow_money::{Method, Name, Total};
use tokio::time::{sleep, timeout};

use self::instances::Instances;
use super::batch::{FILE, NDJSON, ROWS};
use super::files::{NewEdition, PaidFile};
use super::lines::{Lines, write_line};
use super::paging::MAX_PAGE;
use super::payments::Enquiry;
use super::payments::pending::{PendingPage, WaitingPage};
use super::{ApiError, Cause, Destination, NewPayment, Outcome, Problem, key_query};
use crate::fetch::{Trust, client_builder_with};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const LINES_AT_ONCE: usize = 1024;
/// After this long without an answer, the node's other instances are asked whether they have taken over.
const SUSPICION: Duration = Duration::from_millis(500);
/// How long a request that has failed at one instance waits for any to serve.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(15);
/// A request is sent this many times at most.
const MAX_TRIES: usize = 3;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Refused(Problem),
    /// The request may or may not have taken effect.
    #[error("no answer from the node")]
    Network(#[from] reqwest::Error),
    #[error("the answer is not that of a Tallow node")]
    Malformed(#[from] serde_json::Error),
    /// The request may or may not have taken effect.
    #[error("the answer is {0}, from a proxy or some other server than the node")]
    Gateway(StatusCode),
    #[error("there is no PEM certificate to trust in that file")]
    NoCertificate,
    #[error("{0:?} is not the URL of an API, such as http://127.0.0.1:7770")]
    Url(String),
    /// The request may or may not have taken effect.
    #[error("another instance of the node has taken over")]
    Replaced,
}

impl ClientError {
    /// The token was turned away, so the answer says nothing of what an earlier try did.
    pub fn is_unheard(&self) -> bool {
        self.is_unauthorized() || matches!(self, Self::Refused(Problem { key_used: true, .. }))
    }

    pub fn is_unauthorized(&self) -> bool {
        matches!(self, Self::Refused(Problem { code: Cause::Unauthorized, .. }))
    }

    pub fn awaits_approval(&self) -> bool {
        matches!(self, Self::Refused(Problem { code: Cause::AwaitsApproval, .. }))
    }

    /// The request with this key was, for good.
    pub fn is_rejected(&self) -> bool {
        matches!(self, Self::Refused(Problem { rejection: Some(_), .. }))
    }

    fn is_outage(&self) -> bool {
        matches!(self, Self::Network(_) | Self::Refused(Problem { code: Cause::Unavailable, .. }))
            || matches!(self, Self::Gateway(status) if status.is_server_error())
    }
}

/// Cheap to clone. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    instances: Arc<Instances>,
    token: String,
    timeout: Option<Duration>,
}

impl Client {
    /// An `https` node is checked against the system's roots.
    ///
    /// For a node with standbys, `base` has each instance's URL, with commas between them. A request that one leaves
    /// unanswered is sent again to the one that takes over, except by [`Client::post`].
    pub fn new(base: &str, token: &str) -> Result<Self, ClientError> {
        Self::with_trust(base, token, Trust::system())
    }

    /// For a node whose certificate is its own, or comes from its operator's own authority.
    pub fn trusting(base: &str, token: &str, pem: &[u8]) -> Result<Self, ClientError> {
        Self::with_trust(base, token, Self::trust_in(pem)?)
    }

    /// For one instance's certificate. The others may each have their own, from an authority that the system trusts.
    pub fn also_trusting(base: &str, token: &str, pem: &[u8]) -> Result<Self, ClientError> {
        Self::with_trust(base, token, Self::trust_in(pem)?.and_system())
    }

    fn trust_in(pem: &[u8]) -> Result<Trust, ClientError> {
        let listed = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>().ok();
        listed.filter(|listed| !listed.is_empty()).map(Trust::only).ok_or(ClientError::NoCertificate)
    }

    fn with_trust(base: &str, token: &str, trust: Trust) -> Result<Self, ClientError> {
        let instances = Arc::new(Instances::parse(base)?);
        let http = client_builder_with(trust).connect_timeout(CONNECT_TIMEOUT).build()?;
        Ok(Self { http, instances, token: token.into(), timeout: None })
    }

    /// The same node, but a request that has no whole answer after `timeout` ends in [`ClientError::Network`].
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..self.clone() }
    }

    /// A `path` starts with `/`, and may have a query. `T` is `()` for a route that answers with no content.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.call(Verb::GET, path, Ok).await
    }

    /// Each instance's URL, and why it does not serve. Unlike a request, it waits for no takeover.
    pub async fn obstacles(&self, patience: Duration) -> Vec<(String, ClientError)> {
        let ask = async |turn| {
            let answer = send(self.request(turn, Verb::GET, "/ready").timeout(patience)).await;
            Some((self.instances.url(turn, ""), answer.err()?))
        };
        join_all((0..self.instances.count()).map(ask)).await.into_iter().flatten().collect()
    }

    /// The query of the next page, if there is one, and this page's body, which may still be on its way.
    pub async fn get_page(
        &self,
        path: &str,
    ) -> Result<(Option<String>, impl Future<Output = Result<Bytes, reqwest::Error>> + use<>), ClientError>
    {
        let response = self.exchange(Verb::GET, path, true, Ok, send).await?;
        let mut links = response.headers().get_all(header::LINK).iter().filter_map(|link| link.to_str().ok());
        let next = links.find_map(|link| link.strip_prefix('<')?.strip_suffix(">; rel=\"next\""));
        Ok((next.map(String::from), response.bytes()))
    }

    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.call(Verb::POST, path, |request| with_json(request, body)).await
    }

    pub async fn put<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.call(Verb::PUT, path, |request| with_json(request, body)).await
    }

    pub async fn delete(&self, path: &str) -> Result<(), ClientError> {
        self.call(Verb::DELETE, path, Ok).await
    }

    /// For a whole payment.
    pub async fn quote(
        &self,
        account: Name,
        from: Option<Method>,
        to: Destination,
        amount: impl Into<Total>,
    ) -> Result<Quote, ClientError> {
        self.quote_in_mode(account, from, to, amount, Mode::Whole).await
    }

    pub async fn quote_in_mode(
        &self,
        account: Name,
        from: Option<Method>,
        to: Destination,
        amount: impl Into<Total>,
        mode: Mode,
    ) -> Result<Quote, ClientError> {
        self.enquire(
            account,
            Enquiry {
                from,
                to,
                amount: Some(amount.into()),
                deliver: None,
                mode,
                payee_name: None,
                payee_account: None,
            },
        )
        .await
    }

    pub async fn enquire(&self, account: Name, enquiry: Enquiry) -> Result<Quote, ClientError> {
        self.call(Verb::GET, &format!("/v1/accounts/{account}/quote"), |request| Ok(request.query(&enquiry)))
            .await
    }

    /// Waits up to 40 s for the payment to end.
    pub async fn pay(&self, account: Name, payment: &NewPayment) -> Result<Payment, ClientError> {
        let path = format!("/v1/accounts/{account}/payments");
        self.exchange(Verb::POST, &path, true, |request| with_json(request, payment), call).await
    }

    pub async fn payment(&self, account: Name, key: &str) -> Result<Payment, ClientError> {
        self.get(&format!("/v1/accounts/{account}/payments?{}", key_query(key))).await
    }

    /// The first fingerprint that was offered for the file which is paid under `key`.
    pub async fn file_fingerprint(
        &self,
        account: Name,
        key: &str,
        offered: Option<Id>,
    ) -> Result<Option<Id>, ClientError> {
        let path = format!("/v1/accounts/{account}/files?{}", key_query(key));
        let file: PaidFile = match offered {
            Some(_) => self.put(&path, &PaidFile { fingerprint: offered }).await?,
            None => self.get(&path).await?,
        };
        Ok(file.fingerprint)
    }

    /// The latest edition of the file that is paid under `key`, which with `rows` is theirs. `None` if the node keeps none.
    pub async fn file_edition(
        &self,
        account: Name,
        key: &str,
        rows: Option<Id>,
    ) -> Result<Option<Edition>, ClientError> {
        let path = format!("/v1/accounts/{account}/editions?{}", key_query(key));
        match rows {
            Some(_) => self.put(&path, &NewEdition { rows }).await,
            None => self.get(&path).await,
        }
    }

    /// The account's payments that wait for approval, up to about `wanted`.
    pub async fn waiting(&self, account: Name, wanted: usize) -> Result<Vec<WaitingPayment>, ClientError> {
        let (mut waiting, mut after) = (Vec::new(), Some(String::new()));
        while let Some(cursor) = after.filter(|_| waiting.len() < wanted) {
            let path =
                format!("/v1/accounts/{account}/waiting-payments?limit={}{cursor}", wanted.min(MAX_PAGE));
            let WaitingPage { payments, next } = self.get(&path).await?;
            waiting.extend(payments);
            after = next.map(|next| format!("&after={next}"));
        }
        Ok(waiting)
    }

    /// The oldest of the account's payments that are pending or in doubt, up to `wanted`.
    pub async fn pending(&self, account: Name, wanted: usize) -> Result<Vec<Payment>, ClientError> {
        let (mut pending, mut after) = (Vec::new(), Some(String::new()));
        while let Some(cursor) = after.filter(|_| pending.len() < wanted) {
            let limit = (wanted - pending.len()).min(MAX_PAGE);
            let PendingPage { payments, next } =
                self.get(&format!("/v1/accounts/{account}/payments?limit={limit}{cursor}")).await?;
            pending.extend(payments);
            after = next.map(|next| format!("&after={next}"));
        }
        Ok(pending)
    }

    /// Sends payments as they come, over one request, and gives each outcome as it comes. An outcome's `line`
    /// counts `payments` from 0. After an error, ask again for each payment that has no outcome.
    pub async fn pay_all<P: Stream<Item = NewPayment> + Send + 'static>(
        &self,
        account: Name,
        payments: P,
    ) -> Result<impl Stream<Item = Result<Outcome, ClientError>> + Send + Unpin + use<P>, ClientError> {
        self.ask_all(format!("/v1/accounts/{account}/batches"), payments).await
    }

    /// The same for any kind of batch.
    pub async fn ask_all<L: Stream<Item: Serialize + Send> + Send + 'static>(
        &self,
        path: String,
        lines: L,
    ) -> Result<impl Stream<Item = Result<Outcome, ClientError>> + Send + Unpin + use<L>, ClientError> {
        let unanswered = Arc::new(AtomicUsize::new(0));
        let sent = unanswered.clone();
        // Each burst gets room for the most lines, so they are boxed.
        let body = lines.map(Box::new).ready_chunks(LINES_AT_ONCE).map(move |burst| {
            sent.fetch_add(burst.len(), Relaxed);
            Ok::<_, Infallible>(lines_of(&burst))
        });
        self.batch(path, Body::wrap_stream(body), unanswered, &[]).await
    }

    /// The same for some rows of a file, in a request that any proxy can pass on. One that has not ended
    /// after `wait_s` is given as it then is.
    pub async fn pay_these(
        &self,
        account: Name,
        wait_s: u32,
        file: Option<Id>,
        payments: &[NewPayment],
    ) -> Result<impl Stream<Item = Result<Outcome, ClientError>> + Send + Unpin + use<>, ClientError> {
        let mut headers = vec![(ROWS, "1".into())];
        headers.extend(file.map(|id| (FILE, id.to_string())));
        self.batch(
            format!("/v1/accounts/{account}/batches?wait_s={wait_s}"),
            lines_of(payments).into(),
            Arc::new(payments.len().into()),
            &headers,
        )
        .await
    }

    async fn batch(
        &self,
        path: String,
        body: Body,
        unanswered: Arc<AtomicUsize>,
        headers: &[(&str, String)],
    ) -> Result<impl Stream<Item = Result<Outcome, ClientError>> + Send + Unpin + use<>, ClientError> {
        if self.instances.are_several() {
            self.get::<()>("/ready").await?;
        }
        let turn = self.instances.turn();
        let request = self.request(turn, Verb::POST, &path);
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, value));
        let request = send(request.header(header::CONTENT_TYPE, NDJSON).body(body));
        let response = tokio::select! {
            response = request => response?,
            () = self.replaced(turn, || true) => return Err(ClientError::Replaced),
        };
        let chunks = stream::try_unfold(
            (response, self.clone(), unanswered.clone()),
            move |mut state| async move {
                let (response, client, unanswered) = &mut state;
                let chunk = tokio::select! {
                    biased;
                    chunk = response.chunk() => chunk?,
                    () = client.replaced(turn, || unanswered.load(Relaxed) > 0) => return Err(ClientError::Replaced),
                };
                Ok(chunk.map(|chunk| (chunk, state)))
            },
        );
        let mut lines = Lines::default();
        Ok(Box::pin(chunks).flat_map(move |chunk| {
            let broken = chunk.map(|chunk| lines.push(&chunk)).err().map(Err);
            let outcomes = std::iter::from_fn(|| lines.pop()).map(|line| {
                unanswered.fetch_sub(1, Relaxed);
                Ok(serde_json::from_slice(&line)?)
            });
            stream::iter(outcomes.chain(broken).collect::<Vec<_>>())
        }))
    }

    /// Returns if the instance of `turn` keeps a caller waiting, and another is found to serve.
    async fn replaced(&self, turn: usize, is_waiting: impl Fn() -> bool) {
        if !self.instances.are_several() {
            return std::future::pending().await;
        }
        sleep(SUSPICION).await;
        while !is_waiting() {
            sleep(SUSPICION).await;
        }
        self.instances.successor(&self.http, turn).await
    }

    async fn call<T: DeserializeOwned>(
        &self,
        verb: Verb,
        path: &str,
        complete: impl Fn(RequestBuilder) -> Result<RequestBuilder, ClientError>,
    ) -> Result<T, ClientError> {
        self.exchange(verb.clone(), path, verb != Verb::POST, complete, call).await
    }

    /// Unless `may_repeat`, a request that may have arrived is not sent again: a write-off, for one, has no key.
    async fn exchange<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        verb: Verb,
        path: &str,
        may_repeat: bool,
        complete: impl Fn(RequestBuilder) -> Result<RequestBuilder, ClientError>,
        ask: impl Fn(RequestBuilder) -> F,
    ) -> Result<T, ClientError> {
        let (mut error, mut may_have_acted) = (ClientError::Replaced, false);
        for _ in 0..MAX_TRIES {
            let turn = self.instances.turn();
            let request = complete(self.request(turn, verb.clone(), path))?;
            error = tokio::select! {
                answer = ask(request) => match answer {
                    Err(error) if error.is_outage() && self.instances.are_several() => error,
                    Err(refusal) if refusal.is_unauthorized() && may_have_acted => return Err(ClientError::Replaced),
                    answer => return answer,
                },
                () = self.replaced(turn, || true) => ClientError::Replaced,
            };
            let any_serves = async {
                tokio::select! {
                    () = self.instances.successor(&self.http, turn) => {}
                    _ = self.instances.ready(&self.http, turn) => {}
                }
            };
            let never_arrived = matches!(&error, ClientError::Network(cause) if cause.is_connect());
            may_have_acted |= verb != Verb::GET && !never_arrived;
            if timeout(TAKEOVER_TIMEOUT, any_serves).await.is_err() || !(may_repeat || never_arrived) {
                break;
            }
        }
        Err(error)
    }

    fn request(&self, turn: usize, verb: Verb, path: &str) -> RequestBuilder {
        let request = self.http.request(verb, self.instances.url(turn, path)).bearer_auth(&self.token);
        self.timeout.into_iter().fold(request, RequestBuilder::timeout)
    }
}

fn lines_of(payments: &[impl Serialize]) -> Vec<u8> {
    let mut text = Vec::new();
    payments.iter().for_each(|payment| write_line(&mut text, payment));
    text
}

fn with_json(request: RequestBuilder, body: &impl Serialize) -> Result<RequestBuilder, ClientError> {
    Ok(request.header(header::CONTENT_TYPE, "application/json").body(serde_json::to_vec(body)?))
}

async fn send(request: RequestBuilder) -> Result<Response, ClientError> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let refusal = serde_json::from_slice::<ApiError>(&response.bytes().await?);
    Err(refusal.map_or(ClientError::Gateway(status), |refusal| ClientError::Refused(refusal.error)))
}

async fn call<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, ClientError> {
    let body = send(request).await?.bytes().await?;
    Ok(serde_json::from_slice(if body.is_empty() { b"null" } else { &body })?)
}
