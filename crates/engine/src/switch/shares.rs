//! Keeps one upstream party from jamming a lane or a client for the others.
//!
//! A party may take seven eighths of the room that the others leave. Each bundle that lingers shrinks that
//! share, down to one eighth, and time restores it.
//!
//! Shares do not compose: at the next hop, one party's flood counts against all that its relay carries. So bundles that
//! are worth next to nothing never take the last quarter of a lane's count.
//!
//! What each party has in flight matters only on a crowded lane, so it is not tallied until there is one.

use std::collections::HashMap;
use std::time::Duration;

use tallow_money::{Name, Total};
use tallow_wire::Time;

use crate::books::{LaneId, Load};
use crate::settings::Limits;
use crate::store::Party;

const WHOLE: u128 = 1 << 16;
const MAX_SHARE: u128 = WHOLE * 7 / 8;
const MIN_SHARE: u128 = WHOLE / 8;
/// A bundle is light if a lane's whole count of such packets would use less than one such part of its cap.
const LIGHT: u128 = 64;
/// An honest bundle is answered sooner, even from across the world.
const LINGER: Duration = Duration::from_millis(1_500);
/// How long the smallest share takes to grow back into the largest.
const RECOVERY: Duration = Duration::from_secs(60);
/// Holding a whole lane for one second too long adds this many seconds of recovery. It keeps a jammer that
/// fills its smallest share from ever getting more.
const PENALTY: u128 = 16;
/// A tally outlasts its use by this long, since starting one goes through every bundle in flight.
const TALLY_KEPT: Duration = Duration::from_secs(10);

/// An upstream party, and the lane that it sends on.
pub(super) type Key = (Party, LaneId);

#[derive(Debug, Default)]
pub(super) struct Shares {
    /// When each share that has shrunk will be whole again.
    restored_at: HashMap<Key, Time>,
    tally: Option<Tally>,
    /// The packets that each party has with each ILP client.
    at_clients: HashMap<(Party, Name), u32>,
}

#[derive(Debug, Default)]
struct Tally {
    flying: HashMap<Key, Load>,
    used_at: Time,
}

/// The largest bundle that an idle lane takes from one party.
pub(crate) fn largest_bundle(limits: &Limits) -> Total {
    Total(limits.cap.0 * MAX_SHARE / WHOLE)
}

impl Shares {
    /// `flying` is all that the lane has in flight, and `flights` are all that any lane has.
    pub fn allows(
        &mut self,
        now: Time,
        key: Key,
        limits: &Limits,
        (flying, load): (Load, Load),
        flights: impl Iterator<Item = (Key, Load)>,
    ) -> bool {
        let lost = self
            .restored_at
            .get(&key)
            .map_or(0, |at| (MAX_SHARE - MIN_SHARE) * at.since(now).as_micros() / RECOVERY.as_micros());
        let fits = |own: u128, more: u128, all: u128, cap: u128| {
            own + more <= (cap.saturating_sub(all - own) * (MAX_SHARE - lost)).div_ceil(WHOLE)
        };
        let is_light =
            load.value.0 * u128::from(limits.count) < limits.cap.0 / LIGHT * u128::from(load.count);
        let count = limits.count - if is_light && flying.count > 0 { limits.count / 4 } else { 0 };
        let fits_beside = |own: Load| {
            fits(own.value.0, load.value.0, flying.value.0, limits.cap.0)
                && fits(own.count.into(), load.count.into(), flying.count.into(), count.into())
        };
        // At worst, all that is in flight is the party's own.
        if fits_beside(flying) {
            return true;
        }
        let tally = self.tally.get_or_insert_with(|| Tally::of(flights));
        tally.used_at = now;
        fits_beside(tally.flying.get(&key).copied().unwrap_or_default())
    }

    /// `flying` of the client's `places` are taken, by any party.
    pub fn allows_at_client(&self, key: (Party, Name), flying: u32, places: u32) -> bool {
        let own = self.at_clients.get(&key).copied().unwrap_or(0);
        let left = u128::from(places.saturating_sub(flying.saturating_sub(own)));
        u128::from(own) < (left * MAX_SHARE).div_ceil(WHOLE)
    }

    pub fn take_at_client(&mut self, key: (Party, Name)) {
        *self.at_clients.entry(key).or_default() += 1;
    }

    pub fn give_back_at_client(&mut self, key: (Party, Name)) {
        let own = self.at_clients.get_mut(&key).expect("every flight to a client is counted");
        *own -= 1;
        if *own == 0 {
            self.at_clients.remove(&key);
        }
    }

    pub fn take(&mut self, now: Time, key: Key, load: Load) {
        self.tally.take_if(|tally| now >= tally.used_at + TALLY_KEPT);
        self.tally.iter_mut().for_each(|tally| tally.add(key, load));
    }

