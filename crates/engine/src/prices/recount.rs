//! Holds what a maker has set aside to the swaps in flight.

use super::Prices;
use super::risk::Unsettled;
use crate::recount::{Checked, Recount, agree};

impl Prices {
    pub(crate) fn check(&self, sums: &Recount) -> Checked {
        let (kept, mut counted) = (&self.maker.risk.pending, Unsettled::default());
        sums.swaps.iter().for_each(|&(methods, amounts)| counted.add(methods, amounts));
        for &asset in kept.assets.keys().chain(counted.assets.keys()) {
            let [kept, counted] = [kept, &counted].map(|it| (it.of(asset).inward, it.of(asset).outward));
            agree(format_args!("what swaps in flight take and give of {asset}"), kept, counted)?;
        }
        for &method in kept.paid_out.keys().chain(counted.paid_out.keys()) {
            agree(
                format_args!("what swaps in flight pay in {method}"),
                kept.paid_out(method),
                counted.paid_out(method),
            )?;
        }
        Ok(())
    }
}
