//! What `tallow pay --file` keeps at the node, so that it can tell when a file was changed in a way that hides what is paid.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use tallow_engine::Edition;
use tallow_engine::business::{Id, Request};
use tallow_money::Name;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::auth::Viewer;
use super::extract::{Json, Path};
use super::{ApiError, Routes, Shared, ask};

pub fn routes() -> Routes {
    Routes::new().routes(routes!(fingerprint, set_fingerprint)).routes(routes!(edition, begin_edition))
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

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewEdition {
    /// A digest of the keys of all the file's rows.
    pub rows: Option<Id>,
}

/// The latest edition of the file that is paid under a key. Its number is 0 if there has been none
#[utoipa::path(get, path = "/v1/accounts/{account}/editions/{key}", responses((status = OK, body = Edition)))]
async fn edition(viewer: Viewer, api: Shared, path: Path<(Name, String)>) -> Result<Json<Edition>, ApiError> {
    begin_edition(viewer, api, path, Json(NewEdition { rows: None })).await
}

/// Begin another, unless the latest has these rows. New payments that name an earlier one are then refused
#[utoipa::path(
    put,
    path = "/v1/accounts/{account}/editions/{key}",
    request_body = NewEdition,
    responses((status = OK, body = Edition)),
)]
async fn begin_edition(
    _: Viewer,
    State(api): Shared,
    Path((account, file)): Path<(Name, String)>,
    Json(NewEdition { rows }): Json<NewEdition>,
) -> Result<Json<Edition>, ApiError> {
    let number = ask!(api, tallow_engine::Request::Edition { account, file: file.clone(), rows } => Edition);
    Ok(Json(Edition { file, number }))
}