    pub fn give_back(&mut self, now: Time, key: Key, limits: Option<&Limits>, load: Load, since: Time) {
        self.tally.iter_mut().for_each(|tally| tally.remove(key, load));
        if let (Some(late), Some(limits)) = (now.since(since).checked_sub(LINGER), limits) {
            let restored_at = self.restored_at.entry(key).or_default();
            *restored_at = (now.max(*restored_at) + penalty(late, load, limits)).min(now + RECOVERY);
        }
        if self.restored_at.get(&key).is_some_and(|at| *at <= now) {
            self.restored_at.remove(&key);
        }
    }
}

impl Tally {
    fn of(flights: impl Iterator<Item = (Key, Load)>) -> Self {
        let mut tally = Self::default();
        flights.for_each(|(key, load)| tally.add(key, load));
        tally
    }

    fn add(&mut self, key: Key, load: Load) {
        self.flying.entry(key).or_default().add(load);
    }

    fn remove(&mut self, key: Key, load: Load) {
        let flying = self.flying.get_mut(&key).expect("a tally has every bundle in flight");
        flying.remove(load);
        if flying.count == 0 {
            self.flying.remove(&key);
        }
    }
}

fn penalty(late: Duration, load: Load, limits: &Limits) -> Duration {
    let by_value = load.value.0 * WHOLE / limits.cap.0.max(1);
    let by_count = u128::from(load.count) * WHOLE / u128::from(limits.count);
    let penalty = late.as_micros() * PENALTY * by_value.max(by_count).min(WHOLE) / WHOLE;
    Duration::from_micros(penalty.try_into().unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests {
    use tallow_money::Amount;
    use tallow_wire::PublicKey;

    use super::*;
    use crate::books::Books;

    /// One lane with a cap of 800, and its bundles in flight.
    struct Lane {
        shares: Shares,
        limits: Limits,
        flights: Vec<(Key, Load)>,
    }

    impl Lane {
        fn with_two_parties() -> (Self, Key, Key) {
            let mut books = Books::default();
            let [out, one, other] =
                [0, 1, 2].map(|byte| books.find_or_add(PublicKey([byte; 32]), "USD@hub".parse().unwrap()));
            let limits = Limits::for_hold(Total::whole(1600));
            let lane = Self { shares: Shares::default(), limits, flights: Vec::new() };
            (lane, (Party::Lane(one), out), (Party::Lane(other), out))
        }

        fn allows(&mut self, now: Time, key: Key, units: u32) -> bool {
            let mut flying = Load::default();
            self.flights.iter().for_each(|(_, load)| flying.add(*load));
            let loads = (flying, Load::of(Amount::whole(units), 1));
            self.shares.allows(now, key, &self.limits, loads, self.flights.iter().copied())
        }

        fn take(&mut self, now: Time, key: Key, units: u32) {
            let load = Load::of(Amount::whole(units), 1);
            self.shares.take(now, key, load);
            self.flights.push((key, load));
        }

        fn give_back_last(&mut self, now: Time, since: Time) {
            let (key, load) = self.flights.pop().unwrap();
            self.shares.give_back(now, key, Some(&self.limits), load, since);
        }
    }

    #[test]
    fn a_party_whose_bundles_linger_is_held_to_an_eighth_of_the_lane() {
        let (mut lane, jammer, other) = Lane::with_two_parties();
        assert!(!lane.allows(Time(0), jammer, 701));
        assert!(lane.allows(Time(0), jammer, 700));
        lane.take(Time(0), jammer, 700);
        assert!(lane.allows(Time(0), other, 80), "the others keep a share");

        let expiry = Time(10_000_000);
        lane.give_back_last(expiry, Time(0));
        assert!(!lane.allows(expiry, jammer, 101));
        assert!(lane.allows(expiry, other, 700));
        assert!(lane.allows(expiry + RECOVERY, jammer, 700));
    }

    #[test]
    fn free_packets_leave_their_own_party_room_for_those_that_pay() {
        let (mut lane, relay, _) = Lane::with_two_parties();
        lane.limits.count = 64;
        while lane.allows(Time(0), relay, 0) {
            lane.take(Time(0), relay, 0);
        }
        assert!(lane.allows(Time(0), relay, 1));
    }

    #[test]
    fn bundles_that_left_while_nothing_was_tallied_count_once_the_lane_is_crowded() {
        let (mut lane, one, other) = Lane::with_two_parties();
        for now in [Time(0), Time(0) + TALLY_KEPT] {
            lane.take(now, one, 300);
            lane.take(now, other, 400);
            assert!(lane.shares.tally.is_none());
            assert_eq!([50, 51].map(|units| lane.allows(now, one, units)), [true, false]);
            lane.give_back_last(now, now);
            assert_eq!([437, 438].map(|units| lane.allows(now, other, units)), [true, false]);
            lane.give_back_last(now, now);
        }
    }
}
