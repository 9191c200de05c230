//! SPSP (RFC 9): how a payment pointer becomes an ILP address and a STREAM secret, in both directions.

use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use data_encoding::{BASE64, BASE64URL_NOPAD};
use reqwest::{Client, Url};
use serde::{Deserialize, Serialize};
use tallow_engine::{Account, Address, StreamDetails};
use tallow_money::Name;
use tokio::sync::Semaphore;
use utoipa::ToSchema;
use utoipa_axum::routes;

use crate::api::{Api, ApiError, Cause, Customer, Json, Path, Routes, Shared};
use crate::config::random_bytes;
use crate::fetch::{check_public, client_builder, public_client_builder, read_up_to};

const SPSP: &str = "application/spsp4+json";
const WELL_KNOWN: &str = "/.well-known/pay";
const LARGEST_RESPONSE: usize = 16 * 1024;
const SLOWEST_QUERY: Duration = Duration::from_secs(10);
const MOST_QUERIES: usize = 256;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(own_spsp)).routes(routes!(public_spsp)).routes(routes!(bare_spsp))
}

#[derive(Serialize, Deserialize, ToSchema)]
struct SpspResponse {
    destination_account: String,
    /// 32 bytes, in base64.
    shared_secret: String,
}

/// A fresh address and secret with which any STREAM sender can pay the account
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/spsp",
    responses((status = OK, body = SpspResponse, content_type = "application/spsp4+json")),
)]
async fn own_spsp(customer: Customer, State(api): Shared) -> Response {
    invite(&api, customer.name, &customer.account)
}

/// The payment pointer `$host/pay/{account}`, of an account that has `spsp` set
#[utoipa::path(
    get,
    path = "/pay/{account}",
    security(()),
    responses((status = OK, body = SpspResponse, content_type = "application/spsp4+json")),
)]
async fn public_spsp(State(api): Shared, Path(name): Path<Name>) -> Result<Response, ApiError> {
    invite_anyone(&api, Some(name))
}

/// The payment pointer `$host`, of the account that the config names as `pointer_account`
#[utoipa::path(
    get,
    path = "/.well-known/pay",
    security(()),
    responses((status = OK, body = SpspResponse, content_type = "application/spsp4+json")),
)]
async fn bare_spsp(State(api): Shared) -> Result<Response, ApiError> {
    invite_anyone(&api, api.config.pointer_account)
}

fn invite_anyone(api: &Api, name: Option<Name>) -> Result<Response, ApiError> {
    api.node.ready()?;
    let account = name.and_then(|name| api.directory.get(name)).filter(|account| account.interledger.spsp);
    let (name, account) =
        name.zip(account).ok_or_else(|| ApiError::new(Cause::NotFound, "there is no such receiver"))?;
    Ok(([(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")], invite(api, name, &account)).into_response())
}

fn invite(api: &Api, name: Name, account: &Account) -> Response {
    let to = Address { node: api.id, method: account.method, account: name };
    let StreamDetails { destination, secret } = api.invitations.invite(&to, random_bytes());
    let body = SpspResponse { destination_account: destination, shared_secret: BASE64.encode(&secret) };
    ([(header::CONTENT_TYPE, SPSP), (header::CACHE_CONTROL, "no-store")], Json(body)).into_response()
}

pub fn is_pointer(text: &str) -> bool {
    text.starts_with('$') || text.starts_with("https://") || text.starts_with("http://")
}

/// Takes the secret in either alphabet of base64, padded or not.
pub fn stream_details(destination: String, secret: &str) -> anyhow::Result<StreamDetails> {
    ensure!(tallow_ilp::address::is_valid(&destination), "{destination:.80?} is not an ILP address");
    let secret = secret.trim_end_matches('=').replace('+', "-").replace('/', "_");
    let secret = BASE64URL_NOPAD.decode(secret.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
    Ok(StreamDetails { destination, secret: secret.context("the shared secret is not 32 bytes in base64")? })
}

fn url_of(pointer: &str) -> anyhow::Result<Url> {
    let text = pointer.strip_prefix('$').map_or_else(|| pointer.into(), |rest| format!("https://{rest}"));
    let mut url = Url::parse(&text)?;
    ensure!(url.username().is_empty() && url.password().is_none(), "it must not hold a user or a password");
    if url.path() == "/" {
        url.set_path(WELL_KNOWN);
    }
    Ok(url)
}

/// Asks the servers that customers' pointers name.
pub struct Resolver {
    /// Made on first use, since most nodes never ask.
    client: OnceLock<reqwest::Result<Client>>,
    places: Semaphore,
}

impl Default for Resolver {
    fn default() -> Self {
        Self { client: OnceLock::new(), places: Semaphore::new(MOST_QUERIES) }
    }
}

/// A customer chooses the pointer, so it must not be a way into the operator's own network.
pub async fn resolve(api: &Api, pointer: &str) -> Result<StreamDetails, ApiError> {
    let private = api.config.private_pointers;
    let url =
        url_of(pointer).and_then(|url| if private { Ok(url) } else { check_public(&url).map(|()| url) });
    let url = url.map_err(|cause| ApiError::invalid(format!("the payment pointer is refused: {cause}")))?;
    let Resolver { client, places } = &api.resolver;
    let _place =
        places.try_acquire().map_err(|_| ApiError::new(Cause::Busy, "too many pointers are being asked"))?;
    let client =
        client.get_or_init(|| if private { client_builder() } else { public_client_builder() }.build());
    let query = async {
        let request = client.as_ref().ok().context("the node cannot load its TLS roots")?.get(url);
        let response = request.header(header::ACCEPT, SPSP).timeout(SLOWEST_QUERY).send().await?;
        let body = read_up_to(response.error_for_status()?, LARGEST_RESPONSE).await?;
        let found: SpspResponse = serde_json::from_slice(&body).ok().context("the answer is not SPSP")?;
        stream_details(found.destination_account, &found.shared_secret)
    };
    let failed = |cause| ApiError::new(Cause::Unreachable, format!("the payment pointer failed: {cause:#}"));
    query.await.map_err(failed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pointer_means_https_and_a_bare_host_the_well_known_path() {
        let url = |pointer| url_of(pointer).map(String::from).ok();
        assert_eq!(url("$wallet.example").unwrap(), "https://wallet.example/.well-known/pay");
        assert_eq!(url("$wallet.example/amina").unwrap(), "https://wallet.example/amina");
        assert_eq!((url("$"), url("$user@wallet.example")), (None, None));
    }

    #[test]
    fn a_secret_is_read_in_either_alphabet() {
        let secret = |text: &str| stream_details("g.a".into(), text).map(|details| details.secret).ok();
        assert_eq!(secret(&BASE64.encode(&[0xfb; 32])), Some([0xfb; 32]));
        assert_eq!(secret(&BASE64URL_NOPAD.encode(&[0xfb; 32])), Some([0xfb; 32]));
        assert_eq!(secret(&BASE64.encode(&[0xfb; 31])), None);
    }
}
