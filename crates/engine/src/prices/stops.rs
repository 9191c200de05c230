//! Why a maker whose feed is live refuses swaps until someone acts.

use std::collections::BTreeMap;

use tallow_money::{Method, Total};

use super::maker::Maker;
use super::port::Halt;

/// A position with less than one such part of its limit left takes no swap of any size that matters.
const NEARLY_FULL: u128 = 100;

impl Maker {
    /// In sentences.
    pub fn stops(&self) -> Vec<String> {
        let Some(settings) = &self.settings else { return Vec::new() };
        let mut stops = Vec::from_iter(self.halts().map(|(asset, reason)| {
            let cause = match reason {
                Halt::NoPrice => "it has no usable price for it",
                Halt::UnconfirmedMove => "its price has jumped, and has yet to hold still",
                Halt::UnapprovedMove => "its price has moved far, so two people must agree to `maker resume`",
            };
            format!("this maker does not trade {asset}: {cause}")
        }));
        if self.risk.is_over_budget(settings) {
            stops.push("this maker has spent its loss budget, and converts nothing".into());
        }
        if self.risk.positions.is_paused {
            stops.push("this maker is paused, and converts nothing".into());
        }
        let name = |it: &Method| if settings.is_at_par() { it.to_string() } else { it.asset().to_string() };
        for (asset, method) in BTreeMap::from_iter(settings.methods.iter().map(|it| (name(it), *it))) {
            let room = self.risk.room_in(settings, method);
            let least = Total(settings.position_limit(method.asset()).0 / NEARLY_FULL);
            for (room, trade) in [(room.inward, "buy"), (room.outward, "sell")] {
                if room < least {
                    stops.push(format!(
                        "this maker's position limit lets it {trade} only {room} {asset} more"
                    ));
                }
            }
        }
        stops
    }
}
