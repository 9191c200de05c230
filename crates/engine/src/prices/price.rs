//! What one asset is worth in a maker's unit, and a feed's reading of many.

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tallow_money::{Name, Ppm};
use tallow_wire::WallTime;
use utoipa::ToSchema;

const DECIMALS: usize = 12;

/// Whole units of the maker's unit for one whole unit of an asset, to 12 decimals. In text: `"0.00775"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ToSchema)]
#[schema(value_type = String, example = "0.00775")]
pub struct Price(NonZeroU64);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a price: write a decimal from 0.000000000001 to 18446744, such as 0.00775")]
pub struct PriceError(String);

/// What a feed said, and when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Reading {
    /// By asset. The maker's own unit is worth 1 and may be left out.
    pub prices: BTreeMap<Name, Price>,
    /// For those of the assets that have them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sides: BTreeMap<Name, BidAsk>,
    pub read_at: WallTime,
}

/// The market's best prices for an asset. A maker quotes none that is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BidAsk {
    pub bid: Price,
    pub ask: Price,
}

impl Reading {
    /// Of mid prices alone.
    pub fn new(prices: BTreeMap<Name, Price>, read_at: WallTime) -> Self {
        Self { prices, sides: BTreeMap::new(), read_at }
    }
}

impl BidAsk {
    /// The one that is `stated`, or else the middle.
    pub fn mid(self, stated: Option<Price>) -> Result<Price, String> {
        let Self { bid, ask } = self;
        match stated.or(Price::from_steps(bid.steps().midpoint(ask.steps()))) {
            _ if bid > ask => Err(format!("the bid of {bid} is over the ask of {ask}")),
            _ if 2 * bid.steps() < ask.steps() => {
                Err(format!("the ask of {ask} is over twice the bid of {bid}"))
            }
            Some(mid) if (bid..=ask).contains(&mid) => Ok(mid),
            _ => Err(format!("the mid price is not between the bid of {bid} and the ask of {ask}")),
        }
    }
}

impl Price {
    /// How many steps make a price of 1.
    pub const STEPS: u128 = 10u128.pow(DECIMALS as u32);
    pub const ONE: Self = Self(NonZeroU64::new(Self::STEPS as u64).unwrap());
    pub(super) const MAX: Self = Self(NonZeroU64::MAX);

    pub fn from_steps(steps: u128) -> Option<Self> {
        NonZeroU64::new(steps.try_into().ok()?).map(Self)
    }

    pub fn steps(self) -> u128 {
        self.0.get().into()
    }

    /// This price in another unit, whose own price is `unit`.
    pub fn per(self, unit: Self) -> Option<Self> {
        Self::from_steps(self.steps() * Self::STEPS / unit.steps())
    }

    pub fn is_within(self, band: Ppm, of: Self) -> bool {
        self.steps().abs_diff(of.steps()) * u128::from(Ppm::WHOLE.0) <= of.steps() * u128::from(band.0)
    }
}

impl FromStr for Price {
    type Err = PriceError;

    /// Takes JSON's notation, exponents included. Drops decimals after the twelfth: feeds often print more than
    /// they know.
    fn from_str(text: &str) -> Result<Self, PriceError> {
        let (number, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, fraction) = number.split_once('.').unwrap_or((number, "0"));
        let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|b| b.is_ascii_digit());
        let steps = || {
            let width = (whole.len() + DECIMALS).checked_add_signed(exponent.parse::<i8>().ok()?.into())?;
            let digits: String =
                whole.chars().chain(fraction.chars()).chain(std::iter::repeat('0')).take(width).collect();
            digits.parse().ok().filter(|_| is_digits(whole) && is_digits(fraction))
        };
        steps().map(Self).ok_or_else(|| PriceError(text.into()))
    }
}

impl fmt::Display for Price {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = format!("{}.{:0DECIMALS$}", self.steps() / Self::STEPS, self.steps() % Self::STEPS);
        f.pad(text.trim_end_matches('0').trim_end_matches('.'))
    }
}

impl Serialize for Price {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for Price {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return String::deserialize(from)?.parse().map_err(de::Error::custom);
        }
        NonZeroU64::deserialize(from).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_price_is_a_positive_decimal() {
        for text in ["1", "10", "0.00775", "0.000000000001", "18446744.07"] {
            assert_eq!(text.parse::<Price>().unwrap().to_string(), text);
        }
        assert_eq!("0.1234567890129".parse::<Price>().unwrap().to_string(), "0.123456789012");
        for (text, plain) in [("1.2e-6", "0.0000012"), ("1E+3", "1000"), ("775e-5", "0.00775")] {
            assert_eq!(text.parse::<Price>().unwrap().to_string(), plain);
        }
        for text in
            ["", "0", "0.0000000000001", "-1", "+1", "1e8", "1e-13", "1e", "1.", ".5", "18446745", "NaN"]
        {
            assert!(text.parse::<Price>().is_err(), "{text:?}");
        }
    }
}
