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
}
