//! Who may use a route. Each handler takes one of these guards as its first argument.
//!
//! The admin token opens everything. The read token opens every `GET`. An account's token opens that
//! account's routes and nothing else. A named token opens every `GET` too, and the engine judges its changes by its
//! roles. Only the admin token, an account's own and one with the role `personal` are [shown](Api::sight) personal details.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method as Verb, header};
use serde::Deserialize;
use tallow_engine::business::{Role, Sight};
use tallow_engine::{Account, Proviso, Request, own_account};
use tallow_money::{Method, Name};
use tallow_oversight::{self as oversight, Roles};
use tallow_wire::TokenHash;

use super::asker::Asker;
use super::extract::Path;
use super::own_config::MEND_TOKENS;
use super::places::Holder;
use super::shares::Turn;
use super::{Api, ApiError, Cause, ask};

/// The node's operator.
pub struct Operator {
    caller: oversight::Caller,
    roles: Roles,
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
    caller: Caller,
}

/// Who asks for a page: of one account, or of the whole node.
pub enum Pager {
    Account(Viewer),
    Node(Operator),
}

impl Pager {
    pub fn viewer(&self) -> Option<&Viewer> {
        if let Self::Account(viewer) = self { Some(viewer) } else { None }
    }

    /// Its token may be revoked while it waits.
    pub async fn turn(&self, api: &Api) -> Result<Turn, ApiError> {
        let turn = api.shares.turn(self.viewer()).await?;
        match self {
            Self::Account(viewer) => viewer.caller.renew(api, viewer.name).map(|_| turn),
            Self::Node(operator) => operator.renew(api).map(|()| turn),
        }
    }
}

/// The same, for a request that has a key: its repeat is answered even if the account has been closed since.
pub struct Sender {
    pub name: Name,
    pub home: Method,
    caller: Caller,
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

const CANNOT_CHECK: &str = "this instance has not read the journal lately, so it can check no token: \
     see /ready, or run `tallow status` on its machine";

fn refuse(api: &Api, token: &str) -> ApiError {
    let config = &api.settings.borrow().config;
    if config.read_token.iter().chain([&config.admin_token]).any(|it| it.matches(token)) {
        return ApiError::new(
            Cause::Unauthorized,
            format!("the config's token is not in force: {MEND_TOKENS}"),
        );
    }
    unauthorized()
}

impl Api {
    /// By the roles that the token has now, which may be fewer than when its connection began.
    pub(super) fn sight(&self, asker: Asker) -> Sight {
        let may_read = match asker {
            Asker::Trusted | Asker::Owner(..) | Asker::Operator(oversight::Caller::Admin(_)) => true,
            Asker::Unknown | Asker::Operator(oversight::Caller::Reader) => false,
            Asker::Operator(oversight::Caller::Named(name, hash)) => {
                let token = self.tokens.borrow().named.get(name);
                token.is_some_and(|it| it.hash == hash && it.roles.has(oversight::Role::Personal))
            }
        };
        if may_read { Sight::Full } else { Sight::Impersonal }
    }
}

impl Operator {
    pub fn admit(api: &Api, request: &Parts) -> Result<Self, ApiError> {
        let (token, only_reads) =
            (bearer(&request.headers), matches!(request.method, Verb::GET | Verb::HEAD));
        let (caller, roles) = Self::identify(api, token, only_reads)?;
        Asker::Operator(caller).note();
        Ok(Self { caller, roles, token: token.into(), only_reads })
    }

    pub fn name(&self) -> String {
        match self.caller {
            oversight::Caller::Reader => "(reader)".into(),
            oversight::Caller::Admin(_) => "(admin)".into(),
            oversight::Caller::Named(name, _) => name.to_string(),
        }
    }

    /// The name of the request's token, if that is one of the operator's, whatever it may do.
    pub fn recognise(api: &Api, request: &Parts) -> Option<Option<Name>> {
        Self::identify(api, bearer(&request.headers), true).ok().map(|(caller, _)| caller.name())
    }

    /// For a connection that lasts: it ends when its token is replaced.
    pub fn renew(&self, api: &Api) -> Result<(), ApiError> {
        Self::identify(api, &self.token, self.only_reads).map(drop)
    }

    /// For the few changes that the process makes by itself. The engine judges all others.
    pub fn check_role(&self, role: oversight::Role) -> Result<(), ApiError> {
        let forbidden =
            || ApiError::new(Cause::Forbidden, format!("that needs a token with the role {role}"));
        self.roles.has(role).then_some(()).ok_or_else(forbidden)
    }

    pub fn check_may_change(&self, api: &Api) -> Result<(), ApiError> {
        Self::identify(api, &self.token, false).map(drop)
    }

    fn identify(api: &Api, token: &str, only_reads: bool) -> Result<(oversight::Caller, Roles), ApiError> {
        let tokens = api.tokens.borrow();
        let known = tokens.api.filter(|_| api.signs.knows_log.load(Relaxed));
        let known = known.ok_or_else(|| ApiError::new(Cause::Unavailable, CANNOT_CHECK))?;
        let role = known.role_of(token);
        // Until the node is ready it has no named tokens, and a good one would look bad.
        if role.is_none() || !only_reads {
            api.node.ready()?;
        }
        let (caller, roles) = match (role, known.of(Role::Admin)) {
            (Some(Role::Admin), Some(hash)) => (oversight::Caller::Admin(hash), Roles::ADMIN),
            (Some(_), _) => (oversight::Caller::Reader, Roles::NONE),
            (None, _) => tokens
                .named
                .identify(token)
                .filter(|_| !tokens.was_api_token(token))
                .ok_or_else(|| refuse(api, token))?,
        };
        if roles.only_read() && !only_reads {
            let which = caller.name().map_or("the read token".into(), |name| format!("the token {name}"));
            return Err(ApiError::new(
                Cause::Forbidden,
                format!("{which} changes nothing: use one whose role allows this"),
            ));
        }
        Ok((caller, roles))
    }
}

impl Customer {
    pub fn is_owner(&self) -> bool {
        matches!(self.caller, Caller::Owner(_))
    }

