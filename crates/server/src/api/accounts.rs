//! Customers' accounts, and the ways in which money enters and leaves them other than by payment.

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tallow_engine::business::{self, Keep};
use tallow_engine::{
    Account, AccountView, Address, Change, CreditView, HIDDEN, Interledger, LostReceipt, PayoutView, Proviso,
    Refusal, Request,
};
use tallow_money::{Amount, Method, Name, Total};
use tallow_wire::{PublicKey, TokenHash};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::auth::{Operator, Sender, Viewer};
use super::extract::{Json, KeyHeader, Path, Query};
use super::{Api, ApiError, Routes, Shared, ask};
use crate::config::Token;
use crate::handle::FromParty;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(accounts))
        .routes(routes!(account, set_account, remove_account))
        .routes(routes!(replace_token))
        .routes(routes!(credit))
        .routes(routes!(payout))
        .routes(routes!(withdraw))
}

/// A field that is left out takes its default, except for the token.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountTerms {
    /// The home method.
    pub method: Method,
    /// Without one, an account keeps its token and a new account gets a random one.
    #[schema(value_type = Option<String>, min_length = 16)]
    pub token: Option<Token>,
    /// Instead of `token`: the hash that `tallow token new` gave the account's owner, so that no staff see the token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token_hash: Option<TokenHash>,
    /// How far below zero the account's own ILP packets may take the balance. Defaults to 0.
    pub overdraft: Option<Total>,
    /// The most that the balance in the home method may reach, however the money comes. Defaults to none.
    pub ceiling: Option<Total>,
    /// The largest of the account's own ILP packets.
    pub largest_packet: Option<Amount>,
    /// How many of the account's own ILP packets may be in flight, each way.
    pub count: Option<u32>,
    /// How far beyond the balance a payment may go to try again beside an overdue flight. Defaults to 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_allowance: Option<Total>,
    #[serde(default)]
    pub interledger: Interledger,
    /// Needed if a closed account has this name. Its owner gets back its balances and history.
    #[serde(default)]
    pub reopen: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenedAccount {
    pub address: Address,
    /// Shown only by the request that set it. The node keeps a hash.
    #[schema(value_type = Option<String>)]
    pub token: Option<Token>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AccountPage {
    pub accounts: Vec<AccountView>,
    /// The `after` of the next page. An empty page is the last.
    pub next: Option<Name>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct NewToken {
    /// In place of a random token: the hash that `tallow token new` gave the account's owner.
    #[param(value_type = Option<String>)]
    hash: Option<TokenHash>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct After {
    after: Option<Name>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewCredit {
    /// The idempotency key, unless it is in the header.
    #[serde(default)]
    pub key: String,
    /// Defaults to the account's home method.
    pub method: Option<Method>,
    pub amount: Total,
    /// Only for a credit, until a day after a restore: the receipt that it replaces. `amount` is then that receipt's
    /// total, and the credit is for what the books lack of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost: Option<LostReceipt>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewPayout {
    /// The idempotency key, unless it is in the header.
    #[serde(default)]
    pub key: String,
    /// Defaults to the account's home method.
    pub method: Option<Method>,
    pub amount: Total,
    /// An account at the method's hub.
    pub to: PublicKey,
    /// If `to` is another node: the account there to credit. Without it, the money is that node's own.
    pub memo: Option<Name>,
}

impl AccountTerms {
    pub fn new(method: Method) -> Self {
        Self {
            method,
            token: None,
            token_hash: None,
            overdraft: None,
            ceiling: None,
            largest_packet: None,
            count: None,
            retry_allowance: None,
            interledger: Interledger::default(),
            reopen: false,
        }
    }

    /// With the token that the account gets, unless it keeps its own.
    fn into_request(self, account: Name) -> (Request, Token) {
        let connector_token = self.interledger.token.as_deref() == Some(HIDDEN);
        let keep = Keep {
            token: self.token.is_none() && self.token_hash.is_none(),
            connector_token,
            past: self.reopen,
        };
        let token = self.token.unwrap_or_else(Token::random);
        let usual = Account::new(self.method, token.as_str());
        let terms = Account {
            token_sha256: self.token_hash.unwrap_or(usual.token_sha256),
            overdraft: self.overdraft.unwrap_or(usual.overdraft),
            ceiling: self.ceiling,
            largest_packet: self.largest_packet.unwrap_or(usual.largest_packet),
            count: self.count.unwrap_or(usual.count),
            retry_allowance: self.retry_allowance.unwrap_or(usual.retry_allowance),
            interledger: self.interledger.into(),
            ..usual
        };
        (business::Request::SetAccount { account, terms, keep }.into(), token)
    }
}

/// A page of accounts, by name
#[utoipa::path(get, path = "/v1/accounts", params(After), responses((status = OK, body = AccountPage)))]
async fn accounts(
    _: Operator,
    State(api): Shared,
    Query(After { after }): Query<After>,
) -> Result<Json<AccountPage>, ApiError> {
    let accounts = ask!(api, Request::Accounts { after } => Accounts);
    Ok(Json(AccountPage { next: accounts.last().map(|last| last.name), accounts }))
}

/// An account's address and balances
#[utoipa::path(get, path = "/v1/accounts/{account}", responses((status = OK, body = AccountView)))]
async fn account(viewer: Viewer, State(api): Shared) -> Result<Json<AccountView>, ApiError> {
    Ok(Json(*ask!(api, Request::Account(viewer.name) => Account)))
}

/// Open an account, or change its terms or token
#[utoipa::path(
    put,
    path = "/v1/accounts/{account}",
    request_body = AccountTerms,
    responses((status = OK, body = OpenedAccount)),
)]
async fn set_account(
    _: Operator,
    State(api): Shared,
    Path(name): Path<Name>,
    Json(terms): Json<AccountTerms>,
) -> Result<Json<OpenedAccount>, ApiError> {
    if terms.token.is_some() && terms.token_hash.is_some() {
        return Err(ApiError::invalid("give one of token and token_hash"));
    }
    let is_used = terms.token.is_some() || (terms.token_hash.is_none() && api.directory.get(name).is_none());
    let is_drawn = is_used && terms.token.is_none();
    let (request, token) = terms.into_request(name);
    let request = if is_drawn { request.provided(Proviso::DrawnToken) } else { request };
    set_terms(&api, name, request, token, is_used).await
}

/// Replace an account's token by a random one, and change nothing else
#[utoipa::path(post, path = "/v1/accounts/{account}/token", params(NewToken), responses((status = OK, body = OpenedAccount)))]
async fn replace_token(
    _: Operator,
    State(api): Shared,
    Path(account): Path<Name>,
    Query(NewToken { hash }): Query<NewToken>,
) -> Result<Json<OpenedAccount>, ApiError> {
    let token = Token::random();
    let replace = |token| Request::from(business::Request::ReplaceToken { account, token });
    let drawn = || replace(TokenHash::of(token.as_str())).provided(Proviso::DrawnToken);
    set_terms(&api, account, hash.map_or_else(drawn, replace), token, hash.is_none()).await
}

/// If the request has to wait, its caller is shown the `token` that it `would_set`.
async fn set_terms(
    api: &Api,
    account: Name,
    request: Request,
    token: Token,
    would_set: bool,
) -> Result<Json<OpenedAccount>, ApiError> {
    let with_token = |refusal: Refusal| {
        let is_promised = would_set && matches!(refusal, Refusal::Waits(_));
        let mut refusal = api.explain(refusal);
        if let Some(approval) = refusal.error.approval.as_mut().filter(|_| is_promised) {
            approval.token = Some(token.as_str().into());
            refusal.error.message += &format!(", and then the account's token is {}", token.as_str());
        }
        refusal.showing(would_set.then_some(&token))
    };
    let asking = async { api.answer(request.party(), request).await?.map_err(with_token) };
    let terms = ask!(asking => Terms);
    let token = (terms.token_sha256 == TokenHash::of(token.as_str())).then_some(token);
    Ok(Json(OpenedAccount { address: Address { node: api.id, method: terms.method, account }, token }))
}

/// Close an account. Nothing more leaves it, and it stays listed while it holds money
#[utoipa::path(delete, path = "/v1/accounts/{account}", responses((status = NO_CONTENT)))]
async fn remove_account(
    _: Operator,
    State(api): Shared,
    Path(name): Path<Name>,
) -> Result<StatusCode, ApiError> {
    api.order(Request::Change(Change::Account(name, None))).await
}

/// Add to a balance, once for each key
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/credits",
    params(("Idempotency-Key" = Option<String>, Header)),
    request_body = NewCredit,
    responses((status = OK, body = CreditView)),
)]
async fn credit(
    _: Operator,
    sender: Sender,
    State(api): Shared,
    key: KeyHeader,
    Json(new): Json<NewCredit>,
) -> Result<Json<CreditView>, ApiError> {
    let (account, key, amount) = (sender.name, key.or_field(new.key)?, new.amount);
    let request = sender.request(new.method, |method| match new.lost {
        Some(lost) => Request::CreditLost { account, key, method, amount, lost: lost.into() },
        None => Request::Credit { account, key, method, amount },
    });
    Ok(Json(ask!(api.ask_with_hub(request) => Credit)))
}

