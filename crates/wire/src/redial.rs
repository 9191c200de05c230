//! How soon a process dials again, which is also how long another must wait to hear from it.

use std::time::Duration;

const MIN_PAUSE: Duration = Duration::from_millis(20);
/// The pause grows to this at once, and past it only for an endpoint that has been gone for minutes.
const USUAL_PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSE: Duration = Duration::from_secs(30);

/// The longest pause between two calls.
pub fn redial_pause(gone_for: Duration) -> Duration {
    (gone_for / 2).clamp(MIN_PAUSE, USUAL_PAUSE).max(gone_for / 120).min(MAX_PAUSE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pause_stays_within_a_second_for_two_minutes_and_then_grows() {
        let after = |seconds| redial_pause(Duration::from_secs(seconds));
        assert_eq!([after(0), after(2), after(120)], [MIN_PAUSE, USUAL_PAUSE, USUAL_PAUSE]);
        assert_eq!([after(1200), after(86_400)], [Duration::from_secs(10), MAX_PAUSE]);
    }
}
