//! What operators see of the treasury.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Name, Signed, Total};
use utoipa::ToSchema;

use crate::types::band::{Band, Move};
use crate::types::demand::{Lack, TurnedAway};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TreasuryView {
    /// One whose hub is down or catching up is as it was last known. Until it has been known, it is left out.
    pub methods: Vec<FundsOutlook>,
    /// A maker's.
    pub positions: Vec<PositionOutlook>,
    /// Since the node started, the most frequent first.
    pub turned_away: Vec<TurnedAway>,
    /// The counts of all of it, which that list may be too short for.
    pub turned_away_counts: BTreeMap<Lack, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FundsOutlook {
    pub method: Method,
    /// What the node can pay with, at the hub and in holds. In a method that it trades as a maker, only its own money.
    pub funds: Total,
    pub band: Option<Band>,
    /// What business adds to the funds in a day, at the last day's pace. The operator's own moves are not in it.
    pub per_day: Signed,
    /// How long they last at that pace. Absent unless they fall.
    pub runway_s: Option<u64>,
    /// With the amount as it is now.
    pub due: Option<Move>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PositionOutlook {
    pub asset: Name,
    /// Below zero when short.
    pub position: Signed,
    pub limit: Total,
    pub per_day: Signed,
    /// How long until it reaches the limit.
    pub runway_s: Option<u64>,
    pub due: Option<Move>,
}

impl FundsOutlook {
    pub(super) fn warning(&self) -> Option<String> {
        let (Move { action, amount, .. }, Self { method, funds, .. }) = (self.due.as_ref()?, self);
        let runway = self.runway_s.map(|it| format!(", which last about {}", runway_in_words(it)));
        Some(format!(
            "{} {amount} {method}: the funds there are {funds}{}",
            action.verb(),
            runway.unwrap_or_default()
        ))
    }
}

impl PositionOutlook {
    pub(super) fn warning(&self) -> Option<String> {
        let Move { action, amount, .. } = self.due.as_ref()?;
        Some(format!(
            "{} {amount} {} outside: this maker is near a position limit",
            action.verb(),
            self.asset
        ))
    }
}

/// Rounded down.
pub fn runway_in_words(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds} s"),
        120..7_200 => format!("{} min", seconds / 60),
        7_200..172_800 => format!("{} h", seconds / 3_600),
        _ => format!("{} days", seconds / 86_400),
    }
}
