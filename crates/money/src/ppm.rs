//! Shares of an amount.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Amount, Round};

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
