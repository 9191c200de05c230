//! Tells a far receiver from a queue: a trip that takes as long with half as many payments under way is distance.

use std::time::Duration;

use tallow_wire::Time;

/// In seconds. A trip of this length is trouble, however steady.
pub(super) const LONGEST_DISTANCE: f32 = 2.0;
/// Trips are alike if they differ by no more than this share.
const ALIKE: f32 = 0.05;
/// By how many the like trips must outweigh the others, which count double.
const LEAST_LEAD: u8 = 8;
const MOST_LEAD: u8 = 32;

#[derive(Debug, Default)]
pub(super) struct Distance {
    shown: f32,
    run: Run,
}

/// Trips that were like the first of them.
#[derive(Debug, Default)]
struct Run {
    took: f32,
    since: Time,
    lead: u8,
    least_crowd: usize,
    most_crowd: usize,
}

/// A corridor's distance, or zero if it has shown none, and how many trips this reading stands for.
pub(super) struct Reading {
    pub seconds: f32,
    pub trips: u8,
}

impl Distance {
    /// The node had a `crowd` of payments under way when this one began, itself included.
    pub fn watch(&mut self, now: Time, took: Duration, crowd: usize) -> Reading {
        let (took, run, mut trips) = (took.as_secs_f32(), &mut self.run, 1);
        self.shown = self.shown.min(took);
        if run.lead == 0 {
            *run = Run { took, since: now, lead: 0, least_crowd: crowd, most_crowd: crowd };
        }
        if (took - run.took).abs() > ALIKE * run.took {
            run.lead = run.lead.saturating_sub(2);
        } else {
            run.lead = MOST_LEAD.min(run.lead + 1);
            (run.least_crowd, run.most_crowd) = (run.least_crowd.min(crowd), run.most_crowd.max(crowd));
            // Payments that travel together are alike in any queue.
            let has_lasted = now.since(run.since).as_secs_f32() >= took;
            let is_steady = has_lasted && run.lead >= LEAST_LEAD && run.most_crowd >= 2 * run.least_crowd;
            if is_steady && took < LONGEST_DISTANCE {
                (self.shown, trips) = (took, std::mem::take(&mut run.lead));
            }
        }
        Reading { seconds: self.shown, trips }
    }
}
