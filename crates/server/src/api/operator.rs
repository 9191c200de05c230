//! What the operator sees and changes while the node runs. A change is durable before it is answered.

use std::collections::{BTreeMap, BTreeSet};

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tallow_engine::business::{self, LostPayouts};
use tallow_engine::prices::{Adjustment, MakerSettings, PricesView, Reading};
use tallow_engine::{Change, Gateway, Limits, Peer, PeerView, Request, Seen, Stop};
use tallow_journal::JournalStatus;
use tallow_money::{Amount, Method, Name, Ppm, Total};
use tallow_oversight::Role;
use tallow_wire::{Endpoint, NodeId, PublicKey};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::auth::Operator;
use super::extract::{Json, Path, Query, Was, read_body};
use super::{Api, ApiError, Health, Routes, Shared, ask};
use crate::config::MIRRORS_KEY;
use crate::feed::Skipped;

type Done = Result<StatusCode, ApiError>;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(health))
        .routes(routes!(ready))
        .routes(routes!(status))
        .routes(routes!(journal))
        .routes(routes!(peers))
        .routes(routes!(set_peer, remove_peer))
        .routes(routes!(set_lane, close_lane))
        .routes(routes!(freeze))
        .routes(routes!(write_off))
        .routes(routes!(claim))
        .routes(routes!(settle_lost))
        .routes(routes!(set_hub, remove_hub))
        .routes(routes!(retire_hub))
        .routes(routes!(set_route, remove_route))
        .routes(routes!(set_fee))
        .routes(routes!(set_quote_band))
        .routes(routes!(subscribe))
        .routes(routes!(trust_makers))
        .routes(routes!(set_dust))
        .routes(routes!(set_copy_limits))
        .routes(routes!(set_capital, unset_capital))
        .routes(routes!(set_maker, stop_making))
        .routes(routes!(prices))
        .routes(routes!(adjust))
        .routes(routes!(feed))
        .routes(routes!(drain))
        .routes(routes!(hand_over))
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Freeze {
    pub frozen: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Retirement {
    /// Needed if any payout waits for the hub, and is not in `paid`.
    pub payouts: Option<LostPayouts>,
    /// The payouts that the hub did pay, each as `ACCOUNT/KEY`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub paid: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Handover {
    /// The one that is to step down. Any other does nothing, so a repeat does not unseat the next primary.
    pub instance: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WriteOff {
    /// An idempotency key. Without one, a repeat writes off the amount again.
    pub key: Option<String>,
    /// At most the lane's known loss.
    pub amount: Total,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Claim {
    /// An idempotency key.
    pub key: String,
    /// The peer's own `owed` counter for the lane. The node collects what it has earned less than that.
    pub owed: Total,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LostSettlement {
    /// The idempotency key.
    pub key: String,
    pub method: Method,
    /// At most the balance's `lost` plus its `unanswered`. It comes off `lost` first.
    pub amount: Total,
    /// Takes it from the account. Otherwise the node bears it.
    pub charge: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Fee {
    pub fee_ppm: Ppm,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Capital {
    /// The most that all peers together may hold in the method.
    pub capital: Total,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct QuoteBand {
    quote_band_ppm: Ppm,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Dust {
    /// By asset.
    dust: BTreeMap<Name, Amount>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CopyLimits {
    /// By asset.
    copy_limits: BTreeMap<Name, Total>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Makers {
    makers: BTreeSet<NodeId>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Watch {
    /// Also pings the peers and hubs that are quiet, so that a caller who polls hears within seconds of one that hangs.
    #[serde(default)]
    probe: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Fetch {
    /// Also asks the nearest makers for their snapshots, which a later request shows.
    #[serde(default)]
    fetch: bool,
}

/// Whether the process is running
#[utoipa::path(get, path = "/health", security(()), responses((status = NO_CONTENT)))]
async fn health() -> StatusCode {
    StatusCode::NO_CONTENT
}

/// Whether the node has caught up with its mirrors, and can commit
///
/// With `Prefer: wait=N`, an instance that does not serve yet waits up to N seconds for that, and at most 10.
#[utoipa::path(get, path = "/ready", security(()), responses((status = NO_CONTENT)))]
async fn ready(State(api): Shared, headers: HeaderMap) -> Done {
    api.await_start(&headers).await;
    api.check_ready().await?;
    api.check_current().await?;
    Ok(StatusCode::NO_CONTENT)
}

/// The node's identity, links and traffic, and what is wrong. It answers while nothing can commit, too
#[utoipa::path(get, path = "/v1/status", params(Watch), responses((status = OK, body = Health)))]
async fn status(
    operator: Operator,
    State(api): Shared,
    Query(watch): Query<Watch>,
) -> Result<Json<Health>, ApiError> {
    let health = api.health(if watch.probe { Request::Probe } else { Request::Status }).await?;
    Ok(Json(Health { caller: Some(operator.name()), ..health }))
}

/// The journal and its mirrors. It answers while the node is catching up, too
#[utoipa::path(get, path = "/v1/journal", responses((status = OK, body = Object)))]
async fn journal(_: Operator, State(api): Shared) -> Result<Json<JournalStatus>, ApiError> {
    Ok(Json(api.journal.ask(()).await?))
}

/// Each peer's lanes, holds, exposure and bound
#[utoipa::path(get, path = "/v1/peers", responses((status = OK, body = Vec<PeerView>)))]
async fn peers(_: Operator, State(api): Shared) -> Result<Json<Vec<PeerView>>, ApiError> {
    Ok(Json(ask!(api, Request::Peers => Peers)))
}

/// Add or change a peer. Lanes that the body does not list stay as they are
#[utoipa::path(put, path = "/v1/peers/{peer}", request_body = Peer, responses((status = NO_CONTENT)))]
async fn set_peer(_: Operator, State(api): Shared, Path(name): Path<Name>, Json(peer): Json<Peer>) -> Done {
    check_no_mirror_among(&api, vec![peer.key]).await?;
    api.order(Request::Change(Change::Peer(name, Some(peer)))).await
}

/// Remove a peer. Its counters stay in the books
#[utoipa::path(delete, path = "/v1/peers/{peer}", responses((status = NO_CONTENT)))]
async fn remove_peer(_: Operator, State(api): Shared, Path(name): Path<Name>) -> Done {
    api.order(Request::Change(Change::Peer(name, None))).await
}

/// Open a lane, or change its limits
#[utoipa::path(
    put,
    path = "/v1/peers/{peer}/lanes/{method}",
    params(Was),
    request_body = Limits,
    responses((status = NO_CONTENT)),
)]
async fn set_lane(
    _: Operator,
    State(api): Shared,
    Path((peer, method)): Path<(Name, Method)>,
    Query(was): Query<Was>,
    Json(limits): Json<Limits>,
) -> Done {
    api.order(was.change(|it| Change::Lane(peer, method, it), Some(limits))?).await
}

/// Close a lane. The rest of each hold goes back to its payer
#[utoipa::path(delete, path = "/v1/peers/{peer}/lanes/{method}", responses((status = NO_CONTENT)))]
async fn close_lane(_: Operator, State(api): Shared, Path((peer, method)): Path<(Name, Method)>) -> Done {
    api.order(Request::Change(Change::Lane(peer, method, None))).await
}

/// Stop or resume new packets and top-ups with a peer
#[utoipa::path(
    put,
    path = "/v1/peers/{peer}/freeze",
    params(Was),
    request_body = Freeze,
    responses((status = NO_CONTENT)),
)]
async fn freeze(
    _: Operator,
    State(api): Shared,
    Path(peer): Path<Name>,
    Query(was): Query<Was>,
    Json(Freeze { frozen }): Json<Freeze>,
) -> Done {
    api.order(was.guard(Request::Freeze { peer, frozen }, |at| Seen::Stop(Stop::PeerFrozen(peer), at))?).await
}

/// Accept a loss on a lane, which restores its room
#[utoipa::path(
    post,
    path = "/v1/peers/{peer}/lanes/{method}/write-offs",
    request_body = WriteOff,
    responses((status = NO_CONTENT)),
)]
async fn write_off(
    _: Operator,
    State(api): Shared,
    Path((peer, method)): Path<(Name, Method)>,
    Json(WriteOff { key, amount }): Json<WriteOff>,
) -> Done {
    api.order(Request::WriteOff { key, peer, method, amount }).await
}

/// Collect what a peer paid in a restore's lost window
#[utoipa::path(
    post,
    path = "/v1/peers/{peer}/lanes/{method}/claims",
    request_body = Claim,
    responses((status = NO_CONTENT)),
)]
async fn claim(
    _: Operator,
    State(api): Shared,
    Path((peer, method)): Path<(Name, Method)>,
    Json(Claim { key, owed }): Json<Claim>,
) -> Done {
    api.order(Request::Claim { key, peer, method, owed }).await
}

/// Charge an account for packets that were fulfilled too late, or write them off
#[utoipa::path(post, path = "/v1/accounts/{account}/lost", request_body = LostSettlement, responses((status = NO_CONTENT)))]
async fn settle_lost(
    _: Operator,
    State(api): Shared,
    Path(account): Path<Name>,
    Json(LostSettlement { key, method, amount, charge }): Json<LostSettlement>,
) -> Done {
    api.order(Request::SettleLost { key, account, method, amount, charges: charge }).await
}

/// Add a hub, or change its address
#[utoipa::path(put, path = "/v1/hubs/{hub}", request_body = Endpoint, responses((status = NO_CONTENT)))]
async fn set_hub(_: Operator, State(api): Shared, Path(name): Path<Name>, Json(hub): Json<Endpoint>) -> Done {
    check_no_mirror_among(&api, vec![hub.key]).await?;
    api.order(Request::Change(Change::Hub(name, Some(hub)))).await
}

pub(super) async fn check_no_mirror_among(api: &Api, keys: Vec<PublicKey>) -> Result<(), ApiError> {
    let JournalStatus { mirrors, spares, .. } = api.journal.ask(()).await?;
    let is_taken = mirrors.iter().chain(&spares).any(|mirror| keys.contains(&mirror.key));
    if is_taken { Err(ApiError::invalid(MIRRORS_KEY)) } else { Ok(()) }
}

/// Remove a hub
#[utoipa::path(delete, path = "/v1/hubs/{hub}", responses((status = NO_CONTENT)))]
async fn remove_hub(_: Operator, State(api): Shared, Path(name): Path<Name>) -> Done {
    api.order(Request::Change(Change::Hub(name, None))).await
}

/// Stop using a hub that is lost for good, and close every lane there
#[utoipa::path(post, path = "/v1/hubs/{hub}/retire", request_body = Retirement, responses((status = NO_CONTENT)))]
async fn retire_hub(
    _: Operator,
    State(api): Shared,
    Path(hub): Path<Name>,
    Json(Retirement { payouts, paid }): Json<Retirement>,
) -> Done {
    api.order(Request::Business(business::Request::RetireHub { hub, payouts, paid })).await
}

/// Route an address prefix of another Interledger network
#[utoipa::path(put, path = "/v1/routes/{prefix}", request_body = Gateway, responses((status = NO_CONTENT)))]
async fn set_route(
    _: Operator,
    State(api): Shared,
    Path(prefix): Path<String>,
    Json(gateway): Json<Gateway>,
) -> Done {
    api.order(Request::Change(Change::Route(prefix, Some(gateway)))).await
}

/// Remove a route
#[utoipa::path(delete, path = "/v1/routes/{prefix}", responses((status = NO_CONTENT)))]
async fn remove_route(_: Operator, State(api): Shared, Path(prefix): Path<String>) -> Done {
    api.order(Request::Change(Change::Route(prefix, None))).await
}

/// Limit what is prepaid in a method, over all its lanes
#[utoipa::path(put, path = "/v1/capital/{method}", params(Was), request_body = Capital, responses((status = NO_CONTENT)))]
async fn set_capital(
    _: Operator,
    State(api): Shared,
    Path(method): Path<Method>,
    Query(was): Query<Was>,
    Json(body): Json<Capital>,
) -> Done {
    api.order(was.change(|it| Change::Capital(method, it), Some(body.capital))?).await
}

/// Fund every lane of a method to its hold limit again
#[utoipa::path(delete, path = "/v1/capital/{method}", params(Was), responses((status = NO_CONTENT)))]
async fn unset_capital(
    _: Operator,
    State(api): Shared,
    Path(method): Path<Method>,
    Query(was): Query<Was>,
) -> Done {
    api.order(was.change(|it| Change::Capital(method, it), None)?).await
}

/// Set the fee for forwarding
#[utoipa::path(put, path = "/v1/fee", request_body = Fee, responses((status = NO_CONTENT)))]
async fn set_fee(_: Operator, State(api): Shared, Json(Fee { fee_ppm }): Json<Fee>) -> Done {
    api.order(Request::Change(Change::Fee(fee_ppm))).await
}

/// Set how far from other makers' prices a quote may lie and still be used
#[utoipa::path(put, path = "/v1/quote-band", request_body = QuoteBand, responses((status = NO_CONTENT)))]
async fn set_quote_band(_: Operator, State(api): Shared, Json(band): Json<QuoteBand>) -> Done {
    api.order(Request::Change(Change::QuoteBand(band.quote_band_ppm))).await
}

/// Set the makers whose snapshots this node subscribes to
#[utoipa::path(put, path = "/v1/subscriptions", request_body = Makers, responses((status = NO_CONTENT)))]
async fn subscribe(_: Operator, State(api): Shared, Json(wanted): Json<Makers>) -> Done {
    api.order(Request::Change(Change::Subscribe(wanted.makers))).await
}

/// Set the makers whose quotes need no other maker to confirm them
#[utoipa::path(put, path = "/v1/trusted-makers", request_body = Makers, responses((status = NO_CONTENT)))]
async fn trust_makers(_: Operator, State(api): Shared, Json(trusted): Json<Makers>) -> Done {
    api.order(Request::Change(Change::TrustedMakers(trusted.makers))).await
}

/// Set the amounts under which payments are received only at a limited rate
#[utoipa::path(put, path = "/v1/dust", request_body = Dust, responses((status = NO_CONTENT)))]
async fn set_dust(_: Operator, State(api): Shared, Json(Dust { dust }): Json<Dust>) -> Done {
    api.order(Request::Change(Change::Dust(dust))).await
}

/// Set the most that receivers can take by fulfilling both copies of late pieces
#[utoipa::path(put, path = "/v1/copy-limits", request_body = CopyLimits, responses((status = NO_CONTENT)))]
async fn set_copy_limits(_: Operator, State(api): Shared, Json(body): Json<CopyLimits>) -> Done {
    api.order(Request::Change(Change::CopyLimits(body.copy_limits))).await
}

/// Convert between methods, on these terms
#[utoipa::path(put, path = "/v1/maker", request_body = MakerSettings, responses((status = NO_CONTENT)))]
async fn set_maker(_: Operator, State(api): Shared, Json(maker): Json<MakerSettings>) -> Done {
    api.order(Request::Change(Change::Maker(Some(maker)))).await
}

/// Stop converting
#[utoipa::path(delete, path = "/v1/maker", responses((status = NO_CONTENT)))]
async fn stop_making(_: Operator, State(api): Shared) -> Done {
    api.order(Request::Change(Change::Maker(None))).await
}

/// The node's own ladders and risk, and the snapshots that it holds
#[utoipa::path(get, path = "/v1/prices", params(Fetch), responses((status = OK, body = PricesView)))]
async fn prices(
    _: Operator,
    State(api): Shared,
    Query(Fetch { fetch }): Query<Fetch>,
) -> Result<Json<PricesView>, ApiError> {
    Ok(Json(*ask!(api, if fetch { Request::FetchPrices } else { Request::Prices } => Prices)))
}

/// Pull a maker's quotes, or let one that has stopped go on
#[utoipa::path(post, path = "/v1/maker/adjustments", request_body = Adjustment, responses((status = NO_CONTENT)))]
async fn adjust(_: Operator, State(api): Shared, Json(adjustment): Json<Adjustment>) -> Done {
    api.order(Request::Adjust(adjustment)).await
}

/// Give a maker a reading of market prices
#[utoipa::path(post, path = "/v1/feed", request_body = Reading, responses(
    (status = NO_CONTENT),
    (status = OK, description = "The reading is in use, without some of its entries", body = Skipped),
))]
async fn feed(_: Operator, State(api): Shared, body: Body) -> Result<Response, ApiError> {
    let parsed = crate::feed::parse(&read_body(body).await?, None);
    let (reading, skipped) = parsed.map_err(|error| ApiError::invalid(format!("{error:#}")))?;
    let done = api.order(Request::Feed(reading)).await?;
    Ok(if skipped.skipped.is_empty() { done.into_response() } else { Json(skipped).into_response() })
}

/// Refuse new work until the next start, and answer when nothing is in flight
#[utoipa::path(post, path = "/v1/drain", responses((status = NO_CONTENT)))]
async fn drain(operator: Operator, State(api): Shared) -> Done {
    operator.check_role(Role::Treasury)?;
    api.order(Request::Drain).await
}

/// Drains the node, and makes its standby the primary. It answers at once, and is refused if no standby is ready
#[utoipa::path(post, path = "/v1/handover", request_body = Handover, responses((status = NO_CONTENT)))]
async fn hand_over(
    operator: Operator,
    State(api): Shared,
    Json(Handover { instance }): Json<Handover>,
) -> Done {
    operator.check_role(Role::Treasury)?;
    api.hand_over(instance).await?;
    Ok(StatusCode::NO_CONTENT)
}
