//! The two sizes of money: what one bundle carries, and what a payment or a counter adds up to.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub, SubAssign};
use std::str::FromStr;

use num_bigint::BigUint;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::ToSchema;

use crate::{Rate, Round};

/// The decimals that lanes and accounts count in.
pub const SCALE: u8 = 9;
const ONE: u128 = 10u128.pow(SCALE as u32);

/// What one packet or bundle carries. Peers choose it, so it has no `+`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, ToSchema)]
#[schema(value_type = String, example = "12.50")]
pub struct Amount(pub u64);

/// A payment, counter, balance or limit. Its `+` and `-` halt on overflow: [`Total::MAX`] bounds every total that
/// is decoded, so only a broken invariant gets there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, ToSchema)]
#[schema(value_type = String, example = "12.50")]
pub struct Total(pub u128);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    #[error("{0:?} is not an amount: write digits with at most one decimal point, such as 12.50")]
    Malformed(String),
    #[error("{0:?} has more than {SCALE} decimals, and amounts are never rounded")]
    TooFine(String),
    #[error("{0} is over the limit of {1}")]
    TooLarge(String, Total),
}

impl Amount {
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);

    pub const fn whole(units: u32) -> Self {
        Self(units as u64 * ONE as u64)
    }

    pub fn checked_add(self, other: Self) -> Option<Self> {
        self.0.checked_add(other.0).map(Self)
    }

    pub fn saturating_sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }

    /// Round what we pay down and what we charge up, or a stream of dust packets drains us.
    pub fn convert(self, rate: Rate, round: Round) -> Option<Self> {
        let product = u128::from(self.0) * u128::from(rate.numerator); // Two u64s always fit.
        u64::try_from(round.divide(product, rate.denominator.get().into())).ok().map(Self)
    }

    /// This amount times `part / whole`, where `part` is at most `whole`. Nothing of nothing is zero.
    pub fn share(self, part: Self, whole: Self, round: Round) -> Self {
        assert!(part <= whole, "a share is larger than its whole");
        Rate::new(part.0, whole.0).and_then(|rate| self.convert(rate, round)).unwrap_or(Self::ZERO)
    }

    pub fn total(self) -> Total {
        Total(self.0.into())
    }
}

impl Total {
    pub const ZERO: Self = Self(0);
    /// Leaves 28 bits of headroom for sums and weights.
    pub const MAX: Self = Self(1 << 100);

    pub const fn whole(units: u64) -> Self {
        Self(units as u128 * ONE)
    }

    /// The smallest amount that a ledger with this many decimals can move.
    pub const fn unit(decimals: u8) -> Self {
        Self(10u128.pow(SCALE.saturating_sub(decimals) as u32))
    }

    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.0.checked_sub(other.0).map(Self)
    }

    pub fn saturating_sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }

    /// This times `numerator / denominator`, unless that is over [`Total::MAX`] or divides by zero.
    pub fn scale(self, numerator: Self, denominator: Self, round: Round) -> Option<Self> {
        if denominator == Self::ZERO {
            return None;
        }
        let scaled = match self.0.checked_mul(numerator.0) {
            Some(product) => round.divide(product, denominator.0),
            None => {
                let carry = if round == Round::Up { denominator.0 - 1 } else { 0 };
                ((BigUint::from(self.0) * numerator.0 + carry) / denominator.0).try_into().ok()?
            }
        };
        Some(Self(scaled)).filter(|scaled| *scaled <= Self::MAX)
    }

    /// This total times `part / whole`, where `part` is at most `whole`. Nothing of nothing is zero.
    pub fn share(self, part: Self, whole: Self, round: Round) -> Self {
        assert!(part <= whole, "a share is larger than its whole");
        self.scale(part, whole, round).unwrap_or(Self::ZERO)
    }

    /// The nearest amount that a ledger with this many decimals can move.
    pub fn round_to(self, decimals: u8, round: Round) -> Self {
        let unit = Self::unit(decimals).0;
        Self(round.divide(self.0, unit) * unit)
    }

    pub fn saturating_amount(self) -> Amount {
        Amount(u64::try_from(self.0).unwrap_or(u64::MAX))
    }

    /// Whole units, for reports and metrics only.
    pub fn to_f64(self) -> f64 {
        self.0 as f64 / ONE as f64
    }
}

impl From<Amount> for Total {
    fn from(amount: Amount) -> Self {
        amount.total()
    }
}

impl<T: Into<Total>> Add<T> for Total {
    type Output = Self;
    fn add(self, other: T) -> Self {
        Self(self.0.checked_add(other.into().0).expect("a total overflowed"))
    }
}

impl<T: Into<Total>> Sub<T> for Total {
    type Output = Self;
    fn sub(self, other: T) -> Self {
        self.checked_sub(other.into()).expect("a total went below zero")
    }
}

impl<T: Into<Total>> AddAssign<T> for Total {
    fn add_assign(&mut self, other: T) {
        *self = *self + other;
    }
}

impl<T: Into<Total>> SubAssign<T> for Total {
    fn sub_assign(&mut self, other: T) {
        *self = *self - other;
    }
}

impl<T: Into<Total>> Sum<T> for Total {
    fn sum<I: Iterator<Item = T>>(items: I) -> Self {
        items.fold(Self::ZERO, Add::add)
    }
}

