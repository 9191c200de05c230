//! Giving up a hub that is lost for good.

use clap::{Args, ValueEnum};
use tallow_engine::business::LostPayouts;
use tallow_money::Name;
use tallow_server::api::Retirement;

use super::remote::{Node, explain};

#[derive(Args)]
pub struct RetireHub {
    hub: Name,
    /// What becomes of the payouts that the hub never answered, if there are any
    #[arg(long)]
    payouts: Option<Payouts>,
    /// One of them that the hub did pay, whatever becomes of the rest. May be repeated
    #[arg(long, value_name = "ACCOUNT/KEY")]
    paid: Vec<String>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Payouts {
    /// The payees have the money, from the hub or from you
    Paid,
    /// They go back to the customers' balances
    Returned,
}

impl RetireHub {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let hub = self.hub;
        let payouts = self.payouts.map(|payouts| match payouts {
            Payouts::Paid => LostPayouts::Paid,
            Payouts::Returned => LostPayouts::Returned,
        });
        let path = format!("/v1/hubs/{hub}/retire");
        node.client.post::<()>(&path, &Retirement { payouts, paid: self.paid }).await.map_err(explain)?;
        node.say(format!(
            "Retired {hub}, and closed its lanes. `tallow books` shows what customers are still owed there"
        ))
    }
}
