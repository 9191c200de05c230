//! Gives and takes all the settings at once, for `tallow settings`.

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tallow_engine::{Account, Change, Proposal, Reply, Request, Settings};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::asker::Asker;
use super::auth::Operator;
use super::extract::{Json, Query, parse_json, read_body_up_to};
use super::operator::check_no_mirror_among;
use super::own_config::off_thread;
use super::settings_in_force::Parts;
use super::{Api, ApiError, Routes, Shared, ask};
use crate::config::{Config, SettingsFile};

pub const PATH: &str = "/v1/settings/file";
/// Room for a million accounts.
const MAX_BYTES: usize = 512 << 20;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(export, apply))
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
struct Manner {
    /// Checks everything, and changes nothing.
    dry_run: bool,
    /// Overwrites entries that have changed since the file's version.
    force: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Difference {
    /// Of the settings afterwards.
    pub version: u64,
    /// How many entries differ. Only the first 1,000 are listed.
    pub count: usize,
    pub entries: Vec<DifferingEntry>,
    /// The accounts that were left as they are, because the file does not list them.
    pub unlisted_accounts: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DifferingEntry {
    /// Such as `peers.bob.lanes.KES@nairobi`.
    pub entry: String,
    /// Null if it is added.
    pub old: Value,
    /// Null if it is removed.
    pub new: Value,
}

impl DifferingEntry {
    pub fn new(old: Change, new: Change) -> Self {
        Self { entry: new.place().join("."), old: old.into_shown(), new: new.into_shown() }
    }
}

/// All the settings with their version, for `tallow settings export`. Secrets are hidden, and the read token is refused
#[utoipa::path(get, path = "/v1/settings/file", params(Parts), responses((status = OK, body = SettingsFile)))]
async fn export(
    operator: Operator,
    State(api): Shared,
    Query(parts): Query<Parts>,
) -> Result<impl IntoResponse, ApiError> {
    // A webhook's URL may be a secret too.
    operator.check_may_change(&api)?;
    let Reply::Export(mut settings, version, policies) = api.ask(Request::Export).await? else {
        unreachable!("an export is answered with one");
    };
    let (id, sight) = (Some(api.id), api.sight(Asker::present()));
    let body = off_thread(move || {
        let hidden = |(name, account): (&_, &Account)| {
            let mut account = account.clone();
            account.hide_secret();
            (*name, account)
        };
        settings.accounts = settings.accounts.iter().filter(|_| parts.has_accounts()).map(hidden).collect();
        let listed = policies.entries().filter(|(name, _)| settings.accounts.contains_key(name));
        settings.policies = listed.map(|(name, policy)| (name, sight.of(policy))).collect();
        settings.webhooks.values_mut().for_each(|webhook| webhook.hide_secret());
        serde_json::to_vec(&SettingsFile {
            id,
            version: Some(version),
            all_accounts: parts.has_accounts(),
            ..(*settings).into()
        })
    });
    Ok(([(header::CONTENT_TYPE, "application/json")], body.await.expect("our own types have string keys")))
}

/// Make the settings those of a file. All its changes are checked before any is made, and a repeat changes nothing
#[utoipa::path(
    put,
    path = "/v1/settings/file",
    params(Manner),
    request_body = SettingsFile,
    responses((status = OK, body = Difference)),
)]
async fn apply(
    operator: Operator,
    State(api): Shared,
    Query(Manner { dry_run, force }): Query<Manner>,
    body: Body,
) -> Result<Json<Difference>, ApiError> {
    let body = read_body_up_to(body, MAX_BYTES).await?;
    let read = move || (parse_json(&body), tallow_wire::sha256(&body));
    let (file, digest) = off_thread(read).await;
    let file: SettingsFile = file?;
    if let Some(fault) = file.fault() {
        return Err(ApiError::invalid(fault.describe_by_place()));
    }
    if let Some(id) = file.id.filter(|id| *id != api.id) {
        return Err(ApiError::invalid(format!("these are the settings of another node, {id}")));
    }
    let keys =
        file.node.peers.values().map(|peer| peer.key).chain(file.node.hubs.values().map(|hub| hub.key));
    check_no_mirror_among(&api, keys.collect()).await?;
    // Its token may have been revoked while the body came.
    operator.renew(&api)?;
    let proposal = Proposal {
        version: file.version,
        digest: digest.first_chunk().copied().filter(|_| file.version.is_none()),
        keeps_other_accounts: !file.all_accounts,
        settings: file.into(),
        force,
        dry_run,
    };
    let tallow_engine::Difference { version, count, shown, unlisted_accounts } =
        *ask!(api, Request::Apply(Box::new(proposal)) => Difference);
    let entries = shown.into_iter().map(|(old, new)| DifferingEntry::new(old, new)).collect();
    Ok(Json(Difference { version, count, entries, unlisted_accounts }))
}

impl Api {
    pub(super) async fn export(&self) -> Result<(Settings, u64), ApiError> {
        match self.ask(Request::Export).await? {
            Reply::Export(settings, version, _) => Ok((*settings, version)),
            other => unreachable!("expected Reply::Export, got {other:?}"),
        }
    }
}
