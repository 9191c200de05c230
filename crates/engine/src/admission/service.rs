//! Calls the payments at the front of each line, for as long as what they wait for is there.

use std::time::Duration;

use tallow_journal::EntryKey;
use tallow_wire::Time;

use super::applicant::{BUSY_RETRY_COST, Closing};
use super::line::{MAX_DELAY, Place};
use super::{Admission, Applicant, Bottleneck, CorridorId, MAX_OWN_PARTS, RECHECK, Seat};
use crate::books::LaneId;

/// From one line, in one round.
const MAX_BATCH: usize = 256;
/// Every new payment may have to pass that line.
const MAX_NODE_BATCH: usize = 4 * MAX_BATCH;
/// So many refusals take about as long as one try.
const REFUSALS_PER_TRY: usize = 32;
/// In one round.
pub(crate) const MAX_SHED: usize = REFUSALS_PER_TRY * MAX_BATCH;
/// How long a payment may wait to begin on a crawling corridor, where each of its tries will take as long again.
const CRAWL_WAIT: Duration = Duration::from_secs(2);

/// One line's part of a round.
pub(crate) struct Service {
    bottleneck: Bottleneck,
    /// In refusals.
    work_left: usize,
    last_called: Option<Place>,
}

/// What the payment that was called does.
#[derive(PartialEq, Eq)]
#[must_use]
pub(crate) enum Turn {
    /// It asks again, from its place at the front.
    Go,
    /// The same, although no room has come on this lane.
    GoWithoutRoom(LaneId),
    /// It tests its silent corridor, and then asks [`Admission::turn_after_probe`].
    Probe,
    /// The line stands until a later round.
    Wait,
    Refuse,
}

impl Admission {
    /// The lines that may move in this round. `lag` is the journal's.
    pub fn begin_services(&mut self, now: Time, lag: Duration, is_draining: bool) -> Vec<Service> {
        if self.journal_lag.watch(now, crate::switch::lag(lag, self.window.is_machine_full)) || is_draining {
            self.lines.values_mut().for_each(|line| line.wake_at = Some(now + RECHECK));
            return Vec::new();
        }
        let service = |&bottleneck| {
            let tries = if bottleneck == Bottleneck::Node { MAX_NODE_BATCH } else { MAX_BATCH };
            Service { bottleneck, work_left: REFUSALS_PER_TRY * tries, last_called: None }
        };
        self.lines.keys().map(service).collect()
    }

    /// The payment that [`Self::turn`] is for. `None` ends the service.
    pub fn call_next(&mut self, now: Time, service: &mut Service) -> Option<EntryKey> {
        let line = self.lines.get_mut(&service.bottleneck)?;
        let (place, key) = line.front()?;
        if service.last_called.replace(place) == Some(place) {
            line.wake_at = Some(now + RECHECK);
        } else if service.work_left < REFUSALS_PER_TRY {
            line.wake_at = Some(now);
        } else {
            return Some(key);
        }
        None
    }

    /// `has_room` is for a payment that waits for a lane.
    pub fn turn(
        &mut self,
        now: Time,
        service: &mut Service,
        (who, seat): (&Applicant, &mut Seat),
        has_room: bool,
    ) -> Turn {
        let bottleneck = service.bottleneck;
        if who.is_untouched && self.is_stale(now, bottleneck, who) {
            service.work_left -= 1;
            return Turn::Refuse;
        }
        service.work_left -= REFUSALS_PER_TRY;
        let line = self.lines.get_mut(&bottleneck).expect("it is being served");
        let wake_at = match bottleneck {
            Bottleneck::Lane(_) if has_room => return Turn::Go,
            Bottleneck::Lane(lane) if line.wake_at.is_some_and(|at| at <= now) => {
                return Turn::GoWithoutRoom(lane);
            }
            Bottleneck::Lane(_) => line.wake_at.or(Some(now + RECHECK)),
            Bottleneck::Window(id) if self.corridors[&id].has_room(now, who.remaining) => return Turn::Go,
            Bottleneck::Node if self.window.has_room(now) => {
                line.note_movement(now);
                self.window.note_wait(now, line.wait_of_front(now));
                return Turn::Go;
            }
            Bottleneck::Window(_) | Bottleneck::Node => None,
            Bottleneck::Turn if self.own_parts < MAX_OWN_PARTS => {
                line.note_movement(now);
                return Turn::Go;
            }
            Bottleneck::Turn => Some(now),
            Bottleneck::Silence(id) => match self.corridors[&id].probe_at() {
                None => return Turn::Go,
                Some(at) if now < at => Some(at),
                Some(_) => {
                    self.corridors.entry(id).or_default().probed(now, self.window.probe_delay(now));
                    if !who.is_closing {
                        return Turn::Probe;
                    }
                    // A closing is worth nothing either, so it is its own probe.
                    seat.begin_closing();
                    seat.closing = Closing::AsProbe;
                    return Turn::Go;
                }
            },
            Bottleneck::Retries => {
                // Other retries may be waiting out an outage, which refuses nothing.
                if seat.retry_cost == BUSY_RETRY_COST {
                    line.note_movement(now);
                }
                if let Some(corridor) = self.corridors.get(&who.corridor) {
                    seat.waive_retry_after_disk(who, corridor);
                }
                if seat.pay_retry(now, &mut self.retry_budget) {
                    return Turn::Go;
                }
                Some(now + RECHECK)
            }
        };
        line.wake_at = wake_at;
        Turn::Wait
    }

    /// A probe that needs no trip has its answer at once.
    pub fn turn_after_probe(&mut self, id: CorridorId) -> Turn {
        let Some(at) = self.corridors[&id].probe_at() else { return Turn::Go };
        self.lines.get_mut(&Bottleneck::Silence(id)).expect("it is being served").wake_at = Some(at);
        Turn::Wait
    }

    /// A backlog that came in quickly and leaves slowly would let its payments begin late, and end in part.
    fn is_stale(&self, now: Time, bottleneck: Bottleneck, front: &Applicant) -> bool {
        let line = &self.lines[&bottleneck];
        match bottleneck {
            Bottleneck::Node => self.window.longest_line(now).is_some_and(|longest| line.len() > 2 * longest),
            // One that has had a setback of its own must fail with that reason.
            Bottleneck::Window(id) | Bottleneck::Silence(id)
                if self.corridors[&id].is_crawling(now)
                    && front.setbacks == 0
                    && now >= front.taken_at + CRAWL_WAIT =>
            {
                true
            }
            Bottleneck::Window(id) if self.corridors[&id].is_busy() => line.wait_of_front(now) >= MAX_DELAY,
            Bottleneck::Window(_) => line.wait_of_front(now) >= MAX_DELAY * 2 && front.is_divisible,
            _ => false,
        }
    }
}
