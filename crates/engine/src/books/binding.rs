//! Which of a lane's limits holds its traffic back, and what would do.
//!
//! A full lane carries its limit once in each round trip, whether that is a bundle's or a top-up's. So the limit must
//! grow by as much as what was offered exceeds what was carried.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Name, Total};
use tallow_wire::Time;
use utoipa::ToSchema;

use super::{Lane, Load};
use crate::types::demand::Refusals;

/// Refusals that end sooner are a burst.
const LASTING: Duration = Duration::from_secs(2);
/// A spell ends this long after its last refusal. What it has seen weighs half after as long.
const MEMORY: Duration = Duration::from_secs(10);
/// A limit that holds up a smaller share of what it lets through does not bind.
const LEAST_SHARE: f64 = 0.05;
/// Traffic is uneven.
const HEADROOM: f64 = 1.5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LimitName {
    Hold,
    Cap,
    CapIn,
    Count,
    Capital,
}

/// A limit that has lately held up or refused traffic on a lane.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BindingLimit {
    pub peer: Name,
    pub method: Method,
    pub limit: LimitName,
    pub value: Total,
    /// An estimate from the traffic of the last seconds, with room to spare.
    pub would_do: Total,
}

/// One limit's run of refusals.
#[derive(Debug)]
pub(super) struct Spell {
    limit: LimitName,
    first: Time,
    last: Time,
    /// The lane's counter at the last.
    counted: Total,
    carried: f64,
    refused: f64,
    /// Those that the treasury has yet to count.
    uncounted: Refusals,
}

impl Lane {
    /// The lane had no room to send `load`. That is put down to the limit that is nearest to full.
    pub(crate) fn note_no_room(&mut self, now: Time, load: Load, held_up: Total) {
        let Some(limits) = self.open_limits() else { return };
        let (value, count) =
            ((self.flying_out.value + load.value).to_f64(), self.flying_out.count + load.count);
        let uses = [
            (value / (self.flying_out.value + self.sendable()).to_f64(), LimitName::Hold),
            (value / limits.cap.to_f64(), LimitName::Cap),
            (f64::from(count) / f64::from(limits.count), LimitName::Count),
        ];
        let (_, limit) = uses.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are three");
        self.note_refusal(now, limit, held_up);
    }

    pub(crate) fn note_refusal(&mut self, now: Time, limit: LimitName, value: Total) {
        // No higher limit would help.
        if self.peer_lacks_account {
            return;
        }
        let counted = if limit == LimitName::CapIn { self.counters.earned } else { self.counters.owed };
        self.spells.retain(|spell| now < spell.last + MEMORY);
        let spell = match self.spells.iter().position(|spell| spell.limit == limit) {
            Some(place) => &mut self.spells[place],
            None => self.spells.push_mut(Spell {
                limit,
                first: now,
                last: now,
                counted,
                carried: 0.0,
                refused: 0.0,
                uncounted: Refusals::default(),
            }),
        };
        let kept = (-now.since(spell.last).div_duration_f64(MEMORY)).exp2();
        spell.carried = spell.carried * kept + counted.saturating_sub(spell.counted).to_f64();
        spell.refused = spell.refused * kept + value.to_f64();
        (spell.last, spell.counted) = (now, counted);
        spell.uncounted.add(Refusals::of(value));
    }

    pub(crate) fn has_new_refusals(&self) -> bool {
        self.spells.iter().any(|spell| spell.uncounted.count > 0)
    }

    pub(crate) fn take_refusals(&mut self) -> Vec<(LimitName, Refusals)> {
        let new = self.spells.iter_mut().filter(|spell| spell.uncounted.count > 0);
        new.map(|spell| (spell.limit, std::mem::take(&mut spell.uncounted))).collect()
    }

    /// `credit` is the limit that stops the lane's top-ups, and its value, unless it is the hub or a want of money that does.
    pub(crate) fn binding_limits(
        &self,
        now: Time,
        peer: Name,
        credit: Option<(LimitName, Total)>,
    ) -> Vec<BindingLimit> {
        let Some(limits) = self.open_limits() else { return Vec::new() };
        let binding = |spell: &Spell| {
            let (limit, value) = match spell.limit {
                LimitName::Hold | LimitName::Capital => credit?,
                LimitName::Cap => (spell.limit, limits.cap),
                LimitName::CapIn => (spell.limit, limits.cap_in()),
                LimitName::Count => (spell.limit, Total::whole(limits.count.into())),
            };
            // A lane that is full of what its peer sits on needs no more room.
            let flows =
                spell.carried > if limit == LimitName::Count { 0.0 } else { limits.cap.min(value).to_f64() };
            let lasts = spell.last >= spell.first + LASTING && now < spell.last + MEMORY;
            (flows && lasts && spell.refused >= spell.carried * LEAST_SHARE).then(|| {
                let would_do = round_up(value.0 as f64 * (1.0 + spell.refused / spell.carried) * HEADROOM);
                BindingLimit { peer, method: self.method, limit, value, would_do }
            })
        };
        self.spells.iter().filter_map(binding).collect()
    }
}

/// To one digit, which is as exact as the estimate is.
fn round_up(steps: f64) -> Total {
    let steps = (steps as u128).clamp(1, Total::MAX.0);
    Total(steps.next_multiple_of(10u128.pow(steps.ilog10()))).min(Total::MAX)
}

impl fmt::Display for BindingLimit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { peer, method, limit, value, would_do } = self;
        let name = match limit {
            LimitName::Hold => "hold limit",
            LimitName::Cap => "cap",
            LimitName::CapIn => "cap_in",
            LimitName::Count => "count",
            LimitName::Capital => "capital",
        };
        let [value, would_do] = [value, would_do].map(|it| match limit {
            LimitName::Count => it.to_f64().to_string(),
            _ => it.to_string(),
        });
        write!(f, "the {name} of {value} holds back {method} on the lane with {peer}: {would_do} would do")
    }
}
