//! What the operator charges an account for each payment, and the quotes that fix it for a while.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};
use tallow_money::{Method, Name, Ppm, Round, Total};
use tallow_wire::{WallTime, decode, encode};
use utoipa::ToSchema;

const MAX_SHARE: Ppm = Ppm(500_000);
const MAX_METHODS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FeeSchedule {
    /// By the method that is paid from. A method that is left out has no fixed part.
    #[serde(default)]
    pub fixed: BTreeMap<Method, Total>,
    /// Of all that the account pays, at most 500,000.
    #[serde(default)]
    pub share_ppm: Ppm,
    /// The operator's account that gets the fees.
    pub credit_to: Name,
}

/// A schedule's terms for one method.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tariff {
    pub fixed: Total,
    pub share_ppm: Ppm,
}

/// The terms of a quote, with the node's seal on them. The node keeps nothing of it, unless it is firm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct QuoteId {
    pub(crate) tariff: Tariff,
    /// Zero if it gives none. Clients read ids, so the form cannot change.
    pub(crate) minimum: Total,
    /// The minimum is exactly what is to arrive, and the payment's amount is its own limit.
    pub(crate) is_exact: bool,
    pub(crate) expires_at: WallTime,
    pub(crate) seal: [u8; 16],
    /// The seal is then the key under which the node keeps it.
    pub(crate) is_firm: bool,
}

impl FeeSchedule {
    pub(crate) fn check(&self) -> Result<(), String> {
        if self.share_ppm > MAX_SHARE || self.fixed.len() > MAX_METHODS {
            return Err(format!(
                "a fee has a share of at most {} ppm, and fixed parts for at most {MAX_METHODS} methods",
                MAX_SHARE.0
            ));
        }
        Ok(())
    }

    pub(crate) fn tariff(&self, method: Method) -> Tariff {
        Tariff { fixed: self.fixed.get(&method).copied().unwrap_or_default(), share_ppm: self.share_ppm }
    }
}

impl Tariff {
    /// The part of `amount` that is the fee. It must leave something to send.
    pub(crate) fn fee_within(self, amount: Total) -> Result<Total, String> {
        if self == Self::default() {
            return Ok(Total::ZERO);
        }
        let fee = self.fixed + amount.share(millionths(self.share_ppm), millionths(Ppm::WHOLE), Round::Up);
        if fee < amount { Ok(fee) } else { Err(format!("the amount must be above the fee of {fee}")) }
    }

    /// The fee of a payment that leaves `sent` once the fee is taken.
    pub(crate) fn fee_on_top(self, sent: Total) -> Total {
        let whole = millionths(Ppm::WHOLE);
        let amount = (sent + self.fixed).scale(whole, whole - millionths(self.share_ppm), Round::Up);
        amount.unwrap_or(Total::MAX).saturating_sub(sent)
    }
}

fn millionths(share: Ppm) -> Total {
    Total(share.0.into())
}

impl QuoteId {
    /// `None` if the quote rests on a price that a payment by slippage would refuse, so that the payer must state its own.
    pub fn minimum(&self) -> Option<Total> {
        Some(self.minimum).filter(|minimum| *minimum > Total::ZERO)
    }

    pub fn is_firm(&self) -> bool {
        self.is_firm
    }

    pub fn is_exact(&self) -> bool {
        self.is_exact
    }
}

impl fmt::Display for QuoteId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = encode(&(self.tariff, self.minimum, self.is_exact, self.expires_at, self.seal));
        write!(f, "{}_{}", if self.is_firm { "f" } else { "q" }, BASE64URL_NOPAD.encode(&bytes))
    }
}

impl FromStr for QuoteId {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_firm = text.starts_with("f_");
        let bytes = text
            .strip_prefix(if is_firm { "f_" } else { "q_" })
            .and_then(|text| BASE64URL_NOPAD.decode(text.as_bytes()).ok());
        let (tariff, minimum, is_exact, expires_at, seal) =
            bytes.and_then(|bytes| decode(&bytes).ok()).ok_or("this is not the id of a quote")?;
        Ok(Self { tariff, minimum, is_exact, expires_at, seal, is_firm })
    }
}

serde_as_text!(QuoteId);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fee_is_the_same_from_either_end() {
        let tariff = Tariff { fixed: Total::whole(5), share_ppm: Ppm(10_000) };
        assert_eq!(tariff.fee_within(Total::whole(200)), Ok(Total::whole(7)));
        assert_eq!(tariff.fee_on_top(Total::whole(193)), Total::whole(7));
        assert!(tariff.fee_within(Total::whole(5)).is_err());
    }
}
