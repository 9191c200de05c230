//! What `tallow pay --file` keeps at the node, so that it can tell when a file was changed in a way that hides what is paid.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use tallow_engine::business::{Id, Request};
use tallow_money::Name;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::auth::Viewer;
use super::extract::{Json, Path};
use super::{ApiError, Routes, Shared, ask};

pub fn routes() -> Routes {
    Routes::new().routes(routes!(fingerprint, set_fingerprint))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaidFile {
    /// Of what must stay the same in every run.
    pub fingerprint: Option<Id>,
}

/// The fingerprint of the file that is paid under a key, if it has one
#[utoipa::path(get, path = "/v1/accounts/{account}/files/{key}", responses((status = OK, body = PaidFile)))]
async fn fingerprint(
    viewer: Viewer,
    api: Shared,
    path: Path<(Name, String)>,
) -> Result<Json<PaidFile>, ApiError> {
    set_fingerprint(viewer, api, path, Json(PaidFile { fingerprint: None })).await
}

/// Set it, unless it has one. The answer has the first
#[utoipa::path(
    put,
    path = "/v1/accounts/{account}/files/{key}",
    request_body = PaidFile,
    responses((status = OK, body = PaidFile)),
)]
async fn set_fingerprint(
    _: Viewer,
    State(api): Shared,
    Path((account, key)): Path<(Name, String)>,
    Json(PaidFile { fingerprint: offered }): Json<PaidFile>,
) -> Result<Json<PaidFile>, ApiError> {
    let fingerprint = ask!(api, Request::Fingerprint { account, key, offered }.into() => Fingerprint);
    Ok(Json(PaidFile { fingerprint }))
}
