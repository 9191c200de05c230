//! The resource server. An incoming payment is an invoice of a public account, and its URL cannot be guessed.
//!
//! Whoever was given the URL can read what a payer needs. Only the client that opened it reads its metadata, or completes it.

use std::time::Duration;

use axum::http::{StatusCode, header};
use axum::response::Response;
use data_encoding::BASE64URL_NOPAD;
use serde_json::{Value, json};
use tallow_engine::Address;
use tallow_engine::business::{Incoming, Invoice, InvoiceState, Opener, Request};
use tallow_money::{Name, SCALE, Total};
use tallow_wire::WallTime;

use super::tokens::{Action, Grant};
use super::{Call, Cause, Failure, answer, no_wallet};
use crate::api::ask;
use crate::api::extract::{Path, parse_json};
use crate::clock::wall_time;
use crate::config::random_bytes;
use crate::interledger::open_payments::{
    IncomingPayment, Money, NewIncomingPayment, PaymentMethod, timestamp,
};

const MAX_METADATA_BYTES: usize = 512;
const DEFAULT_LIFETIME: Duration = Duration::from_secs(30 * 86_400);
const MAX_LIFETIME_DAYS: u64 = 366;
/// Rafiki stores no more of a receiver's URL.
const MAX_URL_BYTES: usize = 255;

pub async fn create(call: Call) -> Result<Response, Failure> {
    let grant = call.grant()?;
    let new: NewIncomingPayment = parse_json(&call.body)?;
    let (account, terms) =
        call.public_account(call.origin.account_of(&new.wallet_address)).ok_or_else(no_wallet)?;
    require(grant.allows(account, Action::Create))?;

    let (at, address) = (wall_time(), Address { node: call.api.id, method: terms.method, account });
    let amount = new.incoming_amount.map(|money| amount_of(&money, terms.method.asset())).transpose()?;
    let expires_at =
        new.expires_at.map_or(at + DEFAULT_LIFETIME, |it| WallTime(it.as_millisecond().max(0) as u64));
    if expires_at <= at || expires_at.since(at).as_secs() > MAX_LIFETIME_DAYS * 86_400 {
        return Err(Failure::new(
            Cause::Invalid,
            format!("expiresAt must lie within the next {MAX_LIFETIME_DAYS} days"),
        ));
    }
    let metadata = new.metadata.map(|it| Value::from(it).to_string()).unwrap_or_default();
    if metadata.len() > MAX_METADATA_BYTES {
        return Err(Failure::new(Cause::Invalid, format!("the metadata is over {MAX_METADATA_BYTES} bytes")));
    }

    let opener = Opener { client: grant.client(), metadata };
    let mut invoice = Invoice::of_stranger(address, amount, (at, expires_at), opener);
    let mut name = call.api.invitations.seal(&mut invoice, random_bytes()).expect("it has an opener");
    if call.origin.incoming_payment(account, &name).len() > MAX_URL_BYTES {
        let source = call.api.open_payments.limits.number_of(call.source);
        name = call.ask(Incoming::Keep { invoice: invoice.clone().into(), source }).await?.id.to_string();
    }
    Ok(answer(StatusCode::CREATED, call.view(&grant, &invoice, &name)?))
}

pub async fn read(Path(id): Path<String>, call: Call) -> Result<Response, Failure> {
    let grant = call.parts.headers.contains_key(header::AUTHORIZATION).then(|| call.grant()).transpose()?;
    let (account, name) = call.split(&id)?;
    let reads_all = grant.as_ref().is_none_or(|grant| grant.allows(account, Action::ReadAll));
    require(reads_all || grant.as_ref().is_some_and(|grant| grant.allows(account, Action::Read)))?;
    let invoice = call.ask(Incoming::Read { account, name: name.into() }).await?;
    let Some(grant) = grant else {
        let received = money(invoice.received, &invoice)?;
        return Ok(answer(
            StatusCode::OK,
            json!({"receivedAmount": received, "authServer": call.origin.auth_server()}),
        ));
    };
    if !reads_all && !invoice.was_opened_by(grant.client()) {
        return Err(unknown());
    }
    Ok(answer(StatusCode::OK, call.view(&grant, &invoice, name)?))
}

