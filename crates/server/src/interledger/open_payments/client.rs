//! Turns a wallet address or an incoming payment into an ILP address and a STREAM secret.
//!
//! Nothing here moves money, so a crash leaves at most an unpaid incoming payment, which expires.

use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use aws_lc_rs::signature::Ed25519KeyPair;
use reqwest::header::{ACCEPT, AUTHORIZATION};
use reqwest::{Method, Request, StatusCode, Url};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tallow_engine::{Bill, StreamDetails};
use tallow_money::{Name, Total};
use tokio::time::{Instant, sleep};

use super::signature::{Jwk, sign};
use super::{
    INCOMING_PAYMENT, IncomingPayment, Money, NewIncomingPayment, PaymentMethod, WalletAddress, bill,
    timestamp,
};
use crate::clock::wall_time;
use crate::config::random_bytes;
use crate::interledger::pointer::{PointerError, Refused, Resolver, read_answer, stream_details};

/// Between requests to complete an incoming payment. Each pause is one to two times this.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);

/// What an incoming payment should say, if one has to be opened.
pub struct Wish<'a> {
    pub amount: Option<Total>,
    pub memo: &'a str,
    pub lifetime: Duration,
}

/// An incoming payment that this node opened. It completes by itself only if it has an amount, and all of that arrives.
#[derive(Serialize, Deserialize)]
pub struct Opened {
    url: String,
    #[serde(skip)]
    token: Option<Token>,
    /// The wallet address, and the server that gives another token.
    from: String,
    auth_server: String,
}

#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
struct ClosedBill {
    cause: &'static str,
    /// `None` if it has had no money.
    paid: Option<Bill>,
}

impl PointerError {
    /// What is known of a URL that cannot be paid now, unless it cannot have been paid before either, or the caller is to
    /// try again.
    pub fn if_paid_before(&self) -> Option<StreamDetails> {
        let Self::Failed(error) = self else { return None };
        match error.downcast_ref() {
            Some(ClosedBill { paid, .. }) => paid.map(|bill| StreamDetails::unpayable(Some(bill))),
            None => Some(StreamDetails::unpayable(None)),
        }
    }
}

#[derive(Deserialize)]
struct Token {
    value: String,
    expires_in: Option<u64>,
    #[serde(skip, default = "Instant::now")]
    granted: Instant,
}

impl Token {
    /// The other half of its life is for a request that is slow.
    fn is_stale(&self) -> bool {
        self.expires_in.is_some_and(|life| self.granted.elapsed() >= Duration::from_secs(life) / 2)
    }
}

/// One account's requests, which are signed with a key of its own.
pub struct Payer<'a> {
    pub resolver: &'a Resolver,
    pub key: Ed25519KeyPair,
    /// Where this node serves that key, if it knows its public URL.
    pub url: Option<String>,
}

