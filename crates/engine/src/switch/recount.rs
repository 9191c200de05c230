//! What the flights add up to.

use super::Switch;
use crate::books::Load;
use crate::recount::{Checked, Recount, agree};
use crate::store::Party;
use crate::upstream::Upstream;

impl Switch {
    pub(crate) fn recount(&self, sums: &mut Recount) -> Checked {
        let mut add = |party, way: usize, load: Load| {
            let (value, count) = match party {
                Party::Lane(lane) => &mut sums.lanes.entry(lane.0).or_default()[way],
                Party::Account(name, method) => {
                    &mut sums.accounts.entry((name, method)).or_default().flying[way]
                }
            };
            (*value, *count) = (*value + load.value, *count + load.count);
        };
        let mut delivered = 0;
        for (id, flight) in self.flights.iter() {
            let passage = &flight.passage;
            // A payment's bundles are within what it has reserved.
            if !matches!(passage.upstream, Upstream::Payment { .. }) {
                add(passage.upstream.party(), 0, passage.load_in());
            }
            add(flight.downstream.party(), 1, passage.load_out());
            sums.swaps
                .extend(passage.fill.map(|it| ((it.from, it.to), (it.taken.total(), it.given.total()))));
            if let Some(delivery) = flight.delivery {
                delivered += 1;
                agree(format_args!("the flight of {delivery:?}"), self.deliveries.get(&delivery), Some(&id))?;
            }
        }
        agree(format_args!("the number of packets at clients"), self.deliveries.len(), delivered)
    }
}
