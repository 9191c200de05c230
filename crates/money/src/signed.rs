//! An amount that may be below zero: a line of a statement, or an overdrawn balance.

use std::fmt;
use std::ops::{Add, AddAssign, Neg, Sub};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::amount::parse;
use crate::{AmountError, Total};

/// No request states a signed amount, but an answer may add up millions of the largest totals.
const LARGEST: Total = Total(Total::MAX.0 << 24);

/// Billionths of a whole unit. In JSON it is a string, such as `"-12.50"`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema,
)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String, example = "-12.50")]
pub struct Signed(pub i128);

impl Signed {
    pub const ZERO: Self = Self(0);
}

impl From<Total> for Signed {
    fn from(total: Total) -> Self {
        Self(total.0.try_into().expect("a total is far under 127 bits"))
    }
}

impl Neg for Total {
    type Output = Signed;
    fn neg(self) -> Signed {
        Signed::ZERO - self
    }
}

impl<T: Into<Signed>> Add<T> for Signed {
    type Output = Self;
    fn add(self, other: T) -> Self {
        Self(self.0 + other.into().0)
    }
}

impl<T: Into<Signed>> Sub<T> for Signed {
    type Output = Self;
    fn sub(self, other: T) -> Self {
        Self(self.0 - other.into().0)
    }
}

impl<T: Into<Signed>> AddAssign<T> for Signed {
    fn add_assign(&mut self, other: T) {
        *self = *self + other;
    }
}

impl fmt::Display for Signed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", if self.0 < 0 { "-" } else { "" }, Total(self.0.unsigned_abs()))
    }
}

impl FromStr for Signed {
    type Err = AmountError;
    fn from_str(text: &str) -> Result<Self, AmountError> {
        match text.strip_prefix('-') {
            Some(digits) => parse(digits, LARGEST).map(Total::neg),
            None => parse(text, LARGEST).map(Self::from),
        }
    }
}

impl TryFrom<String> for Signed {
    type Error = AmountError;
    fn try_from(text: String) -> Result<Self, AmountError> {
        text.parse()
    }
}

impl From<Signed> for String {
    fn from(amount: Signed) -> Self {
        amount.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signed_amount_reads_back() {
        for text in ["-0.000000001", "0.00", "12.50", "-12.50"] {
            assert_eq!(text.parse::<Signed>().unwrap().to_string(), text);
        }
        assert!(["--1", "-", "+1"].iter().all(|text| text.parse::<Signed>().is_err()));
    }
}
