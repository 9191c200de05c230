//! The arithmetic of fees and slippages.

use tallow_money::{Amount, Ppm, Total};

use crate::routes::Path;

const WHOLE: Amount = Amount(Ppm::WHOLE.0 as u64);

/// What the relays on a path take together.
pub(in crate::payments) fn fee_of(path: &Path) -> Ppm {
    combined(path.steps.iter().rev().skip(1).map(|step| step.fee))
}

/// The share that is gone once each of these has been taken in turn.
pub(in crate::payments) fn combined(shares: impl IntoIterator<Item = Ppm>) -> Ppm {
    let left = shares.into_iter().fold(WHOLE, |left, share| share.take_from(left));
    Ppm((WHOLE.0 - left.0) as u32)
}

/// What is left of a million.
pub(in crate::payments) fn left_after(share: Ppm) -> Total {
    share.take_from(WHOLE).total()
}
