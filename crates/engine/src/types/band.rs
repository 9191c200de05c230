//! How much money an operator wants in a method, and the moves that a node asks of it.

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Name, Total};
use utoipa::ToSchema;

const DAY_S: u32 = 86_400;

/// The node warns when its funds leave this range, with the amount that brings them back to its middle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Band {
    #[serde(default)]
    pub min: Total,
    /// Without one no withdrawal is asked for, and a deposit brings the funds to twice `min`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max: Option<Total>,
    /// How long a deposit takes. It is asked for early if the funds would not last as long. Defaults to a day.
    #[serde(default = "Band::usual_notice_s")]
    pub notice_s: u32,
}

/// What the operator should do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Move {
    /// It names this one warning, across restarts. Use it as the idempotency key of what you do about it.
    pub key: String,
    pub action: MoveAction,
    pub amount: Total,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MoveAction {
    Deposit,
    Withdraw,
    Buy,
    Sell,
}

/// What a warning is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Watched {
    Funds(Method),
    Position(Name),
}

impl Band {
    pub const fn usual_notice_s() -> u32 {
        DAY_S
    }

    pub fn target(&self) -> Total {
        self.max.map_or(self.min + self.min, |max| Total(self.min.0.midpoint(max.0))).min(Total::MAX)
    }

    pub(crate) fn check(&self) -> Result<(), &'static str> {
        match self.max {
            None if self.min == Total::ZERO => Err("give a min or a max"),
            Some(max) if max <= self.min => Err("max must be more than min"),
            _ => Ok(()),
        }
    }
}

impl MoveAction {
    /// Whether it raises the funds, or the position.
    pub(crate) fn adds(self) -> bool {
        matches!(self, Self::Deposit | Self::Buy)
    }

    pub fn verb(self) -> &'static str {
        match self {
            Self::Deposit => "deposit",
            Self::Withdraw => "withdraw",
            Self::Buy => "buy",
            Self::Sell => "sell",
        }
    }
}
