//! Exact ratios, and the direction in which they round.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Amount;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Round {
    Down,
    Up,
}

impl Round {
    pub fn divide(self, dividend: u128, divisor: u128) -> u128 {
        match self {
            Self::Down => dividend / divisor,
            Self::Up => dividend.div_ceil(divisor),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rate {
    pub numerator: u64,
    pub denominator: NonZeroU64,
}

impl Rate {
    pub const ONE: Self = Self { numerator: 1, denominator: NonZeroU64::MIN };

    pub fn new(numerator: u64, denominator: u64) -> Option<Self> {
        Some(Self { numerator, denominator: NonZeroU64::new(denominator)? })
    }
}

/// Parts per million: a fee, a spread or a slippage.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(transparent)]
pub struct Ppm(pub u32);

impl Ppm {
    pub const WHOLE: Self = Self(1_000_000);

    /// What is left of `amount` once this share is taken, rounded in the taker's favour.
    pub fn take_from(self, amount: Amount) -> Amount {
        let whole = u64::from(Self::WHOLE.0);
        amount.share(Amount(whole.saturating_sub(self.0.into())), Amount(whole), Round::Down)
    }
}
