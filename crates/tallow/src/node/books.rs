//! The balance sheet, the operator's own money, and the reversal of a credit.

use clap::Args;
use tallow_engine::Credit;
use tallow_engine::business::BalanceSheet;
use tallow_money::{Name, Total};
use tallow_server::api::{NewWithdrawal, key_query};
use tallow_wire::PublicKey;

use super::accounts::pay_out;
use super::remote::{Node, explain};
use crate::key::Key;
use crate::output::{row, table};
use crate::sum::SumWords;

const HEADER: [&str; 9] = [
    "method",
    "customers",
    "payouts",
    "equity",
    "at the hub",
    "in holds",
    "uncaptured",
    "unbacked",
    "stranded",
];

#[derive(Args)]
pub struct Withdraw {
    #[command(flatten)]
    sum: SumWords,
    /// The key of an account at the method's hub. Without it, the money leaves the hub
    #[arg(long, value_name = "KEY")]
    to: Option<PublicKey>,
    /// If that is another node's key: the account there to credit
    #[arg(long, value_name = "NAME", requires = "to")]
    memo: Option<Name>,
    #[command(flatten)]
    key: Key,
}

#[derive(Args)]
pub struct Reverse {
    /// The key of the `tallow deposit`, which `tallow payments` shows
    key: String,
}

pub async fn show(node: &Node) -> anyhow::Result<()> {
    node.format.show(&node.get::<Vec<BalanceSheet>>("/v1/books").await?, |sheets| {
        let warnings: String = sheets.iter().filter_map(warning).collect();
        table(HEADER, sheets.iter().map(cells)) + &warnings
    })
}

fn cells(sheet: &BalanceSheet) -> [String; 9] {
    let known = |amount: Option<Total>| amount.map_or_else(|| "unknown".into(), |amount| amount.to_string());
    row![
        sheet.method,
        sheet.owed_to_customers,
        sheet.owed_in_payouts,
        known(sheet.equity),
        known(sheet.at_hub),
        sheet.in_holds,
        sheet.uncaptured,
        known(sheet.unbacked),
        sheet.stranded,
    ]
}

fn warning(&BalanceSheet { method, unbacked, reconciled, .. }: &BalanceSheet) -> Option<String> {
    match unbacked {
        None => Some(format!("\n\nThe hub of {method} is down, so what it holds is unknown.")),
        Some(_) if !reconciled => {
            Some(format!("\n\nSome {method} is moving at the hub: look again in a moment."))
        }
        Some(Total::ZERO) => None,
        Some(amount) => Some(format!(
            "\n\nNothing backs {amount} {method} of the balances: deposit that at the hub, or reverse a mistaken credit."
        )),
    }
}

impl Withdraw {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let sum = self.sum.sum()?;
        let path = format!("/v1/capital/{}/withdrawals", node.method(sum.currency).await?);
        let new = NewWithdrawal { key: self.key.or_new(), amount: sum.total, to: self.to, memo: self.memo };
        pay_out(node, &path, &new.key, &new).await
    }
}

impl Reverse {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let path = format!("/credits/reversal?{}", key_query(&self.key));
        let reversal: Credit = node.client.post(&node.account_path(&path), &()).await.map_err(explain)?;
        node.format.show(&reversal, |Credit { amount, method, account, .. }| {
            format!("Took back {amount} {method} from {account}")
        })
    }
}
