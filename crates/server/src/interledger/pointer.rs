//! How a payment pointer (RFC 26) becomes an ILP address and a STREAM secret, by SPSP (RFC 9).

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use data_encoding::{BASE64, BASE64URL_NOPAD};
use reqwest::header::{ACCEPT, LOCATION};
use reqwest::{Client, Response, StatusCode, Url};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tallow_engine::StreamDetails;
use tallow_money::Name;
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::fetch::{budget, check_public, client_builder, public_client_builder, read_up_to};

const ACCEPTED_TYPES: &str = "application/spsp4+json, application/spsp+json";
const WELL_KNOWN: &str = "/.well-known/pay";
const MAX_RESPONSE_BYTES: usize = 16 * 1024;
const MAX_REDIRECTS: usize = 5;
/// For a query with all its requests and redirects.
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize, ToSchema)]
pub struct SpspResponse {
    destination_account: String,
    /// 32 bytes, in base64.
    shared_secret: String,
}

impl From<StreamDetails> for SpspResponse {
    fn from(StreamDetails { destination, secret, .. }: StreamDetails) -> Self {
        Self { destination_account: destination, shared_secret: BASE64.encode(&secret) }
    }
}

impl TryFrom<SpspResponse> for StreamDetails {
    type Error = anyhow::Error;
    fn try_from(found: SpspResponse) -> anyhow::Result<Self> {
        stream_details(found.destination_account, &found.shared_secret)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum PointerError {
    #[error("the payment pointer is refused: {0:#}")]
    Refused(anyhow::Error),
    #[error("too many pointers are being asked")]
    Busy,
    #[error("the payment pointer failed: {0:#}")]
    Failed(anyhow::Error),
    #[error("the payment pointer's server is busy: {0:#}")]
    Overloaded(anyhow::Error),
}

impl PointerError {
    fn of_query(error: anyhow::Error) -> Self {
        let is_busy = Refused::status_of(&error)
            .is_some_and(|it| matches!(it, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE));
        if is_busy { Self::Overloaded(error) } else { Self::Failed(error) }
    }
}

/// A server's answer that is no success.
#[derive(Debug, thiserror::Error)]
#[error("it answers {status}{reason}")]
pub(super) struct Refused {
    status: StatusCode,
    reason: String,
}

impl Refused {
    pub fn status_of(error: &anyhow::Error) -> Option<StatusCode> {
        error.downcast_ref::<Self>().map(|refused| refused.status)
    }
}

pub fn is_pointer(text: &str) -> bool {
    text.starts_with('$') || text.starts_with("https://") || text.starts_with("http://")
}

/// Takes the secret in either alphabet of base64, padded or not.
pub fn stream_details(destination: String, secret: &str) -> anyhow::Result<StreamDetails> {
    ensure!(tallow_ilp::address::is_valid(&destination), "{destination:.80?} is not an ILP address");
    let secret = secret.trim_end_matches('=').replace('+', "-").replace('/', "_");
    let secret = BASE64URL_NOPAD.decode(secret.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
    Ok(StreamDetails::new(destination, secret.context("the shared secret is not 32 bytes in base64")?))
}

/// The body of a success, or else [`Refused`].
pub(super) async fn read_answer(response: Response) -> anyhow::Result<Vec<u8>> {
    let (status, body) = (response.status(), read_up_to(response, MAX_RESPONSE_BYTES).await);
    if status.is_success() {
        return body;
    }
    let said: Value = serde_json::from_slice(&body.unwrap_or_default()).unwrap_or_default();
    let cut = |text: &str| format!(": {:?}", &text[..text.floor_char_boundary(200)]);
    let reason = said["error"]["description"].as_str().map(cut).unwrap_or_default();
    Err(Refused { status, reason }.into())
}

fn url_of(pointer: &str) -> anyhow::Result<Url> {
    let mut url = match pointer.strip_prefix('$') {
        Some(rest) => check_syntax(rest).and_then(|()| Ok(Url::parse(&format!("https://{rest}"))?))?,
        None => Url::parse(pointer)?,
    };
    if url.path() == "/" {
        url.set_path(WELL_KNOWN);
    }
    Ok(url)
}

/// A pointer is a host and a path. A URL parser would take more, and mend what only looks like one.
fn check_syntax(pointer: &str) -> anyhow::Result<()> {
    let (host, path) = pointer.split_once('/').unwrap_or((pointer, ""));
    let is_made_of = |text: &str, extra: &str| {
        text.chars().all(|c| c.is_ascii_alphanumeric() || "-._~%!$&'()*+,;=".contains(c) || extra.contains(c))
    };
    let is_ipv6 = host.starts_with('[') && host.ends_with(']');
    ensure!(
        !host.is_empty() && is_made_of(host, if is_ipv6 { "[:]" } else { "" }) && is_made_of(path, "/:@"),
        "it must be $host/path in ASCII, with no user, port, query or fragment. Give any other as a URL"
    );
    Ok(())
}

/// Asks the servers that customers' pointers name.
pub struct Resolver {
    /// Whether a pointer may lead into the operator's own network.
    allows_private: bool,
    /// Made on first use, since most nodes never ask.
    client: OnceLock<reqwest::Result<Client>>,
    queries: Mutex<HashMap<Name, usize>>,
}

/// Counts one of an account's queries while it lives.
struct Slot<'a>(&'a Resolver, Name);

impl Resolver {
    pub fn new(allows_private: bool) -> Self {
        Self { allows_private, client: OnceLock::new(), queries: Mutex::default() }
    }

    pub(super) async fn within_limits<T, Query: Future<Output = anyhow::Result<T>>>(
        &self,
        account: Name,
        pointer: &str,
        query: impl FnOnce(Url) -> Query,
    ) -> Result<T, PointerError> {
        let url = url_of(pointer).and_then(|url| self.check(url, None)).map_err(PointerError::Refused)?;
        let _slot = Slot::take(self, account).ok_or(PointerError::Busy)?;
        let answer = timeout(QUERY_TIMEOUT, query(url)).await.context("it gave no answer in time");
        answer.flatten().map_err(PointerError::of_query)
    }

    /// A customer chooses the pointer, and its server the redirects, so each URL is held to the same rules.
    pub(super) fn check(&self, url: Url, from: Option<&Url>) -> anyhow::Result<Url> {
        ensure!(
            url.username().is_empty() && url.password().is_none(),
            "it must not hold a user or a password"
        );
        if !self.allows_private {
            check_public(&url)?;
        }
        ensure!(
            url.scheme() == "https" || from.is_none_or(|from| from.scheme() == "http"),
            "it must use https"
        );
        Ok(url)
    }

    /// Only for URLs that have passed [`Self::check`].
    pub(super) fn client(&self) -> anyhow::Result<&Client> {
        let builder = if self.allows_private { client_builder } else { public_client_builder };
        let client = self.client.get_or_init(|| builder().build()).as_ref();
        client.ok().context("the node cannot make requests")
    }

    pub(super) async fn ask_spsp(&self, url: Url) -> anyhow::Result<(Vec<Url>, StreamDetails)> {
        let (urls, response) = self.get(url, ACCEPTED_TYPES).await?;
        let body = read_answer(response).await?;
        let found: SpspResponse = serde_json::from_slice(&body).ok().context("the answer is not SPSP")?;
        Ok((urls, found.try_into()?))
    }

    /// With `url`, and then each that it was redirected to.
    pub(super) async fn get(&self, mut url: Url, accepted: &str) -> anyhow::Result<(Vec<Url>, Response)> {
        let mut urls = Vec::new();
        while urls.len() <= MAX_REDIRECTS {
            // No server is sent it, so no signature may cover it.
            url.set_fragment(None);
            urls.push(url.clone());
            let response = self.client()?.get(url.clone()).header(ACCEPT, accepted).send().await?;
            let location = response.headers().get(LOCATION).filter(|_| response.status().is_redirection());
            let Some(location) = location else { return Ok((urls, response)) };
            let next = location.to_str().ok().and_then(|location| url.join(location).ok());
            let next = next.context("it redirects to what is not a URL")?;
            url = self.check(next, Some(&url)).context("its redirect is refused")?;
        }
        bail!("it redirects more than {MAX_REDIRECTS} times")
    }

    fn queries(&self) -> MutexGuard<'_, HashMap<Name, usize>> {
        self.queries.lock().expect("nothing panics while it holds the counts")
    }
}

impl<'a> Slot<'a> {
    fn take(resolver: &'a Resolver, account: Name) -> Option<Self> {
        let mut queries = resolver.queries();
        // An account has no more queries open than it leaves free.
        let free = budget::for_queries().saturating_sub(queries.values().sum());
        (queries.get(&account).copied().unwrap_or(0) < free).then(|| {
            *queries.entry(account).or_default() += 1;
            Self(resolver, account)
        })
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let mut queries = self.0.queries();
        if let Some(count @ 2..) = queries.remove(&self.1) {
            queries.insert(self.1, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pointer_means_https_and_a_bare_host_the_well_known_path() {
        let url = |pointer| url_of(pointer).unwrap().to_string();
        assert_eq!(url("$wallet.example"), "https://wallet.example/.well-known/pay");
        assert_eq!(url("$wallet.example/"), "https://wallet.example/.well-known/pay");
        assert_eq!(url("$wallet.example/@amina"), "https://wallet.example/@amina");
        assert_eq!(url("https://wallet.example:8443/a?b"), "https://wallet.example:8443/a?b");
    }

    #[test]
    fn a_pointer_is_a_host_and_a_path_and_nothing_else() {
        for rest in ["", "/a.example", "b@a.example", "a.example:443", "a.example?b", "a.example/b#c"] {
            assert!(url_of(&format!("${rest}")).is_err(), "{rest}");
        }
        for lookalike in ["$wаllet.example", "$a.example\\b.example", "$a.exam\tple", "$a.example/b c"] {
            assert!(url_of(lookalike).is_err(), "{lookalike}");
        }
    }

    /// Only the text is judged. Nothing is looked up or dialled.
    #[test]
    fn a_redirect_is_held_to_the_rules_for_pointers() {
        let from = Url::parse("https://wallet.example").unwrap();
        let allows =
            |private, to: &str| Resolver::new(private).check(to.parse().unwrap(), Some(&from)).is_ok();
        assert!(allows(false, "https://other.example/a") && allows(true, "https://127.0.0.1/a"));
        assert!(!allows(false, "https://127.0.0.1/a") && !allows(false, "https://me@other.example"));
        assert!(!allows(false, "http://other.example") && !allows(true, "http://other.example"));
    }

    #[test]
    fn one_account_cannot_take_every_query() {
        let (resolver, [amina, bruno]) =
            (Resolver::new(false), ["amina", "bruno"].map(|name| name.parse().unwrap()));
        let held: Vec<_> = std::iter::from_fn(|| Slot::take(&resolver, amina)).collect();
        assert_eq!(held.len(), budget::for_queries().div_ceil(2));
        assert!(Slot::take(&resolver, bruno).is_some());
        drop(held);
        assert!(resolver.queries().is_empty());
    }

    #[test]
    fn a_secret_is_read_in_either_alphabet() {
        let secret = |text: &str| stream_details("g.a".into(), text).map(|details| details.secret).ok();
        assert_eq!(secret(&BASE64.encode(&[0xfb; 32])), Some([0xfb; 32]));
        assert_eq!(secret(&BASE64URL_NOPAD.encode(&[0xfb; 32])), Some([0xfb; 32]));
        assert_eq!(secret(&BASE64.encode(&[0xfb; 31])), None);
    }
}
