//! The options that narrow a history.

use clap::Args;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;
use serde::de::value::{Error, StrDeserializer};
use tallow_engine::statement::{Kind, State};
use tallow_engine::{Activity, Payment};
use tallow_server::api::Search;

use super::period::Period;
use super::remote::{Node, explain};
use crate::output::word;

#[derive(Args)]
pub struct Filter {
    #[command(flatten)]
    pub period: Period,
    /// Such as sent, received, deposit, payout or invoice
    #[arg(long, value_parser = kind)]
    kind: Option<Kind>,
    /// Such as pending, complete, partial or failed
    #[arg(long, value_parser = variant::<State>)]
    state: Option<State>,
    /// Part of a key, id, memo or reference
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// Part of the receiver's address, or of the payer's address or name
    #[arg(long, value_name = "TEXT")]
    counterparty: Option<String>,
}

fn variant<T: DeserializeOwned>(text: &str) -> Result<T, Error> {
    T::deserialize(StrDeserializer::new(text))
}

/// The command line calls a credit a deposit.
fn kind(text: &str) -> Result<Kind, Error> {
    if text == "deposit" { Ok(Kind::Credit) } else { variant(text) }
}

impl Filter {
    /// Whether it names more than a period.
    pub fn searches(&self) -> bool {
        !self.search().is_empty()
    }

    /// Each parameter follows a `&`.
    pub fn query(&self) -> String {
        let values =
            [self.kind.map(word), self.state.map(word), self.reference.clone(), self.counterparty.clone()];
        let named = ["kind", "state", "reference", "counterparty"].into_iter().zip(values);
        let pair = |(name, value): (_, Option<String>)| {
            Some(format!("&{name}={}", utf8_percent_encode(&value?, NON_ALPHANUMERIC)))
        };
        self.period.query() + &named.filter_map(pair).collect::<String>()
    }

    /// The oldest pending payments that fit. No history lists them yet.
    pub async fn pending(&self, node: &Node, limit: usize) -> anyhow::Result<Vec<Payment>> {
        let ([since, until], search) = (self.period.bounds(), self.search());
        let wanted = if self.query().is_empty() { limit } else { usize::MAX };
        let mut pending = node.client.pending(node.account, wanted).await.map_err(explain)?;
        pending.retain(|payment| {
            since.is_none_or(|since| since <= payment.at)
                && until.is_none_or(|until| payment.at < until)
                && search.matches(&Activity::Sent(payment.clone().into()))
        });
        pending.truncate(limit);
        Ok(pending)
    }

    fn search(&self) -> Search {
        let [reference, counterparty] =
            [&self.reference, &self.counterparty].map(|text| text.as_deref().map(tallow_engine::fold));
        Search { kind: self.kind, state: self.state, reference, counterparty, ..Search::default() }
    }
}
