//! Money as people type it: `12.50 USD`, or `12.50 USD@london` where the asset alone would not say which.

use std::collections::BTreeSet;
use std::str::FromStr;

use anyhow::{Context, bail, ensure};
use clap::Args;
use tallow_money::{Method, Name, Total};

/// An asset, on a named hub or on whichever hub it is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Currency {
    pub asset: Name,
    pub hub: Option<Name>,
}

impl FromStr for Currency {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        if !text.contains('@') {
            return Ok(Self { asset: text.parse()?, hub: None });
        }
        let method: Method = text.parse()?;
        Ok(Self { asset: method.asset(), hub: Some(method.hub()) })
    }
}

impl Currency {
    /// A method that is spelt out need not be among the `known`.
    pub fn among(self, known: &BTreeSet<Method>) -> anyhow::Result<Method> {
        let asset = self.asset.as_str();
        if let Some(hub) = self.hub {
            return Ok(Method::new(asset, hub.as_str())?);
        }
        let fits: Vec<_> =
            known.iter().filter(|known| known.asset().as_str().eq_ignore_ascii_case(asset)).collect();
        match fits[..] {
            [method] => Ok(*method),
            [] => bail!("{asset} is not among {known:?}: name its hub, as in {asset}@hub"),
            _ => bail!("{asset} could be any of {fits:?}: say which"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sum {
    pub total: Total,
    pub currency: Currency,
}

/// In half the world 150.000 is a hundred and fifty thousand.
pub fn could_be_thousands(number: &str) -> bool {
    number.split_once('.').is_some_and(|(left, right)| left.len() <= 3 && left != "0" && right.len() == 3)
}

/// An amount from the command line, which may be followed by its asset.
pub fn unambiguous(text: &str) -> anyhow::Result<&str> {
    let number = text.split_whitespace().next().unwrap_or("");
    ensure!(
        !could_be_thousands(number),
        "{number} may have a thousands separator: write {}, or {number}0 if the point is a decimal point",
        number.replace('.', "")
    );
    Ok(text)
}

/// Parses an option's [`unambiguous`] amount.
pub fn typed<T: FromStr<Err: Into<anyhow::Error>>>(text: &str) -> anyhow::Result<T> {
    unambiguous(text)?.parse().map_err(Into::into)
}

impl FromStr for Sum {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let words: Vec<_> = text.split_whitespace().collect();
        let [total, currency] = words[..] else {
            bail!("{text:?} is not an amount and an asset, such as 12.50 USD")
        };
        Ok(Self { total: total.parse()?, currency: currency.parse()? })
    }
}

/// A [`Sum`] in two words, or quoted as one.
#[derive(Args)]
pub struct SumWords {
    /// Such as 12.50. It is never rounded
    amount: String,
    /// Such as USD, or USD@london
    asset: Option<String>,
}

impl SumWords {
    pub fn sum(&self) -> anyhow::Result<Sum> {
        typed(format!("{} {}", self.amount, self.asset.as_deref().unwrap_or("")).trim()).context("bad amount")
    }
}

/// An amount, which may name its asset, and must then name the receiver's.
pub fn minimum(text: &str, arrives: Method) -> anyhow::Result<Total> {
    if !text.contains(char::is_whitespace) {
        return Ok(text.parse()?);
    }
    let sum: Sum = text.parse()?;
    ensure!(sum.currency.among(&[arrives].into()).ok() == Some(arrives), "the minimum must be in {arrives}");
    Ok(sum.total)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_asset_names_a_method_only_if_it_fits_exactly_one() {
        let known = ["KES@nairobi", "USD@london", "USD@lagos"].map(|method| method.parse().unwrap()).into();
        let method = |text: &str| text.parse::<Sum>().and_then(|sum| sum.currency.among(&known));
        assert_eq!(method("12.50 kes").unwrap().as_str(), "KES@nairobi");
        assert_eq!(method("1 USD@lagos").unwrap().as_str(), "USD@lagos");
        for wrong in ["1 USD", "1 EUR", "1", "1,000 KES", "0.0000000001 KES", "1 000 KES"] {
            assert!(method(wrong).is_err(), "{wrong}");
        }
    }

    #[test]
    fn a_minimum_in_the_wrong_asset_is_refused() {
        let arrives = "KES@nairobi".parse().unwrap();
        assert_eq!(minimum("90 KES", arrives).unwrap(), minimum("90", arrives).unwrap());
        assert!(minimum("90 USD", arrives).is_err() && minimum("90 KES@mombasa", arrives).is_err());
    }
}
