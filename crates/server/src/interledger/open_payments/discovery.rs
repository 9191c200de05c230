//! Finds out what stands behind a URL: a wallet address, an incoming payment, an SPSP receiver, or a client's keys.

use anyhow::{Context, ensure};
use reqwest::Url;
use reqwest::header::ACCEPT;
use serde::Deserialize;
use serde_json::Value;
use tallow_engine::StreamDetails;
use tallow_money::Name;

use super::client::{Opened, Payer, Wish};
use super::signature::Jwk;
use super::{WalletAddress, bill};
use crate::interledger::pointer::{PointerError, Refused, Resolver, SpspResponse, read_answer};

const JSON: &str = "application/json";

pub struct Resolved {
    /// The pointer's own URL, and then each that it was redirected to.
    pub urls: Vec<Url>,
    pub details: StreamDetails,
    pub opened: Option<Opened>,
}

impl Payer<'_> {
    pub async fn resolve(
        &self,
        account: Name,
        pointer: &str,
        wish: &Wish<'_>,
    ) -> Result<Resolved, PointerError> {
        self.resolver.within_limits(account, pointer, |url| self.discover(url, wish)).await
    }

    /// SPSP is asked for second. Rafiki answers it too, and then books the money where its wallet is not told of it.
    async fn discover(&self, url: Url, wish: &Wish<'_>) -> anyhow::Result<Resolved> {
        let (urls, response) = self.resolver.get(url.clone(), JSON).await?;
        let found: Value = match read_answer(response).await {
            Ok(body) => serde_json::from_slice(&body).unwrap_or_default(),
            Err(error) if rules_out_open_payments(&error) => Value::Null,
            Err(error) => return Err(error),
        };
        let (from, spsp) = (urls.last().unwrap_or(&url).clone(), SpspResponse::deserialize(&found).ok());

        // A server that gives both at once is a Tallow node, and SPSP takes two requests fewer.
        let needs_more = wish.amount.is_some() || !wish.memo.is_empty();
        let mut named = None;
        if let Ok(wallet) = WalletAddress::deserialize(&found) {
            named = Some(bill(&wallet.asset_code, wallet.asset_scale, None)?);
            if (spsp.is_none() || needs_more)
                && let Some((details, opened)) = self.open(&from, wallet, wish).await?
            {
                return Ok(Resolved { urls, details, opened });
            }
        } else if let (Some(auth_server), true) =
            (found["authServer"].as_str(), found.get("assetCode").is_none())
        {
            ensure!(wish.memo.is_empty(), "an incoming payment takes no memo");
            let details = self.read(&from, auth_server).await?;
            return Ok(Resolved { urls, details, opened: None });
        }
        let (urls, details) = match spsp {
            Some(spsp) => (urls, spsp.try_into()?),
            None => self.resolver.ask_spsp(url).await?,
        };
        ensure!(wish.memo.is_empty(), "only a wallet address that gives this node a grant takes a memo");
        Ok(Resolved { urls, details: StreamDetails { bill: named, ..details }, opened: None })
    }
}

/// Whether the server has said that it has no JSON there, or has sent a whole web page. Any other trouble may pass.
fn rules_out_open_payments(error: &anyhow::Error) -> bool {
    match Refused::status_of(error) {
        Some(status) => matches!(status.as_u16(), 400 | 404..=406 | 415),
        None => !error.is::<reqwest::Error>(),
    }
}

impl Resolver {
    /// A stranger chooses the URL, so no redirect is followed, and the path always ends in the same name.
    pub async fn keys_of(&self, wallet_url: &str) -> anyhow::Result<Vec<Jwk>> {
        #[derive(Deserialize)]
        struct KeySet {
            keys: Vec<Jwk>,
        }
        let url =
            self.check(Url::parse(&format!("{}/jwks.json", wallet_url.trim_end_matches('/')))?, None)?;
        ensure!(url.query().is_none() && url.fragment().is_none(), "it has a query or a fragment");
        let response = self.client()?.get(url).header(ACCEPT, JSON).send().await?.error_for_status()?;
        let set: KeySet =
            serde_json::from_slice(&read_answer(response).await?).context("it is no key set")?;
        Ok(set.keys)
    }
}
