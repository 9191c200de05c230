//! The hubs that this node cannot reach. No credit comes to their lanes meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_money::Name;
use tallow_wire::Time;

/// A takeover is over sooner.
const NOTICED_AFTER: Duration = Duration::from_millis(1_500);

/// Those of the connection, its handshake, the greeting, the hub's standing and the subscription.
const TRIPS_OF_A_CALL: u32 = 6;
const LONGEST_TRIP: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Outages {
    since: BTreeMap<Name, Time>,
    observed_at: Time,
    /// How long a call to each takes until the hub counts as up, by its last round trip.
    call_times: BTreeMap<Name, Duration>,
}

impl Outages {
    /// `silent` are the hubs that do not answer, each with a time by which it had stopped.
    pub fn observe(&mut self, now: Time, silent: impl Iterator<Item = (Name, Time)>) {
        let since = silent.map(|(hub, at)| (hub, self.since.get(&hub).copied().unwrap_or(at))).collect();
        (self.since, self.observed_at) = (since, now);
    }

    pub fn note_round_trip(&mut self, hub: Name, round_trip: Duration) {
        self.call_times.insert(hub, TRIPS_OF_A_CALL * round_trip.min(LONGEST_TRIP));
    }

    /// A hub that still seems to be down may be back since then.
    pub fn last_known(&self, now: Time, hub: Name) -> Time {
        now - self.call_times.get(&hub).copied().unwrap_or_default().min(now.since(Time(0)))
    }

    /// For how long the hub has been down, if it is.
    pub fn of(&self, now: Time, hub: Name) -> Option<Duration> {
        Some(now.since(*self.since.get(&hub)?)).filter(|age| *age >= NOTICED_AFTER)
    }

    pub fn was_down(&self, hub: Name) -> bool {
        self.of(self.observed_at, hub).is_some()
    }
}
