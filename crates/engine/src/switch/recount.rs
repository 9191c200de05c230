//! What the flights add up to.

use std::collections::BTreeMap;

use tallow_money::Total;

use super::Switch;
use super::flights::State;
use crate::books::Load;
use crate::recount::{Checked, Recount, agree};
use crate::store::Party;
use crate::types::upstream::Upstream;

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
        self.dues.values().for_each(|&(lane, given)| add(Party::Lane(lane), 1, Load::of(given, 1)));
        let (mut delivered, mut of_clients, mut of_payments) = (0, Vec::new(), BTreeMap::<_, Total>::new());
        for (id, flight) in self.flights.iter() {
            let passage = &flight.passage;
            let is_overdue = matches!(flight.state, State::Overdue);
            if let Some(pair) = passage.pair(flight.downstream) {
                sums.relayed.entry(pair.from.0).or_default()[usize::from(is_overdue)] += passage.taken;
            }
            match (passage.upstream, is_overdue || flight.overtaken.is_some()) {
                // A payment's bundles are within what it has reserved.
                (Upstream::Payment { .. }, false) | (Upstream::Peer { .. }, true) => {}
                (Upstream::Payment { key, .. }, true) => {
                    *of_payments.entry(key).or_default() += passage.taken
                }
                (Upstream::Client { account, method, .. }, true) => {
                    of_clients.push(((account, method), passage.taken))
                }
                (upstream, false) => add(upstream.party(), 0, passage.load_in()),
            }
            let (way, load) =
                if is_overdue { (2, Load::of(passage.given, 1)) } else { (1, passage.load_out()) };
            add(flight.downstream.party(), way, load);
            sums.swaps
                .extend(passage.fill.map(|it| ((it.from, it.to), (it.taken.total(), it.given.total()))));
            if let Some(delivery) = flight.delivery {
                delivered += 1;
                agree(format_args!("the flight of {delivery:?}"), self.deliveries.get(&delivery), Some(&id))?;
            }
        }
        for (balance, taken) in of_clients {
            sums.accounts.entry(balance).or_default().overdue += taken;
        }
        self.claims.recount(
            sums,
            of_payments,
            self.flights.iter().filter_map(|(_, it)| it.risk_of_copy()),
        )?;
        agree(format_args!("the number of packets at clients"), self.deliveries.len(), delivered)
    }
}