pub(crate) fn parse(text: &str, limit: Total) -> Result<Total, AmountError> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
    if [whole, fraction].iter().any(|part| part.is_empty() || !part.bytes().all(|b| b.is_ascii_digit())) {
        return Err(AmountError::Malformed(text.into()));
    }
    let fraction = fraction.trim_end_matches('0');
    let padding =
        usize::from(SCALE).checked_sub(fraction.len()).ok_or_else(|| AmountError::TooFine(text.into()))?;
    (whole.bytes().chain(fraction.bytes()).chain(std::iter::repeat_n(b'0', padding)))
        .try_fold(0u128, |sum, digit| Some(sum * 10 + u128::from(digit - b'0')).filter(|sum| *sum <= limit.0))
        .map(Total)
        .ok_or_else(|| AmountError::TooLarge(text.into(), limit))
}

impl FromStr for Total {
    type Err = AmountError;
    fn from_str(text: &str) -> Result<Self, AmountError> {
        parse(text, Self::MAX)
    }
}

impl FromStr for Amount {
    type Err = AmountError;
    fn from_str(text: &str) -> Result<Self, AmountError> {
        parse(text, Self::MAX.total()).map(Total::saturating_amount)
    }
}

impl fmt::Display for Total {
    /// Exact, with at least two decimals.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Nearly every amount fits, and then needs no 128-bit division.
        let (units, mut fraction) = match u64::try_from(self.0) {
            Ok(small) => ((small / ONE as u64).into(), small % ONE as u64),
            Err(_) => (self.0 / ONE, (self.0 % ONE) as u64),
        };
        let mut decimals = [b'.'; 1 + SCALE as usize];
        for digit in decimals[1..].iter_mut().rev() {
            (*digit, fraction) = (b'0' + (fraction % 10) as u8, fraction / 10);
        }
        let last = decimals.iter().rposition(|digit| *digit != b'0').unwrap_or(0).max(2);
        f.write_str(itoa::Buffer::new().format(units))?;
        f.write_str(str::from_utf8(&decimals[..=last]).expect("digits are ASCII"))
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.total().fmt(f)
    }
}

struct Decimal(Total);

impl de::Visitor<'_> for Decimal {
    type Value = Total;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an amount in quotes, such as \"12.50\"")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Total, E> {
        parse(text, self.0).map_err(E::custom)
    }
}

impl Serialize for Amount {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { to.serialize_u64(self.0) }
    }
}

impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return from.deserialize_str(Decimal(Self::MAX.total())).map(Total::saturating_amount);
        }
        u64::deserialize(from).map(Self)
    }
}

impl Serialize for Total {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { to.serialize_u128(self.0) }
    }
}

impl<'de> Deserialize<'de> for Total {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return from.deserialize_str(Decimal(Self::MAX));
        }
        let total = Self(u128::deserialize(from)?);
        if total > Self::MAX {
            return Err(de::Error::custom(AmountError::TooLarge(total.to_string(), Self::MAX)));
        }
        Ok(total)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn text_is_read_exactly_or_refused() {
        assert_eq!("12.50".parse(), Ok(Amount(12_500_000_000)));
        assert_eq!("0.0000000010".parse(), Ok(Amount(1)));
        assert!(matches!("0.0000000001".parse::<Amount>(), Err(AmountError::TooFine(_))));
        assert!(matches!("18446744073.709551616".parse::<Amount>(), Err(AmountError::TooLarge(..))));
        for text in ["", ".", "1.", "-1", "+1", "1e3", "1_0", "1,5", "1.2.3", " 1"] {
            assert!(matches!(text.parse::<Total>(), Err(AmountError::Malformed(_))), "{text:?}");
        }
    }

    #[test]
    fn conversion_neither_wraps_nor_passes_through_a_float() {
        let rate = |numerator, denominator| Rate::new(numerator, denominator).unwrap();
        assert_eq!(Amount(3).convert(rate(1, 2), Round::Down), Some(Amount(1)));
        assert_eq!(Amount(3).convert(rate(1, 2), Round::Up), Some(Amount(2)));
        assert_eq!(Amount::MAX.convert(rate(2, 1), Round::Down), None);
        assert_eq!(Amount((1 << 53) + 1).convert(Rate::ONE, Round::Down), Some(Amount((1 << 53) + 1)));
    }

    #[test]
    fn totals_scale_exactly_beyond_128_bits() {
        let (most, nearly) = (Total::MAX, Total::MAX - Amount(1));
        assert_eq!(nearly.scale(nearly, most, Round::Down), Some(most - Amount(2)));
        assert_eq!(nearly.scale(nearly, most, Round::Up), Some(nearly));
        assert_eq!(most.scale(most, nearly, Round::Down), None);
        assert_eq!(most.scale(most, Total(1), Round::Down), None);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn what_is_printed_reads_back(units in 0..=Total::MAX.0) {
            prop_assert_eq!(Total(units).to_string().parse(), Ok(Total(units)));
        }

        #[test]
        fn splitting_never_gains(a: u32, b: u32, numerator: u16, denominator in 1..u64::MAX) {
            let rate = Rate::new(numerator.into(), denominator).unwrap();
            let convert = |units: u64| Amount(units).convert(rate, Round::Down).unwrap().0;
            prop_assert!(convert(a.into()) + convert(b.into()) <= convert(u64::from(a) + u64::from(b)));
        }
    }
}
