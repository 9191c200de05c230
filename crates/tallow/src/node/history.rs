//! An account's payments, receipts, credits and payouts.

use clap::Args;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tallow_engine::{Activity, PayoutState};
use tallow_server::api::HistoryPage;

use super::pay;
use super::remote::{Node, explain};
use crate::output::{row, table, timestamp};

pub const HEADER: [&str; 10] =
    ["time", "kind", "state", "amount", "method", "to", "delivered", "in", "key", "memo"];
const LARGEST_PAGE: usize = 1000;

#[derive(Args)]
pub struct Payments {
    /// How many to show, newest first
    #[arg(long, default_value_t = 20)]
    limit: usize,
}

#[derive(Args)]
pub struct OnePayment {
    key: String,
    /// End it, if it is pending because its receiver will not say what arrived
    #[arg(long)]
    abandon: bool,
}

impl Payments {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let mut entries = Vec::new();
        read(node, self.limit, |page| {
            entries.extend(page);
            Ok(())
        })
        .await?;
        node.format.show(&entries, |entries| table(HEADER, entries.iter().map(cells)))
    }
}

impl OnePayment {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let payment = if self.abandon {
            let key = utf8_percent_encode(&self.key, NON_ALPHANUMERIC);
            node.client.post(&node.account_path(&format!("/payments/{key}/abandon")), &()).await
        } else {
            node.client.payment(node.account, &self.key).await
        };
        pay::report(node, &payment.map_err(explain)?)
    }
}

/// Hands over the newest `wanted` entries, a page at a time.
pub async fn read(
    node: &Node,
    mut wanted: usize,
    mut take: impl FnMut(Vec<Activity>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut before = Some(String::new());
    while let Some(cursor) = before.filter(|_| wanted > 0) {
        let path = node.account_path(&format!("/history?limit={}{cursor}", wanted.min(LARGEST_PAGE)));
        let HistoryPage { entries, next } = node.get(&path).await?;
        wanted = wanted.saturating_sub(entries.len());
        before = next.map(|next| format!("&before={next}"));
        take(entries)?;
    }
    Ok(())
}

/// `amount` is what left or entered the account.
pub fn cells(activity: &Activity) -> [String; 10] {
    match activity {
        Activity::Sent(sent) => {
            let (at, state, order) =
                (timestamp(sent.at), format!("{:?}", sent.state).to_lowercase(), &sent.order);
            row![
                at,
                "sent",
                state,
                sent.sent,
                order.from,
                order.to,
                sent.delivered,
                sent.delivered_in(),
                order.key,
                order.memo
            ]
        }
        Activity::Received(receipt) => {
            let (at, state) = (timestamp(receipt.at), if receipt.closed { "complete" } else { "open" });
            row![at, "received", state, receipt.delivered, receipt.method, "", "", "", "", receipt.memo]
        }
        Activity::Credit(credit) => {
            row![
                timestamp(credit.at),
                "deposit",
                "complete",
                credit.amount,
                credit.method,
                "",
                "",
                "",
                credit.key,
                ""
            ]
        }
        Activity::Payout(payout) => {
            let (state, cause) = match &payout.state {
                PayoutState::Pending => ("pending", ""),
                PayoutState::Paid => ("complete", ""),
                PayoutState::Returned(cause) => ("returned", cause.as_str()),
            };
            row![
                timestamp(payout.at),
                "payout",
                state,
                payout.amount,
                payout.method,
                payout.to.map_or_else(|| "outside the hub".into(), |to| to.to_string()),
                "",
                "",
                payout.key,
                cause
            ]
        }
    }
}
