//! The authorization server (GNAP, RFC 9635). It grants only what needs no person's consent: access to incoming payments.

use std::time::Duration;

use axum::http::{StatusCode, header};
use axum::response::Response;
use data_encoding::HEXLOWER;
use serde::Deserialize;
use serde_json::{Value, json};
use tallow_money::Name;
use tokio::time::timeout;

use super::tokens::{Action, Grant};
use super::{Call, Cause, Failure, answer, no_wallet};
use crate::api::extract::{Path, parse_json};
use crate::clock::wall_time;
use crate::config::random_bytes;
use crate::interledger::open_payments::INCOMING_PAYMENT;
use crate::interledger::open_payments::signature::Jwk;

const MAX_ACCESS_ITEMS: usize = 3;
const KEYS_TIMEOUT: Duration = Duration::from_secs(5);
/// A list would show one payer the others.
const GRANTED: [Action; 4] = [Action::Create, Action::Complete, Action::Read, Action::ReadAll];

#[derive(Deserialize)]
struct GrantRequest {
    client: Client,
    access_token: Wanted,
}

#[derive(Deserialize)]
#[serde(untagged, rename_all_fields = "camelCase", expecting = "a wallet address or a jwk")]
enum Client {
    Url(String),
    Wallet { wallet_address: String },
    Key { jwk: Jwk },
}

#[derive(Deserialize)]
struct Wanted {
    access: Vec<Access>,
}

#[derive(Deserialize)]
struct Access {
    #[serde(rename = "type")]
    kind: String,
    actions: Vec<Action>,
    identifier: Option<String>,
}

pub async fn request(call: Call) -> Result<Response, Failure> {
    let signed = call.signed()?;
    let GrantRequest { client, access_token: Wanted { access } } = parse_json(&call.body)?;
    if !(1..=MAX_ACCESS_ITEMS).contains(&access.len()) {
        return Err(Failure::new(
            Cause::Invalid,
            format!("a grant has 1 to {MAX_ACCESS_ITEMS} kinds of access"),
        ));
    }
    let access = access.into_iter().map(|access| call.narrow(access)).collect::<Result<_, _>>()?;
    let key = match client {
        Client::Key { jwk } => {
            jwk.ed25519().ok_or_else(|| call.unauthorized("the client's key must be Ed25519"))?
        }
        Client::Url(url) | Client::Wallet { wallet_address: url } => {
            call.fetch_key(&url, &signed.key_id).await?
        }
    };
    call.check_signer(&signed, &key)?;
    let grant = Grant::new(key, access);
    let token = call.token_of(&grant);
    let uri = format!("{}/continue/{}", call.origin.auth_server(), HEXLOWER.encode(&grant.id));
    let continuation = json!({"access_token": {"value": token["value"]}, "uri": uri});
    Ok(answer(StatusCode::OK, json!({"access_token": token, "continue": continuation})))
}

/// The new token ends when the old one would have.
pub async fn rotate(Path(id): Path<String>, call: Call) -> Result<Response, Failure> {
    let grant = Grant { token_id: random_bytes(), ..call.end(&id, |grant| grant.token_id)? };
    Ok(answer(StatusCode::OK, json!({"access_token": call.token_of(&grant)})))
}

pub async fn revoke(Path(id): Path<String>, call: Call) -> Result<StatusCode, Failure> {
    call.end(&id, |grant| grant.token_id).map(|_| StatusCode::NO_CONTENT)
}

pub async fn cancel(Path(id): Path<String>, call: Call) -> Result<StatusCode, Failure> {
    call.end(&id, |grant| grant.id).map(|_| StatusCode::NO_CONTENT)
}

impl Call {
    /// That of the request's token, if the request is signed by the key that it was given to.
    pub(super) fn grant(&self) -> Result<Grant, Failure> {
        let value = self.parts.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let token =
            value.and_then(|it| it.split_once(' ')).filter(|(scheme, _)| scheme.eq_ignore_ascii_case("GNAP"));
        let grant = token.and_then(|(_, token)| self.api.open_payments.tokens.open(token));
        let grant = grant
            .ok_or_else(|| self.unauthorized("the access token is missing or has ended: ask for a grant"))?;
        self.check_signer(&self.signed()?, &grant.key)?;
        Ok(grant)
    }

    fn end(&self, named: &str, id_of: fn(&Grant) -> [u8; 16]) -> Result<Grant, Failure> {
        let grant = self.grant()?;
        if HEXLOWER.encode(&id_of(&grant)) != named {
            return Err(self.unauthorized("the URL is another token's"));
        }
        self.api.open_payments.tokens.revoke(id_of(&grant), grant.expires_at)?;
        Ok(grant)
    }

    fn narrow(
        &self,
        Access { kind, actions, identifier }: Access,
    ) -> Result<(Option<Name>, Vec<Action>), Failure> {
        let actions: Vec<_> = GRANTED.into_iter().filter(|action| actions.contains(action)).collect();
        if kind != INCOMING_PAYMENT || actions.is_empty() {
            let cause = "this server grants only create, read, read-all and complete, of incoming payments";
            return Err(Failure::new(Cause::Invalid, cause));
        }
        Ok((identifier.map(|url| self.origin.account_of(&url).ok_or_else(no_wallet)).transpose()?, actions))
    }

    /// Every failure reads the same, or a stranger could map the hosts that this node reaches.
    async fn fetch_key(&self, wallet_url: &str, key_id: &str) -> Result<[u8; 32], Failure> {
        let _fetch = self.api.open_payments.limits.begin_fetch(self.source)?;
        let keys = timeout(KEYS_TIMEOUT, self.api.resolver.keys_of(wallet_url)).await;
        let key = keys.ok().and_then(|keys| keys.ok()?.into_iter().find(|key| key.kid == key_id)?.ed25519());
        key.ok_or_else(|| {
            self.unauthorized(
                "the client's jwks.json is not on a public HTTPS host, or has no Ed25519 key with this keyid",
            )
        })
    }

    fn token_of(&self, grant: &Grant) -> Value {
        let access = grant.access.iter().map(|(only, actions)| {
            let mut item = json!({"type": INCOMING_PAYMENT, "actions": actions});
            only.inspect(|account| item["identifier"] = self.origin.wallet_url(*account).into());
            item
        });
        json!({
            "value": self.api.open_payments.tokens.seal(grant),
            "manage": format!("{}/token/{}", self.origin.auth_server(), HEXLOWER.encode(&grant.token_id)),
            "expires_in": grant.expires_at.since(wall_time()).as_secs(),
            "access": access.collect::<Vec<_>>(),
        })
    }
}
