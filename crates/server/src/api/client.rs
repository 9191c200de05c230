//! A client of the API, for the command line, drills and tests.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{Body, Certificate, Method as Verb, RequestBuilder, Response, Url, header};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tallow_engine::{Mode, Payment, Quote};
use tallow_money::{Method, Name, Total};

use super::batch::NDJSON;
use super::lines::{Lines, write_line};
use super::payments::Enquiry;
use super::payments::pending::{MAX_PAGE, PendingPage};
use super::{ApiError, Destination, NewPayment, Outcome, Problem};
use crate::fetch::client_builder;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Shorter than the node's own limit, so that no request races with the node closing its connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const LINES_AT_ONCE: usize = 1024;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Refused(Problem),
    /// The request may or may not have taken effect.
    #[error("no answer from the node")]
    Network(#[from] reqwest::Error),
    #[error("the answer is not that of a Tallow node")]
    Malformed(#[from] serde_json::Error),
    #[error("{0:?} is not the URL of an API, such as http://127.0.0.1:7770")]
    Url(String),
}

/// Cheap to clone. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    base: Url,
    token: String,
    timeout: Option<Duration>,
}

impl Client {
    /// An `https` node is checked against the system's roots.
    pub fn new(base: &str, token: &str) -> Result<Self, ClientError> {
        // Loading those takes milliseconds and memory, and a drill makes thousands of plain clients.
        Self::with_roots(base, token, base.starts_with("http:").then(Vec::new))
    }

    /// For a node whose certificate is its own, or comes from its operator's own authority.
    pub fn trusting(base: &str, token: &str, pem: &[u8]) -> Result<Self, ClientError> {
        Self::with_roots(base, token, Some(Certificate::from_pem_bundle(pem)?))
    }

    fn with_roots(base: &str, token: &str, roots: Option<Vec<Certificate>>) -> Result<Self, ClientError> {
        let url = Url::parse(base).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let base = url.ok_or_else(|| ClientError::Url(base.into()))?;
        let mut http = client_builder().connect_timeout(CONNECT_TIMEOUT).pool_idle_timeout(IDLE_TIMEOUT);
        if let Some(roots) = roots {
            http = http.tls_certs_only(roots);
        }
        Ok(Self { http: http.build()?, base, token: token.into(), timeout: None })
    }

    /// The same node, but a request that has no whole answer after `timeout` ends in [`ClientError::Network`].
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..self.clone() }
    }

    /// A `path` starts with `/`, and may have a query. `T` is `()` for a route that answers with no content.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        call(self.request(Verb::GET, path)).await
    }

    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        call(with_json(self.request(Verb::POST, path), body)?).await
    }

    pub async fn put<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        call(with_json(self.request(Verb::PUT, path), body)?).await
    }

    pub async fn delete(&self, path: &str) -> Result<(), ClientError> {
        call(self.request(Verb::DELETE, path)).await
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
        let request = self.request(Verb::GET, &format!("/v1/accounts/{account}/quote"));
        call(request.query(&Enquiry { from, to, amount: amount.into(), mode })).await
    }

    /// Waits up to 40 s for the payment to end.
    pub async fn pay(&self, account: Name, payment: &NewPayment) -> Result<Payment, ClientError> {
        self.post(&format!("/v1/accounts/{account}/payments"), payment).await
    }

    pub async fn payment(&self, account: Name, key: &str) -> Result<Payment, ClientError> {
        let key = utf8_percent_encode(key, NON_ALPHANUMERIC);
        self.get(&format!("/v1/accounts/{account}/payments/{key}")).await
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
        self.pay_all_waiting(account, None, payments).await
    }

    /// The same, but a payment that has not ended after `wait_s` is given as it then is.
    pub async fn pay_all_waiting<P: Stream<Item = NewPayment> + Send + 'static>(
        &self,
        account: Name,
        wait_s: Option<u32>,
        payments: P,
    ) -> Result<impl Stream<Item = Result<Outcome, ClientError>> + Send + Unpin + use<P>, ClientError> {
        let body = payments.ready_chunks(LINES_AT_ONCE).map(|burst| {
            let mut text = Vec::with_capacity(256 * burst.len());
            burst.iter().for_each(|payment| write_line(&mut text, payment));
            Ok::<_, Infallible>(text)
        });
        let request =
            self.request(Verb::POST, &format!("/v1/accounts/{account}/batches")).query(&[("wait_s", wait_s)]);
        let response =
            send(request.header(header::CONTENT_TYPE, NDJSON).body(Body::wrap_stream(body))).await?;
        let mut lines = Lines::default();
        Ok(response.bytes_stream().flat_map(move |chunk| {
            let broken = chunk.map(|chunk| lines.push(&chunk)).err().map(|error| Err(error.into()));
            let outcomes = std::iter::from_fn(|| lines.pop()).map(|line| Ok(serde_json::from_slice(&line)?));
            stream::iter(outcomes.chain(broken).collect::<Vec<_>>())
        }))
    }

    fn request(&self, verb: Verb, path: &str) -> RequestBuilder {
        let base = self.base.as_str().trim_end_matches('/');
        let request = self.http.request(verb, format!("{base}{path}")).bearer_auth(&self.token);
        self.timeout.into_iter().fold(request, RequestBuilder::timeout)
    }
}

fn with_json(request: RequestBuilder, body: &impl Serialize) -> Result<RequestBuilder, ClientError> {
    Ok(request.header(header::CONTENT_TYPE, "application/json").body(serde_json::to_vec(body)?))
}

async fn send(request: RequestBuilder) -> Result<Response, ClientError> {
    let response = request.send().await?;
    if response.status().is_success() {
        return Ok(response);
    }
    Err(ClientError::Refused(serde_json::from_slice::<ApiError>(&response.bytes().await?)?.error))
}

async fn call<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, ClientError> {
    let body = send(request).await?.bytes().await?;
    Ok(serde_json::from_slice(if body.is_empty() { b"null" } else { &body })?)
}
