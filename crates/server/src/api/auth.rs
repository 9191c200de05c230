//! Who may use a route. Each handler takes one of these guards as its first argument.
//!
//! The admin token opens everything. The read token opens every `GET`. An account's token opens that
//! account's routes and nothing else. A named token is like one of the first two, but manages no tokens.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, header};
use serde::Deserialize;
use tallow_engine::{Account, Request};
use tallow_money::Name;
use tallow_wire::TokenHash;

use super::extract::Path;
use super::places::Holder;
use super::{Api, ApiError, Cause, ask};

/// The node's operator.
pub struct Operator {
    /// Unless its token is one of the config's.
    pub name: Option<Name>,
    token: String,
    /// The request needs no more than the read token.
    only_reads: bool,
}

/// The owner of the account in the path, or the operator on its behalf.
pub struct Customer {
    pub name: Name,
    pub account: Arc<Account>,
    caller: Caller,
}

enum Caller {
    Owner(TokenHash),
    Operator(Operator),
}

/// The same, except that the operator may also name an account that is closed.
pub struct Viewer {
    pub name: Name,
    pub is_owner: bool,
}

/// Older ILP clients leave out the word `Bearer`.
pub fn bearer(headers: &HeaderMap) -> &str {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()).unwrap_or("");
    let scheme = value.split_once(' ').filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    scheme.map_or(value, |(_, token)| token.trim_start())
}

fn unauthorized() -> ApiError {
    ApiError::new(Cause::Unauthorized, "the bearer token is missing, or does not open this route")
}

impl Operator {
    pub fn admit(api: &Api, request: &Parts) -> Result<Self, ApiError> {
        let (token, only_reads) =
            (bearer(&request.headers), matches!(request.method, Method::GET | Method::HEAD));
        Ok(Self { name: Self::identify(api, token, only_reads)?, token: token.into(), only_reads })
    }

    /// The name of the request's token, if that is one of the operator's, whatever it may do.
    pub fn recognise(api: &Api, request: &Parts) -> Option<Option<Name>> {
        Self::identify(api, bearer(&request.headers), true).ok()
    }

    /// For a connection that lasts: it ends when its token is replaced.
    pub fn renew(&self, api: &Api) -> Result<(), ApiError> {
        Self::identify(api, &self.token, self.only_reads).map(drop)
    }

    /// Or a token that is about to be revoked could make itself another.
    pub fn check_is_admin(&self) -> Result<(), ApiError> {
        let forbidden =
            |_| Err(ApiError::new(Cause::Forbidden, "only the config's admin token manages tokens"));
        self.name.map_or(Ok(()), forbidden)
    }

    fn identify(api: &Api, token: &str, only_reads: bool) -> Result<Option<Name>, ApiError> {
        let config = &api.settings.borrow().config;
        let (name, is_reader) = if config.admin_token.matches(token) {
            (None, false)
        } else if config.read_token.as_ref().is_some_and(|read| read.matches(token)) {
            (None, true)
        } else {
            // Until the node is ready it has no named tokens, and a good one would look bad.
            api.node.ready()?;
            let offered = TokenHash::of(token);
            let found = api.tokens.borrow().iter().find(|(_, named)| named.hash == offered);
            found.map(|(name, named)| (Some(name), named.read_only)).ok_or_else(unauthorized)?
        };
        if is_reader && !only_reads {
            return Err(ApiError::new(
                Cause::Forbidden,
                "the read token changes nothing: use the admin token",
            ));
        }
        Ok(name)
    }
}

impl Customer {
    /// Takes the account's own token only. A stranger cannot tell whether the account exists.
    fn admit(api: &Api, name: Name, token: &str) -> Result<Self, ApiError> {
        let offered = TokenHash::of(token);
        let account = api.directory.unlock(name, &offered).filter(|_| !token.is_empty());
        account.map(|account| Self { name, account, caller: Caller::Owner(offered) }).ok_or_else(unauthorized)
    }

    /// For a connection that lasts: it ends when its token is replaced or its account is removed.
    pub fn renew(&mut self, api: &Api) -> Result<(), ApiError> {
        let still_opens = |account: &Arc<Account>| match &self.caller {
            Caller::Owner(token) => *token == account.token_sha256,
            Caller::Operator(operator) => operator.renew(api).is_ok(),
        };
        self.account = api.directory.get(self.name).filter(still_opens).ok_or_else(unauthorized)?;
        Ok(())
    }
}

impl FromRequestParts<Arc<Api>> for Operator {
    type Rejection = ApiError;
    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        Self::admit(api, request).inspect(|_| Holder::Operator.claim(request))
    }
}

impl FromRequestParts<Arc<Api>> for Customer {
    type Rejection = ApiError;
    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let (name, customer) = admit_to_account(api, request).await?;
        customer
            .ok_or_else(|| ApiError::new(Cause::NotFound, format!("there is no open account named {name}")))
    }
}

impl FromRequestParts<Arc<Api>> for Viewer {
    type Rejection = ApiError;
    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let (name, customer) = admit_to_account(api, request).await?;
        if customer.is_none() {
            // Only the engine knows a closed account from one that never was.
            ask!(api, Request::Account(name) => Account);
        }
        Ok(Self { name, is_owner: matches!(customer, Some(Customer { caller: Caller::Owner(_), .. })) })
    }
}

/// The name in the path, and its account if that is open.
async fn admit_to_account(api: &Arc<Api>, request: &mut Parts) -> Result<(Name, Option<Customer>), ApiError> {
    #[derive(Deserialize)]
    struct Named {
        account: Name,
    }
    let Path(Named { account: name }) = Path::from_request_parts(request, api).await?;
    // Until the node is ready the directory is empty, and a good token would look bad.
    api.node.ready()?;
    let customer = Customer::admit(api, name, bearer(&request.headers)).map(Some).or_else(|_| {
        let caller = Caller::Operator(Operator::admit(api, request)?);
        Ok::<_, ApiError>(api.directory.get(name).map(|account| Customer { name, account, caller }))
    })?;
    Holder::Account(name).claim(request);
    Ok((name, customer))
}