impl Payer<'_> {
    /// `None` if the wallet gives this node no grant.
    pub async fn open(
        &self,
        from: &Url,
        wallet: WalletAddress,
        wish: &Wish<'_>,
    ) -> anyhow::Result<Option<(StreamDetails, Option<Opened>)>> {
        let WalletAddress { id, asset_code, asset_scale, auth_server, resource_server } = wallet;
        let too_fine =
            || format!("it cannot take this amount: it counts {asset_code:.16?} to {asset_scale} decimals");
        let amount =
            wish.amount.map(|it| Money::at_scale(it, &asset_code, asset_scale).with_context(too_fine));
        let description = || [("description".into(), wish.memo.into())].into_iter().collect();
        let new = NewIncomingPayment {
            wallet_address: id,
            incoming_amount: amount.transpose()?,
            expires_at: Some(timestamp(wall_time() + wish.lifetime)),
            metadata: (!wish.memo.is_empty()).then(description),
        };
        let Some(token) = self.grant(from, &auth_server, &["create", "complete"]).await? else {
            return Ok(None);
        };
        let url = self.url(from, &format!("{}/incoming-payments", resource_server.trim_end_matches('/')))?;
        let opened: IncomingPayment =
            self.call(Method::POST, url, Some(&token.value), Some(json!(new))).await?;
        let (url, token) = (self.url(from, &format!("{}/complete", opened.id))?.into(), Some(token));
        let counted = &opened.received_amount.asset_code;
        ensure!(
            *counted == asset_code,
            "it counts in {asset_code:.16?}, and its incoming payment in {counted:.16?}"
        );
        Ok(Some((
            details_of(opened, None)?,
            Some(Opened { url, token, from: from.to_string(), auth_server }),
        )))
    }

    pub async fn read(&self, url: &Url, auth_server: &str) -> anyhow::Result<StreamDetails> {
        let token = self.grant(url, auth_server, &["read-all"]).await?.context(
            "it gives this node no grant. An older server needs the node's api.public_url to be set",
        )?;
        let found: IncomingPayment = self.call(Method::GET, url.clone(), Some(&token.value), None).await?;
        let due = found.due()?;
        let is_complete = found.completed || due == Some(Total::ZERO);
        let cause = if is_complete {
            "the incoming payment is already complete"
        } else if found.expires_at.is_some_and(|at| at <= timestamp(wall_time())) {
            "the incoming payment has expired"
        } else if found.methods.as_ref().is_some_and(Vec::is_empty) {
            // Open Payments has no state for this.
            "the incoming payment takes no more money: its owner may have voided it"
        } else {
            return details_of(found, due);
        };
        let (Money { asset_code, asset_scale, .. }, received) =
            (&found.received_amount, found.received_amount.total()?);
        let bill = bill(asset_code, *asset_scale, is_complete.then_some(received))?;
        Err(ClosedBill { cause, paid: (received > Total::ZERO).then_some(bill) }.into())
    }

    /// Asks until the server has agreed or has refused for good. The caller sets the time limit.
    pub async fn complete(&self, account: Name, mut opened: Opened) -> Result<(), PointerError> {
        let (mut pause, url) = (FIRST_PAUSE, opened.url.clone());
        loop {
            match self
                .resolver
                .within_limits(account, url.as_str(), |url| self.complete_once(url, &mut opened))
                .await
            {
                Ok(_) => return Ok(()),
                Err(PointerError::Failed(error)) if is_final(&error) => {
                    return Err(PointerError::Failed(error));
                }
                // At random, since those that were refused together would be again.
                Err(_) => sleep(pause + pause * u32::from(random_bytes::<1>()[0]) / 256).await,
            }
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }

    /// A payment can outlast its token. The same key gets another for the same incoming payments.
    async fn complete_once(&self, url: Url, opened: &mut Opened) -> anyhow::Result<IgnoredAny> {
        if opened.token.as_ref().is_none_or(Token::is_stale) {
            let fresh =
                self.grant(&opened.from.parse()?, &opened.auth_server, &["create", "complete"]).await?;
            opened.token = fresh.or(opened.token.take());
        }
        self.call(Method::POST, url, opened.token.as_ref().map(|token| &*token.value), None).await
    }

    /// The node names itself by its key, so the server need not reach it. Older servers take only a URL.
    async fn grant(&self, from: &Url, auth_server: &str, actions: &[&str]) -> anyhow::Result<Option<Token>> {
        #[derive(Deserialize)]
        struct Grant {
            access_token: Option<Token>,
        }
        let access = json!([{"type": INCOMING_PAYMENT, "actions": actions}]);
        let mut takes_only_urls = false;
        for client in
            [json!({"jwk": Jwk::of(&self.key)})].into_iter().chain(self.url.as_deref().map(Value::from))
        {
            let body = json!({"access_token": {"access": access}, "client": client});
            match self.call(Method::POST, self.url(from, auth_server)?, None, Some(body)).await {
                Ok(Grant { access_token }) => return Ok(access_token),
                Err(error) => match Refused::status_of(&error) {
                    Some(StatusCode::BAD_REQUEST) => takes_only_urls = true,
                    // Such a server also says so if it has failed to fetch the key just then. One that has refused the
                    // key itself had nothing to fetch.
                    Some(StatusCode::UNAUTHORIZED) if takes_only_urls => {
                        return Err(error.context("it has not accepted the key at the node's api.public_url"));
                    }
                    Some(StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) => {}
                    _ => return Err(error),
                },
            }
        }
        Ok(None)
    }

    /// The receiver's server chooses these, so each is held to the rules for pointers.
    fn url(&self, from: &Url, text: &str) -> anyhow::Result<Url> {
        let url = Url::parse(text).context("it names a server by what is not a URL")?;
        self.resolver.check(url, Some(from)).context("a server that it names is refused")
    }

    async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        url: Url,
        token: Option<&str>,
        body: Option<Value>,
    ) -> anyhow::Result<T> {
        let mut request = Request::new(method, url);
        request.headers_mut().insert(ACCEPT, "application/json".parse()?);
        if let Some(token) = token {
            request.headers_mut().insert(AUTHORIZATION, format!("GNAP {token}").parse()?);
        }
        *request.body_mut() = body.map(|body| body.to_string().into());
        sign(&mut request, &self.key, wall_time())?;
        let response = self.resolver.client()?.execute(request).await?;
        serde_json::from_slice(&read_answer(response).await?)
            .map_err(|_| anyhow!("the answer is not Open Payments"))
    }
}

fn is_final(error: &anyhow::Error) -> bool {
    Refused::status_of(error).is_some_and(|it| it.is_client_error() && it != StatusCode::REQUEST_TIMEOUT)
}

fn details_of(payment: IncomingPayment, due: Option<Total>) -> anyhow::Result<StreamDetails> {
    let Money { asset_code, asset_scale, .. } = &payment.received_amount;
    let bill = Some(bill(asset_code, *asset_scale, due)?);
    let found = payment.methods.into_iter().flatten().find_map(|method| match method {
        PaymentMethod::Ilp { ilp_address, shared_secret } => {
            Some(stream_details(ilp_address, &shared_secret))
        }
        PaymentMethod::Other => None,
    });
    Ok(StreamDetails { bill, ..found.context("the incoming payment cannot be paid over Interledger")?? })
}