pub async fn complete(Path(id): Path<String>, call: Call) -> Result<Response, Failure> {
    let (grant, (account, name)) = (call.grant()?, call.split(&id)?);
    require(grant.allows(account, Action::Complete))?;
    let invoice = call.ask(Incoming::Complete { account, name: name.into(), client: grant.client() }).await?;
    Ok(answer(StatusCode::OK, IncomingPayment { methods: None, ..call.view(&grant, &invoice, name)? }))
}

pub async fn list(_: Call) -> Failure {
    Failure::new(Cause::Forbidden, "incoming payments are listed only in the account's own history")
}

impl Call {
    async fn ask(&self, request: Incoming) -> Result<Box<Invoice>, Failure> {
        Ok(ask!(self.api, Request::Incoming(request).into() => Invoice))
    }

    /// The last segment of a URL: the account, and the invoice's name.
    fn split<'a>(&self, id: &'a str) -> Result<(Name, &'a str), Failure> {
        let (account, name) = id.split_once('.').filter(|_| id.len() <= MAX_URL_BYTES).ok_or_else(unknown)?;
        Ok((self.public_account(account.parse().ok()).ok_or_else(unknown)?.0, name))
    }

    /// Each reader gets a secret of its own, or a connector that knew the URL could fulfil a payer's packets.
    fn view(&self, grant: &Grant, invoice: &Invoice, name: &str) -> Result<IncomingPayment, Failure> {
        let method = (invoice.state == InvoiceState::Open).then(|| {
            let details = self.api.invitations.invite_to_invoice(&invoice.address, random_bytes(), name);
            PaymentMethod::Ilp {
                ilp_address: details.destination,
                shared_secret: BASE64URL_NOPAD.encode(&details.secret),
            }
        });
        let own = invoice.opened_by.as_ref().filter(|opener| opener.client == grant.client());
        Ok(IncomingPayment {
            id: self.origin.incoming_payment(invoice.address.account, name),
            wallet_address: self.origin.wallet_url(invoice.address.account),
            completed: invoice.is_complete(),
            incoming_amount: invoice.amount.map(|amount| money(amount, invoice)).transpose()?,
            received_amount: money(invoice.received, invoice)?,
            created_at: timestamp(invoice.at),
            expires_at: Some(timestamp(invoice.expires_at)),
            metadata: own.and_then(|opener| serde_json::from_str(&opener.metadata).ok()),
            methods: Some(method.into_iter().collect()),
        })
    }
}

fn amount_of(money: &Money, asset: Name) -> Result<Total, Failure> {
    let invalid = |cause| Failure::new(Cause::Invalid, cause);
    if money.asset_code != asset.as_str() || money.asset_scale != SCALE {
        return Err(invalid(format!("this wallet address counts in {asset}, at the scale {SCALE}")));
    }
    let amount = money.total().map_err(|error| invalid(error.to_string()))?;
    if amount == Total::ZERO { Err(invalid("the amount must be above zero".into())) } else { Ok(amount) }
}

fn money(amount: Total, invoice: &Invoice) -> Result<Money, Failure> {
    Money::of(amount, invoice.address.method.asset())
        .ok_or_else(|| Failure::new(Cause::Invalid, "the invoice is too large for Open Payments' 64 bits"))
}

fn require(is_granted: bool) -> Result<(), Failure> {
    is_granted.then_some(()).ok_or_else(|| Failure::new(Cause::Forbidden, "the grant does not allow this"))
}

fn unknown() -> Failure {
    Failure::new(Cause::NotFound, "there is no such incoming payment")
}
