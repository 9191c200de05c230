//! The payee's details as options, and the check of them.

use clap::Args;
use tallow_engine::Address;
use tallow_engine::business::{Check, CheckResult, PayeeDetails};
use tallow_server::api::NewCheck;

use super::remote::{Node, explain};
use crate::exit::Exit;
use crate::output::printable;

#[derive(Args)]
#[command(next_help_heading = "Whom it is for (only the receiver's node can read it)")]
pub struct PayeeOptions {
    #[arg(long, value_name = "NAME")]
    pub payee_name: Option<String>,
    /// Where the receiver is to pay out, such as a bank account or a wallet's telephone number
    #[arg(long, value_name = "TEXT", requires = "payee_name")]
    pub payee_account: Option<String>,
}

#[derive(Args)]
#[command(mut_arg("payee_name", |name| name.required(true)))]
pub struct CheckPayee {
    /// The receiver's Tallow address
    to: Address,
    #[command(flatten)]
    payee: PayeeOptions,
}

impl PayeeOptions {
    pub fn payee(&self) -> Option<PayeeDetails> {
        Some(PayeeDetails {
            name: self.payee_name.clone()?,
            account: self.payee_account.clone().unwrap_or_default(),
        })
    }
}

impl CheckPayee {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let new = NewCheck { to: self.to, payee: self.payee.payee().expect("the name is required") };
        let check: Check = node.client.post(&node.account_path("/checks"), &new).await.map_err(explain)?;
        node.format.show(&check, |check| printable(&describe(check)))?;
        match check.result {
            CheckResult::Match => Ok(()),
            CheckResult::Unknown => Err(Exit::Unknown.because("the payee is not confirmed")),
            CheckResult::Close | CheckResult::None => {
                Err(Exit::Refused.because("the payee is not as it was given"))
            }
        }
    }
}

/// For a quote.
pub fn line(check: Option<&Check>) -> String {
    check.map(|check| format!("\nThe payee's check says {}", printable(&describe(check)))).unwrap_or_default()
}

fn describe(check: &Check) -> String {
    match (check.result, &check.name) {
        (CheckResult::Match, _) => "match".into(),
        (CheckResult::Close, Some(name)) => format!("close: the name on record is {name}"),
        (CheckResult::Close, None) => "close".into(),
        (CheckResult::None, _) if check.no_account => "none: the receiver has no such account".into(),
        (CheckResult::None, _) => "none: the receiver knows no such payee".into(),
        (CheckResult::Unknown, _) => "unknown: the receiver has no name on record, or did not answer".into(),
    }
}