/// Move a balance to a hub account, once for each key
///
/// The answer comes once the payout is durable. The same request again gives its state then.
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/payouts",
    params(("Idempotency-Key" = Option<String>, Header)),
    request_body = NewPayout,
    responses((status = OK, body = PayoutView)),
)]
async fn payout(
    sender: Sender,
    State(api): Shared,
    key: KeyHeader,
    Json(new): Json<NewPayout>,
) -> Result<Json<PayoutView>, ApiError> {
    let NewPayout { amount, to, memo, .. } = new;
    let (account, key, to) = (sender.name, key.or_field(new.key)?, Some(to));
    let request =
        sender.request(new.method, |method| Request::Payout { account, key, method, amount, to, memo });
    Ok(Json(*ask!(api, request => Payout)))
}

/// Take a balance out of the hub altogether, once for each key
///
/// It is a payout with no payee, and shares the payouts' keys. The hub's operator hands the money over outside.
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/withdrawals",
    params(("Idempotency-Key" = Option<String>, Header)),
    request_body = NewCredit,
    responses((status = OK, body = PayoutView)),
)]
async fn withdraw(
    _: Operator,
    sender: Sender,
    State(api): Shared,
    key: KeyHeader,
    Json(new): Json<NewCredit>,
) -> Result<Json<PayoutView>, ApiError> {
    if new.lost.is_some() {
        return Err(ApiError::invalid("lost is only for a credit"));
    }
    let (account, key, amount) = (sender.name, key.or_field(new.key)?, new.amount);
    let request = sender.request(new.method, |method| Request::Payout {
        account,
        key,
        method,
        amount,
        to: None,
        memo: None,
    });
    Ok(Json(*ask!(api, request => Payout)))
}