    /// Its answer can tell a name, so it is not for a token that only reads.
    pub fn check_may_ask_about_payee(&self) -> Result<(), ApiError> {
        match &self.caller {
            Caller::Operator(it) if !it.roles.has(oversight::Role::Personal) => {
                it.check_role(oversight::Role::Payments)
            }
            _ => Ok(()),
        }
    }

    /// A packet cannot wait for a second person.
    pub fn check_may_use_ilp(&self, api: &Api) -> Result<(), ApiError> {
        if self.is_owner() || !api.tokens.borrow().has_policy {
            return Ok(());
        }
        Err(ApiError::new(Cause::Forbidden, "under a policy, ILP packets take the account's own token"))
    }

    /// For a connection that lasts: it ends when its token is replaced or its account is removed.
    pub fn renew(&mut self, api: &Api) -> Result<(), ApiError> {
        self.account = self.caller.renew(api, self.name)?.ok_or_else(unauthorized)?;
        Ok(())
    }
}

impl Sender {
    async fn admit(api: &Arc<Api>, request: &mut Parts) -> Result<Self, ApiError> {
        let (name, caller, account) = admit_to_account(api, request).await?;
        let home = match account {
            Some(account) => account.method,
            // Only the engine knows a closed account from one that never was.
            None => ask!(api, Request::Account(name) => Account).address.method,
        };
        Ok(Self { name, home, caller })
    }

    pub fn is_owner(&self) -> bool {
        matches!(self.caller, Caller::Owner(_))
    }

    pub fn renew(&mut self, api: &Api) -> Result<(), ApiError> {
        self.home = self.caller.renew(api, self.name)?.map_or(self.home, |account| account.method);
        Ok(())
    }

    /// A request in the method that the caller named, or else in the home method of its key's first use.
    pub fn request(&self, named: Option<Method>, make: impl FnOnce(Method) -> Request) -> Request {
        match named {
            Some(method) => make(method),
            None => make(self.home).defaulted(),
        }
    }

    /// A batch's lines outlive its handler, so each says by itself who asks.
    pub fn own(&self, request: Request) -> Request {
        match &self.caller {
            Caller::Operator(it) => Request::By(it.caller, request.into()),
            Caller::Owner(token) => request.provided(Proviso::Token(self.name, *token)),
        }
    }
}

impl Caller {
    /// The account, if it is open.
    fn renew(&self, api: &Api, name: Name) -> Result<Option<Arc<Account>>, ApiError> {
        let account = api.directory.get(name);
        match self {
            Self::Owner(token) if account.as_ref().is_some_and(|it| it.token_sha256 == *token) => Ok(account),
            Self::Owner(_) => Err(unauthorized()),
            Self::Operator(operator) => operator.renew(api).map(|()| account),
        }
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
        let (name, caller, account) = admit_to_account(api, request).await?;
        if let Caller::Operator(operator @ Operator { only_reads: false, .. }) = &caller {
            operator.check_role(oversight::Role::Payments)?;
        }
        let missing = || ApiError::new(Cause::NotFound, format!("there is no open account named {name}"));
        Ok(Self { name, account: account.ok_or_else(missing)?, caller })
    }
}

impl FromRequestParts<Arc<Api>> for Sender {
    type Rejection = ApiError;
    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        // Its money is on its way back to someone, and only the node itself sends it.
        let own =
            || ApiError::new(Cause::NotFound, format!("there is no open account named {}", own_account()));
        Some(Self::admit(api, request).await?).filter(|it| it.name != own_account()).ok_or_else(own)
    }
}

impl FromRequestParts<Arc<Api>> for Viewer {
    type Rejection = ApiError;
    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let Sender { name, caller, .. } = Sender::admit(api, request).await?;
        Ok(Self { name, is_owner: matches!(caller, Caller::Owner(_)), caller })
    }
}

/// The name in the path, who asks, and the account if that is open. A stranger cannot tell whether it exists.
async fn admit_to_account(
    api: &Arc<Api>,
    request: &mut Parts,
) -> Result<(Name, Caller, Option<Arc<Account>>), ApiError> {
    #[derive(Deserialize)]
    struct Named {
        account: Name,
    }
    let Path(Named { account: name }) = Path::from_request_parts(request, api).await?;
    // Until the node is ready the directory is empty, and a good token would look bad.
    api.node.ready()?;
    let token = bearer(&request.headers);
    let offered = TokenHash::of(token);
    let is_good = |_: &_| !token.is_empty() && !api.tokens.borrow().was_api_token(token);
    let (caller, account) = match api.directory.unlock(name, &offered).filter(is_good) {
        Some(account) => {
            Asker::Owner(name, offered).note();
            (Caller::Owner(offered), Some(account))
        }
        None => (Caller::Operator(Operator::admit(api, request)?), api.directory.get(name)),
    };
    Holder::Account(name).claim(request);
    Ok((name, caller, account))
}
