//! The options that a refund and a return share.

use clap::Args;
use tallow_engine::Address;
use tallow_money::{Ppm, Total};

use crate::percent::percent;
use crate::sum::unambiguous;

#[derive(Args, Default)]
pub struct WayBack {
    /// In place of the payer's return address
    #[arg(long, value_name = "ADDRESS")]
    to: Option<Address>,
    /// The least that must arrive of what this try sends, in the payer's asset
    #[arg(long, value_name = "AMOUNT", conflicts_with = "slippage", value_parser = least)]
    min: Option<Total>,
    /// Without a minimum: how far under the quote it lies [default: 1%]
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    slippage: Option<Ppm>,
}

pub fn least(text: &str) -> anyhow::Result<Total> {
    Ok(unambiguous(text)?.parse()?)
}

impl WayBack {
    /// With the amount that a review must hold.
    pub fn query(&self, amount: Option<Total>) -> String {
        let given = [
            amount.map(|amount| format!("amount={amount}")),
            self.to.map(|to| format!("to={to}")),
            self.min.map(|min| format!("minimum={min}")),
            self.slippage.map(|slippage| format!("slippage_ppm={}", slippage.0)),
        ];
        given.into_iter().flatten().zip("?&&&".chars()).map(|(pair, mark)| format!("{mark}{pair}")).collect()
    }
}
