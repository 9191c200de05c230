//! Collections and counters that know nothing of payments.

pub mod allowance;
pub mod lazy_set;
pub mod slots;
pub mod snapshot;
pub mod timers;
