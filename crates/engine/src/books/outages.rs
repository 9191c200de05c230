//! The hubs that this node cannot reach. No credit comes to their lanes meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_money::Name;
use tallow_wire::Time;

/// A takeover is over sooner.
const NOTICED_AFTER: Duration = Duration::from_millis(1_500);

#[derive(Debug, Default)]
pub(crate) struct Outages {
    since: BTreeMap<Name, Time>,
    observed_at: Time,
}

impl Outages {
    /// `silent` are the hubs that do not answer, each with a time by which it had stopped.
    pub fn observe(&mut self, now: Time, silent: impl Iterator<Item = (Name, Time)>) {
        let since = silent.map(|(hub, at)| (hub, self.since.get(&hub).copied().unwrap_or(at))).collect();
        *self = Self { since, observed_at: now };
    }

    /// For how long the hub has been down, if it is.
    pub fn of(&self, now: Time, hub: Name) -> Option<Duration> {
        Some(now.since(*self.since.get(&hub)?)).filter(|age| *age >= NOTICED_AFTER)
    }

    pub fn was_down(&self, hub: Name) -> bool {
        self.of(self.observed_at, hub).is_some()
    }
}
