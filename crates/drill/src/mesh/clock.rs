//! The run's clock, on a real machine.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

pub use tallow_server::wall_time;
use tallow_wire::WallTime;

/// It shows zero until the run starts. Clones are one clock, which a change of the wall clock does not move.
#[derive(Clone, Debug, Default)]
pub struct RunClock(Arc<OnceLock<Instant>>);

impl RunClock {
    /// The start may be past or still to come. Only the first call counts.
    pub fn start_at(&self, start: WallTime) {
        let (now, wall) = (Instant::now(), wall_time());
        self.0.get_or_init(|| now + start.since(wall) - wall.since(start));
    }

    pub fn is_set(&self) -> bool {
        self.0.get().is_some()
    }

    pub fn now(&self) -> Duration {
        self.0.get().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// The wall time at which it started.
    pub fn epoch(&self) -> WallTime {
        wall_time() - self.now()
    }

    /// Only once the start is set.
    pub async fn sleep_until(&self, at: Duration) {
        tokio::time::sleep_until((*self.0.get().expect("the run has a start") + at).into()).await;
    }
}
