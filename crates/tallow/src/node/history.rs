//! An account's payments, receipts, credits and payouts.

use std::collections::HashSet;
use std::pin::pin;

use clap::Args;
use futures_util::{Stream, TryStreamExt, stream};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tallow_engine::{Activity, Credit, Order, Payment, Payout, PayoutState, Receipt};
use tallow_server::api::HistoryPage;

use super::pay;
use super::remote::{Node, explain};
use crate::output::{row, timestamp};

pub const HEADER: [&str; 10] =
    ["time", "kind", "state", "amount", "method", "to", "delivered", "in", "key", "memo"];
const MAX_PAGE: usize = 1000;

#[derive(Args)]
pub struct Payments {
    /// How many to show: pending payments, and then the rest, newest first
    #[arg(long, default_value_t = 20)]
    limit: usize,
}

#[derive(Args)]
pub struct OnePayment {
    key: String,
    /// Stop it, if its receiver will not say what arrived. What is in doubt stays reserved until the receiver does
    #[arg(long)]
    abandon: bool,
    /// Give the account back what is in doubt, at the operator's cost
    #[arg(long, requires = "abandon")]
    write_off: bool,
    /// Charge the account for what is in doubt, since it is known to have arrived
    #[arg(long, requires = "abandon", conflicts_with = "write_off")]
    charge: bool,
}

impl Payments {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let mut pending = node.client.pending(node.account, self.limit).await.map_err(explain)?;
        let mut pages = pin!(pages(node, self.limit - pending.len()));
        let first = pages.try_next().await?.unwrap_or_default();
        // A payment may have ended between the two requests. It is shown once.
        let ended: HashSet<_> = first.iter().filter_map(payment_key).collect();
        pending.retain(|payment| !ended.contains(&payment.order.key));
        let shown: HashSet<_> = pending.iter().map(|payment| payment.order.key.clone()).collect();
        let pending = pending.into_iter().rev().map(|payment| Activity::Sent(payment.into()));
        let (mut listing, mut page) =
            (node.format.listing(HEADER), Some(pending.chain(first).collect::<Vec<_>>()));
        while let Some(entries) = page.filter(|_| listing.has_reader()) {
            entries.iter().try_for_each(|entry| listing.add(entry, || [cells(entry)]))?;
            page = pages.try_next().await?;
            page.iter_mut().for_each(|page| {
                page.retain(|entry| payment_key(entry).is_none_or(|key| !shown.contains(key)))
            });
        }
        listing.finish([])
    }
}

fn payment_key(entry: &Activity) -> Option<&String> {
    if let Activity::Sent(payment) = entry { Some(&payment.order.key) } else { None }
}

impl OnePayment {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let payment = if self.abandon {
            let key = utf8_percent_encode(&self.key, NON_ALPHANUMERIC);
            let doubt = if self.write_off {
                "write_off"
            } else if self.charge {
                "charge"
            } else {
                "reserve"
            };
            node.client.post(&node.account_path(&format!("/payments/{key}/abandon?doubt={doubt}")), &()).await
        } else {
            node.client.payment(node.account, &self.key).await
        };
        pay::report(node, &payment.map_err(explain)?)
    }
}

/// The newest `wanted` entries.
pub fn pages(node: &Node, wanted: usize) -> impl Stream<Item = anyhow::Result<Vec<Activity>>> {
    stream::try_unfold((Some(String::new()), wanted), async |(before, wanted)| {
        let Some(cursor) = before.filter(|_| wanted > 0) else { return Ok(None) };
        let path = node.account_path(&format!("/history?limit={}{cursor}", wanted.min(MAX_PAGE)));
        let HistoryPage { entries, next } = node.get(&path).await?;
        let rest = (next.map(|next| format!("&before={next}")), wanted.saturating_sub(entries.len()));
        Ok(Some((entries, rest)))
    })
}

/// One row under [`HEADER`]. `amount` is what left or entered the account.
pub fn cells(activity: &Activity) -> [String; 10] {
    match activity {
        Activity::Sent(payment) => payment_cells(payment),
        Activity::Received(Receipt { at, closed, delivered, method, memo, .. }) => {
            let state = if *closed { "complete" } else { "open" };
            row![timestamp(*at), "received", state, delivered, method, "", "", "", "", memo]
        }
        Activity::Credit(Credit { at, amount, method, key, .. }) => {
            row![timestamp(*at), "deposit", "complete", amount, method, "", "", "", key, ""]
        }
        Activity::Payout(payout) => payout_cells(payout),
    }
}

fn payment_cells(payment: &Payment) -> [String; 10] {
    let Payment { order: Order { from, to, key, memo, .. }, at, state, sent, delivered, .. } = payment;
    let state = format!("{state:?}").to_lowercase();
    row![timestamp(*at), "sent", state, sent, from, to, delivered, payment.delivered_in(), key, memo]
}

fn payout_cells(Payout { at, state, amount, method, to, key, .. }: &Payout) -> [String; 10] {
    let (state, cause) = match state {
        PayoutState::Pending => ("pending", ""),
        PayoutState::Paid => ("complete", ""),
        PayoutState::Returned(cause) => ("returned", cause.as_str()),
    };
    let to = to.map_or_else(|| "outside the hub".into(), |to| to.to_string());
    row![timestamp(*at), "payout", state, amount, method, to, "", "", key, cause]
}
