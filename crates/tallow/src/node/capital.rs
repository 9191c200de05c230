//! The most that a node prepays in each method, and where that money is.

use clap::Args;
use tallow_engine::Status;
use tallow_money::Total;
use tallow_server::api::Capital as NewCapital;

use super::remote::Node;
use crate::output::{or_dash, row, table};
use crate::sum::{Currency, typed};

#[derive(Args)]
pub struct Capital {
    /// Such as KES or KES@nairobi. Without it, every method is shown
    #[arg(requires = "change")]
    asset: Option<Currency>,
    /// The most that all peers together may hold, and so cost you
    #[arg(long, value_name = "AMOUNT", value_parser = typed::<Total>, group = "change", requires = "asset")]
    set: Option<Total>,
    /// Fund every lane to its hold limit again
    #[arg(long, group = "change", requires = "asset")]
    unset: bool,
}

impl Capital {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let Some(asset) = self.asset else { return show(node).await };
        let method = node.method(asset).await?;
        let path = format!("/v1/capital/{method}");
        let Some(capital) = self.set else {
            let what = format!("capital for {method}");
            return node.remove(what, &path, |all| all.capital.contains_key(&method)).await;
        };
        let done = format!("All peers together are prepaid at most {capital} {method}");
        node.put(&path, &NewCapital { capital }, done).await
    }
}

async fn show(node: &Node) -> anyhow::Result<()> {
    node.format.show(&node.get::<Status>("/v1/status").await?.hub_accounts, |accounts| {
        let rows = accounts.iter().map(|at| {
            row![at.method, or_dash(at.capital), at.committed, at.stranded, at.available, at.owed_in_payouts]
        });
        table(["method", "capital", "in holds", "stranded", "at the hub", "payouts waiting"], rows)
    })
}
