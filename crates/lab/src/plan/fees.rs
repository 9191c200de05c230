//! What planned relays and makers charge.

use tallow_money::Ppm;

use super::PlannedNode;

pub(super) const SPREAD: Ppm = Ppm(500);
pub const SWAP_COST: Ppm = Ppm(2 * SPREAD.0);
/// On the last rung of both ladders, which by default lies 600 ppm beyond the first.
pub const DEAREST_SWAP: Ppm = Ppm(2 * (SPREAD.0 + 600));
pub const RELAY_FEE: Ppm = Ppm(200);

/// Makers are cheaper, so that traffic between others crosses the wide lanes.
pub(super) fn fee(node: &PlannedNode) -> Ppm {
    if node.is_maker() { Ppm(100) } else { RELAY_FEE }
}
