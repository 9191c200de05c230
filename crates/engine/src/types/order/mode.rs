//! Whether a payment may go in pieces.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// The receiver gets everything or nothing.
    #[default]
    Whole,
    /// Each packet meets the minimum as a rate, and the result says how much got through.
    Streamed,
    /// Whole if a cheap route has room, and otherwise in pieces. The minimum holds for the total. It may stop partway.
    Auto,
    /// As `auto`, but the receiver gets everything or nothing. If it stops partway, the pieces come back.
    Atomic,
}

impl Mode {
    pub fn is_all_or_nothing(self) -> bool {
        matches!(self, Self::Whole | Self::Atomic)
    }

    /// How its bundles travel. A receiver that does not gather pieces takes an atomic payment only in one.
    pub(crate) fn on_the_way(self, receiver_gathers: impl FnOnce() -> bool) -> Self {
        match self {
            Self::Atomic => {
                if receiver_gathers() {
                    Self::Auto
                } else {
                    Self::Whole
                }
            }
            other => other,
        }
    }
}
