//! What second copies have cost the node, and may yet cost it. No copy leaves that could take this past its limit.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallow_journal::Context;
use tallow_money::{Name, Total};
use tallow_wire::NodeId;
use utoipa::ToSchema;

use crate::recount::{Checked, agree};
use crate::settings::Settings;
use crate::store::FlightRecord;

/// Keys are free, so the list only keeps one receiver from using up the limit.
const MAX_TAKERS: usize = 4_096;

/// What receivers can take of the node's own money in one asset, by fulfilling both copies of late pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CopyLimit {
    pub asset: Name,
    pub limit: Total,
    /// Over the node's life.
    pub lost: Total,
    /// First copies that are neither rejected nor paid for.
    pub at_risk: Total,
}

#[derive(Debug, Default)]
pub(crate) struct Copies {
    lost: BTreeMap<Name, Total>,
    at_risk: BTreeMap<Name, Total>,
    takers: BTreeSet<NodeId>,
}

impl Copies {
    pub fn allows(&self, settings: &Settings, receiver: NodeId, asset: Name, value: Total) -> bool {
        let CopyLimit { limit, lost, at_risk, .. } = self.limit(settings, asset);
        lost + at_risk + value <= limit && !self.takers.contains(&receiver)
    }

    fn limit(&self, settings: &Settings, asset: Name) -> CopyLimit {
        let [lost, at_risk] =
            [&self.lost, &self.at_risk].map(|it| it.get(&asset).copied().unwrap_or_default());
        CopyLimit { asset, limit: settings.copy_limit(asset), lost, at_risk }
    }

    /// Those of which any is used.
    pub fn view(&self, settings: &Settings) -> Vec<CopyLimit> {
        let assets = BTreeSet::from_iter(self.lost.keys().chain(self.at_risk.keys()));
        assets.into_iter().map(|asset| self.limit(settings, *asset)).collect()
    }

    /// A part of what is at risk has gone from `before` to `after`.
    pub(super) fn restake(&mut self, asset: Name, before: Total, after: Total) {
        if before != after {
            let sum = self.at_risk.remove(&asset).unwrap_or_default() + after - before;
            self.at_risk.extend((sum > Total::ZERO).then_some((asset, sum)));
        }
    }

    pub(super) fn lose(&mut self, cx: &mut Context<'_>, receiver: NodeId, asset: Name, amount: Total) {
        tracing::warn!(%receiver, %amount, %asset, "a receiver took both copies of a piece, and gets no copy again");
        let lost = self.lost.get(&asset).copied().unwrap_or_default() + amount;
        self.set_lost(asset, lost);
        self.note_taker(receiver);
        FlightRecord::TakenTwice(asset, lost).append(cx);
        FlightRecord::TakesBoth(receiver).append(cx);
    }

    pub(super) fn set_lost(&mut self, asset: Name, lost: Total) {
        self.lost.insert(asset, lost);
    }

    pub(super) fn note_taker(&mut self, receiver: NodeId) {
        self.takers.extend((self.takers.len() < MAX_TAKERS).then_some(receiver));
    }

    pub(super) fn recount(&self, risks: impl Iterator<Item = (Name, Total)>) -> Checked {
        let mut counted = Self::default();
        risks.for_each(|(asset, value)| counted.restake(asset, Total::ZERO, value));
        agree(format_args!("what copies have at risk"), &self.at_risk, &counted.at_risk)
    }

    pub(super) fn checkpoint(&self) -> impl Iterator<Item = FlightRecord> {
        let lost = self.lost.iter().map(|(asset, lost)| FlightRecord::TakenTwice(*asset, *lost));
        lost.chain(self.takers.iter().copied().map(FlightRecord::TakesBoth))
    }
}

#[cfg(test)]
mod tests {
    use tallow_wire::SecretKey;

    use super::*;

    #[test]
    fn a_fresh_key_does_not_renew_the_limit() {
        let (asset, fresh) = ("USD".parse().unwrap(), SecretKey::from_seed([1; 32]).public().node_id());
        let settings = Settings { copy_limits: [(asset, Total(100))].into(), ..Settings::default() };
        let mut copies = Copies::default();
        copies.set_lost(asset, Total(60));
        assert_eq!([40, 41].map(|value| copies.allows(&settings, fresh, asset, Total(value))), [true, false]);
    }
}
