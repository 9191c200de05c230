//! Two clocks, both given to the logic and never read by it.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Microseconds on one process's monotonic clock. It means nothing after a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

/// Milliseconds since 1970. It may be wrong, and may jump either way.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct WallTime(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    pub time: Time,
    pub wall: WallTime,
}

/// The first of the deadlines that are set.
pub fn earliest(deadlines: impl IntoIterator<Item = Option<Time>>) -> Option<Time> {
    deadlines.into_iter().flatten().min()
}

// Peers choose some of these values, so all the arithmetic saturates.
macro_rules! clock {
    ($clock:ty, $count:ident, $from:ident) => {
        impl $clock {
            /// Zero if `earlier` is later.
            pub fn since(self, earlier: Self) -> Duration {
                Duration::$from(self.0.saturating_sub(earlier.0))
            }
        }

        impl Add<Duration> for $clock {
            type Output = Self;
            fn add(self, span: Duration) -> Self {
                Self(self.0.saturating_add(span.$count().try_into().unwrap_or(u64::MAX)))
            }
        }

        impl Sub<Duration> for $clock {
            type Output = Self;
            fn sub(self, span: Duration) -> Self {
                Self(self.0.saturating_sub(span.$count().try_into().unwrap_or(u64::MAX)))
            }
        }
    };
}
clock!(Time, as_micros, from_micros);
clock!(WallTime, as_millis, from_millis);
