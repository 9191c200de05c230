//! What an account is to pay out, and its word on each.

use clap::Subcommand;
use tallow_engine::business::{Id, RemittanceState, Review, ReviewState};
use tallow_engine::{Address, own_account};
use tallow_money::Total;
use tallow_server::api::{NotPaidOut, PaidOut, Taking};

use super::remote::{Node, explain, explain_with_key};
use super::{reviews, way_back};
use crate::exit::Exit;
use crate::key::Key;
use crate::output::printable;

#[derive(Subcommand)]
pub enum RemittanceAction {
    /// List what waits, is taken, or may need returning again, oldest first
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
        /// It has been taken, and you know that nothing was handed over
        #[arg(long)]
        taken: bool,
        /// The same, though another token took it. This needs the role `accounts` too
        #[arg(long = "override")]
        overrides: bool,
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
            Self::Return { id, reason, taken, overrides, to, min: minimum } => {
                let state =
                    Some(if taken || overrides { RemittanceState::Taken } else { RemittanceState::Waiting });
                let asked = NotPaidOut { reason, to, minimum, state, taken_under: None, overrides };
                let review: Review = node
                    .client
                    .post(&format!("{}?wait_s=35", path(id, "returned")), &asked)
                    .await
                    .map_err(explain)?;
                if review.state == ReviewState::Returning && !review.is_on_its_way() {
                    node.format.show(&review, reviews::describe)?;
                    return Err(why_not_back(node, id).await);
                }
                review
            }
        };
        node.format.show(&review, reviews::describe)
    }
}

async fn why_not_back(node: &Node, id: Id) -> anyhow::Error {
    let tries = way_back::read_tries(node, own_account(), &reviews::returns_of(node, id)).await;
    let failure = tries.ok().and_then(|(.., last)| last?.failure);
    let cause = failure.map(|it| format!(" ({})", printable(&it.message))).unwrap_or_default();
    Exit::Unknown.because(format!(
        "it has not reached its payer{cause}: run this again, with --to if it must go elsewhere, \
         or --min if its price is not confirmed"
    ))
}
