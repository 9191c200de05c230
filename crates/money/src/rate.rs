//! Exact ratios, and the direction in which they round.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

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
