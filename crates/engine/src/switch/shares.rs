//! Keeps one upstream party from jamming a lane for the others.
//!
//! A party may take seven eighths of the room that the others leave. Each bundle that lingers shrinks that
//! share, down to one eighth, and time restores it.

use std::collections::HashMap;
use std::time::Duration;

use tallow_money::Total;
use tallow_wire::Time;

use crate::books::{LaneId, Load};
use crate::record::Party;
use crate::settings::Limits;

const WHOLE: u128 = 1 << 16;
const LARGEST_SHARE: u128 = WHOLE * 7 / 8;
const SMALLEST_SHARE: u128 = WHOLE / 8;
/// An honest bundle is answered sooner, even from across the world.
const LINGER: Duration = Duration::from_millis(1_500);
/// How long the smallest share takes to grow back into the largest.
const RECOVERY: Duration = Duration::from_secs(60);
/// Holding a whole lane for one second too long adds this many seconds of recovery. It keeps a jammer that
/// fills its smallest share from ever getting more.
const PENALTY: u128 = 16;

#[derive(Debug, Default)]
pub(super) struct Shares(HashMap<(Party, LaneId), Share>);

#[derive(Clone, Copy, Debug, Default)]
struct Share {
    flying: Load,
    restored_at: Time,
}

/// The largest bundle that an idle lane takes from one party.
pub(crate) fn largest_bundle(limits: &Limits) -> Total {
    Total(limits.cap.0 * LARGEST_SHARE / WHOLE)
}

impl Shares {
    /// `flying` is all that the lane has in flight.
    pub fn allows(&self, now: Time, key: (Party, LaneId), limits: &Limits, flying: Load, load: Load) -> bool {
        let own = self.0.get(&key).copied().unwrap_or_default();
        let lost =
            (LARGEST_SHARE - SMALLEST_SHARE) * own.restored_at.since(now).as_micros() / RECOVERY.as_micros();
        let fits = |own: u128, more: u128, all: u128, cap: u128| {
            own + more <= (cap.saturating_sub(all - own) * (LARGEST_SHARE - lost)).div_ceil(WHOLE)
        };
        fits(own.flying.value.0, load.value.0, flying.value.0, limits.cap.0)
            && fits(own.flying.count.into(), load.count.into(), flying.count.into(), limits.count.into())
    }

    pub fn take(&mut self, key: (Party, LaneId), load: Load) {
        self.0.entry(key).or_default().flying.add(load);
    }

    pub fn give_back(
        &mut self,
        now: Time,
        key: (Party, LaneId),
        limits: Option<&Limits>,
        load: Load,
        since: Time,
    ) {
        let share = self.0.get_mut(&key).expect("a bundle in flight has a share");
        share.flying.remove(load);
        if let (Some(late), Some(limits)) = (now.since(since).checked_sub(LINGER), limits) {
            let by_value = load.value.0 * WHOLE / limits.cap.0.max(1);
            let by_count = u128::from(load.count) * WHOLE / u128::from(limits.count);
            let penalty = late.as_micros() * PENALTY * by_value.max(by_count).min(WHOLE) / WHOLE;
            let penalty = Duration::from_micros(penalty.try_into().unwrap_or(u64::MAX));
            share.restored_at = (share.restored_at.max(now) + penalty).min(now + RECOVERY);
        }
        if share.flying.count == 0 && share.restored_at <= now {
            self.0.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use tallow_money::Amount;
    use tallow_wire::PublicKey;

    use super::*;
    use crate::books::Books;

    #[test]
    fn a_party_whose_bundles_linger_is_held_to_an_eighth_of_the_lane() {
        let (mut books, mut shares) = (Books::default(), Shares::default());
        let mut lane = |byte| books.find_or_add(PublicKey([byte; 32]), "USD@hub".parse().unwrap());
        let out = lane(0);
        let (jammer, other) = ((Party::Lane(lane(1)), out), (Party::Lane(lane(2)), out));
        let limits = Limits::for_hold(Total::whole(1600));
        let (idle, load) = (Load::default(), |units| Load::of(Amount::whole(units), 1));

        assert!(!shares.allows(Time(0), jammer, &limits, idle, load(701)));
        assert!(shares.allows(Time(0), jammer, &limits, idle, load(700)));
        shares.take(jammer, load(700));
        assert!(shares.allows(Time(0), other, &limits, load(700), load(80)), "the others keep a share");

        let expiry = Time(10_000_000);
        shares.give_back(expiry, jammer, Some(&limits), load(700), Time(0));
        assert!(!shares.allows(expiry, jammer, &limits, idle, load(101)));
        assert!(shares.allows(expiry, other, &limits, idle, load(700)));
        assert!(shares.allows(expiry + RECOVERY, jammer, &limits, idle, load(700)));
    }
}
