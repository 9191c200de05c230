//! ILP over HTTP, in the synchronous form that deployed software uses: the answer is the response's body.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use reqwest::{Client, RequestBuilder};
use tallow_engine::Request;
use tallow_engine::frame::BundleId;
use tallow_ilp::{Answer, Code, LARGEST_PACKET, Prepare, decode_answer, encode_answer};
use tallow_money::Name;
use tokio::sync::Semaphore;
use utoipa_axum::routes;

use super::links::{Unsent, conclude};
use super::{Intake, answer_of, reject, take_in, wall_ms};
use crate::api::{Api, ApiError, Customer, Routes, Shared, read_body};
use crate::fetch::{client_builder, read_up_to};

const OCTET_STREAM: &str = "application/octet-stream";
/// Each takes a connection.
const MOST_POSTS_PER_ACCOUNT: usize = 512;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(ilp_over_http))
}

/// Send one ILP Prepare, and get its Fulfill or Reject
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/ilp",
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")),
)]
async fn ilp_over_http(
    client: Customer,
    State(api): Shared,
    body: Body,
) -> Result<impl IntoResponse, ApiError> {
    let answer = match take_in(&api, &client, &read_body(body).await?) {
        Intake::Answered(answer) => answer,
        Intake::Forward(prepare) => {
            answer_of(&api, api.node.ask(Request::Send { account: client.name, prepare }).await)
        }
    };
    Ok(([(header::CONTENT_TYPE, OCTET_STREAM)], encode_answer(&answer)))
}

/// Made on first use, since most nodes never post a packet.
#[derive(Default)]
pub struct Outbound(OnceLock<reqwest::Result<Client>>);

/// The room for one account's requests, so that a slow connector holds up no other.
pub struct Posts(Arc<Semaphore>);

impl Default for Posts {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MOST_POSTS_PER_ACCOUNT)))
    }
}

pub fn post(api: &Arc<Api>, name: Name, prepare: Prepare, bundle: Option<BundleId>) -> Result<(), Unsent> {
    let absent = (Code::T01_PEER_UNREACHABLE, "the account's ILP client is not connected");
    let account = api.directory.get(name).ok_or(absent)?;
    let url = account.interledger.url.as_ref().ok_or(absent)?;
    let client = api.links.http.0.get_or_init(|| client_builder().build()).as_ref();
    let client = client.map_err(|_| (Code::T00_INTERNAL_ERROR, "the node cannot load its TLS roots"))?;
    let place = api.links.with(name, |link| link.posts.0.clone().try_acquire_owned());
    let place = place.map_err(|_| (Code::T02_PEER_BUSY, "the account's ILP client has too many packets"))?;

    let request = (client.post(url).header(header::CONTENT_TYPE, OCTET_STREAM))
        .bearer_auth(account.interledger.token.as_deref().unwrap_or(""))
        .timeout(Duration::from_millis(prepare.expires_at_ms.saturating_sub(wall_ms())))
        .body(prepare.encode());
    let api = api.clone();
    tokio::spawn(async move {
        let answer = exchange(request).await.unwrap_or_else(|error| {
            // The cause may name the operator's own hosts, so the sender is not told it.
            tracing::debug!(account = %name, "ILP over HTTP failed: {error:#}");
            Err(reject(&api, Code::T01_PEER_UNREACHABLE, "the account's ILP client gave no answer"))
        });
        conclude(&api, bundle.map(|id| (id, answer)));
        drop(place);
    });
    Ok(())
}

async fn exchange(request: RequestBuilder) -> anyhow::Result<Answer> {
    let body = read_up_to(request.send().await?.error_for_status()?, LARGEST_PACKET).await?;
    decode_answer(&body).context("the body is not a Fulfill or a Reject")
}
