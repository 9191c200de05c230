//! Under a policy, how far a maker's prices may move before a second person must agree.
//!
//! One token or file gives the prices, and a false one gives the maker's money away. The band does not stop that, since a
//! feed confirms its own jumps.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_money::{Name, Ppm};
use tallow_wire::WallTime;

use super::Prices;
use super::price::Price;
use super::risk::Risk;
use super::settings::MakerSettings;

const REACH_PERCENT: u32 = 10;
/// An anchor of this age moves to the present price.
const LIFE: Duration = Duration::from_secs(86_400);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Anchor {
    pub unit: Name,
    pub price: Price,
    pub at: WallTime,
}

#[derive(Default)]
pub(super) struct Anchors {
    pub set: BTreeMap<Name, Anchor>,
    pub is_unsaved: bool,
    /// The prices of the last repricing that were out of reach.
    strays: BTreeMap<Name, Anchor>,
}

impl Anchors {
    /// Leaves the prices that are within reach.
    pub fn sift(
        &mut self,
        at: WallTime,
        settings: &MakerSettings,
        risk: &Risk,
        prices: &mut BTreeMap<Name, Price>,
    ) {
        self.strays.clear();
        prices.retain(|&asset, &mut price| {
            if !settings.position_limits.contains_key(&asset) {
                return true;
            }
            let present = Anchor { unit: settings.unit, price, at };
            let known = self.set.get(&asset).copied().filter(|it| it.unit == settings.unit);
            let anchor = known.unwrap_or(Anchor { price: risk.mark(asset).unwrap_or(price), ..present });
            let is_near = price.is_within(Ppm(REACH_PERCENT * 10_000), anchor.price);
            let anchor = if is_near && at.since(anchor.at) >= LIFE { present } else { anchor };
            self.is_unsaved |= self.set.insert(asset, anchor) != Some(anchor);
            self.strays.extend((!is_near).then_some((asset, present)));
            is_near
        });
    }

    pub fn is_stray(&self, asset: Name) -> bool {
        self.strays.contains_key(&asset)
    }

    pub fn accept_strays(&mut self) {
        self.is_unsaved |= !self.strays.is_empty();
        self.set.append(&mut self.strays);
    }

    pub fn lift(&mut self) {
        *self = Self { is_unsaved: self.is_unsaved || !self.set.is_empty(), ..Self::default() };
    }
}

impl Prices {
    /// What resuming the maker would accept. It is coarse, or each tick of the market would make an approval stale.
    pub(crate) fn far_moves(&self) -> impl Iterator<Item = String> {
        let Anchors { set, strays, .. } = &self.maker.anchors;
        strays.iter().map(|(asset, stray)| {
            let (Anchor { unit, price, .. }, step) = (set[asset], u128::from(REACH_PERCENT));
            let percent = stray.price.steps().abs_diff(price.steps()) * 100 / price.steps() / step * step;
            let way = if stray.price > price { "risen" } else { "fallen" };
            format!(
                "it believes that {asset} has {way} by {percent}% to {}%, from {price} {unit}",
                percent + step
            )
        })
    }
}
