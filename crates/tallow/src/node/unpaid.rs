//! Packets that ILP clients may have taken without being paid, and the operator's decision on each.

use clap::Subcommand;
use tallow_engine::business::Id;
use tallow_server::api::UnpaidPage;

use super::remote::{Node, explain};
use crate::output::{row, timestamp};

#[derive(Subcommand)]
pub enum UnpaidAction {
    /// List them
    List,
    /// Credit the account from your own money, once its owner has shown you the preimage
    Pay { id: Id },
    /// Take one off the list, unpaid
    Dismiss { id: Id },
}

impl UnpaidAction {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let path = match self {
            Self::List => return list(node).await,
            Self::Pay { id } => format!("/v1/unpaid-packets/{id}/pay"),
            Self::Dismiss { id } => format!("/v1/unpaid-packets/{id}/dismiss"),
        };
        node.client.post(&path, &()).await.map_err(explain)
    }
}

async fn list(node: &Node) -> anyhow::Result<()> {
    let mut listing = node.format.listing(["expired", "id", "account", "amount", "method", "condition"]);
    let mut after = Some(String::new());
    while let Some(cursor) = after.filter(|_| listing.has_reader()) {
        let UnpaidPage { packets, next } =
            node.get(&format!("/v1/unpaid-packets?limit=1000{cursor}")).await?;
        for it in &packets {
            listing.add(it, || {
                [row![timestamp(it.expired_at), it.id, it.account, it.amount, it.method, it.condition]]
            })?;
        }
        after = next.map(|next| format!("&after={next}"));
    }
    listing.finish([])
}
