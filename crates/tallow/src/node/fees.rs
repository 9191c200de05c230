//! What an account pays the operator for each payment.

use clap::Args;
use tallow_engine::business::FeeSchedule;
use tallow_money::{Name, Ppm};

use super::remote::{Node, explain};
use crate::percent::{as_percent, percent};
use crate::setup::OWN_ACCOUNT;
use crate::sum::{Sum, typed};

#[derive(Args)]
#[command(group = clap::ArgGroup::new("terms").required(true).multiple(true))]
pub struct AccountFee {
    name: Name,
    /// For each payment, such as "5 KES". Give one for each asset that the account pays from
    #[arg(long, value_name = "AMOUNT", value_parser = typed::<Sum>, group = "terms")]
    fixed: Vec<Sum>,
    /// Of what the account pays, such as 0.5%
    #[arg(long, value_name = "PERCENT", value_parser = percent, group = "terms")]
    share: Option<Ppm>,
    /// Your account that gets the fees
    #[arg(long, value_name = "NAME", default_value = OWN_ACCOUNT)]
    credit_to: Name,
    /// Charge nothing
    #[arg(long, group = "terms", conflicts_with_all = ["fixed", "share", "credit_to"])]
    unset: bool,
}

impl AccountFee {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let Self { name, credit_to, .. } = self;
        let path = format!("/v1/accounts/{name}/fee");
        if self.unset {
            node.client.delete(&path).await.map_err(explain)?;
            return node.say(format!("The account {name} pays no fee"));
        }
        let mut fee = FeeSchedule { fixed: [].into(), share_ppm: self.share.unwrap_or_default(), credit_to };
        for sum in self.fixed {
            fee.fixed.insert(node.method(sum.currency).await?, sum.total);
        }
        let fixed: Vec<_> = fee.fixed.iter().map(|(method, amount)| format!("{amount} {method}")).collect();
        let fixed = if fixed.is_empty() { String::new() } else { fixed.join(" or ") + ", plus " };
        let share = as_percent(fee.share_ppm);
        node.put(&path, &fee, format!("The account {name} pays {credit_to} {fixed}{share} of each payment"))
            .await
    }
}
