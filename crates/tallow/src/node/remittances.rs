//! What an account is to pay out, and its word on each.

use clap::Subcommand;
use tallow_engine::Address;
use tallow_engine::business::{Id, Review};
use tallow_money::Total;
use tallow_server::api::{NotPaidOut, PaidOut, Taking};

use super::remote::{Node, explain, explain_with_key};
use super::{reviews, way_back};
use crate::key::Key;

#[derive(Subcommand)]
pub enum RemittanceAction {
    /// List what waits or is taken, oldest first
    List,
    /// Show one, with its payer and payee
    Show { id: Id },
    /// Take one, so that its sender can no longer cancel it. Hand nothing over unless this succeeds
    Take {
        id: Id,
        /// Refuse unless exactly this much is held. A payment that fell short needs it
        #[arg(long)]
        amount: Option<Total>,
        #[command(flatten)]
        key: Key,
    },
    /// Say that the payee has the money. The amount goes into the account's balance
    PaidOut {
        id: Id,
        /// The payout's name in your own system. The sender is told it
        #[arg(long)]
        reference: String,
    },
    /// Say that the payee will not get the money, and send it back
    Return {
        id: Id,
        /// The sender is told it
        #[arg(long)]
        reason: String,
        /// For a plain payment that came with no return address
        #[arg(long, value_name = "ADDRESS")]
        to: Option<Address>,
        /// For a plain payment: the least that must arrive, in the payer's asset
        #[arg(long, value_name = "AMOUNT", value_parser = way_back::least)]
        min: Option<Total>,
    },
}

impl RemittanceAction {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let path = |id, step| node.account_path(&format!("/remittances/{id}/{step}"));
        let review: Review = match self {
            Self::List => return reviews::list(node, &node.account_path("/remittances")).await,
            Self::Show { id } => node.get(&node.account_path(&format!("/reviews/{id}"))).await?,
            Self::Take { id, amount, key } => {
                let taking = Taking { key: key.or_new(), amount };
                let taken = node.client.post(&path(id, "take"), &taking).await;
                taken.map_err(|error| explain_with_key(error, &taking.key))?
            }
            Self::PaidOut { id, reference } => {
                node.client.post(&path(id, "paid-out"), &PaidOut { reference }).await.map_err(explain)?
            }
            Self::Return { id, reason, to, min: minimum } => node
                .client
                .post(&path(id, "returned"), &NotPaidOut { reason, to, minimum })
                .await
                .map_err(explain)?,
        };
        node.format.show(&review, reviews::describe)
    }
}
