//! Tells a primary's mirrors that it is alive while its logic is too busy, or too short of a core, to do so.
//!
//! A busy thread gets only its share of a crowded machine, so a round of 20 ms can take a second. A thread that mostly
//! sleeps gets a core much sooner. It stops with its process or its machine, which is what a standby is there for.

use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};

use crate::connection::Line;

/// A primary ends a round more often than this unless it is held up, since it sends heartbeats.
const PERIOD: Duration = Duration::from_millis(250);
/// Rounds put the thread's alarm off, so it never wakes while they go on. They do so no more often than this.
const PUT_OFF_EVERY: Duration = Duration::from_millis(25);
/// Logic that has ended no round for this long has hung, and a standby should take over.
const MAX_STALL: Duration = Duration::from_secs(10);
const EMPTY_FRAME: [u8; 4] = [0; 4];

pub struct Pulse {
    rounds: Arc<LastRound>,
    /// `None` ends the thread.
    lines: Sender<Option<Weak<Line>>>,
}

struct LastRound {
    origin: Instant,
    ended_ms: AtomicU64,
    alarm: OwnedFd,
}

impl LastRound {
    fn age(&self) -> Duration {
        self.origin.elapsed().saturating_sub(Duration::from_millis(self.ended_ms.load(Relaxed)))
    }

    fn set_alarm(&self) {
        let period = PERIOD.try_into().expect("it is short");
        let times = Itimerspec { it_value: period, it_interval: period };
        timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &times).expect("a timer can be set");
    }
}

impl Pulse {
    pub fn start() -> io::Result<Self> {
        let (lines, new_lines) = mpsc::channel();
        let alarm = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let rounds = Arc::new(LastRound { origin: Instant::now(), ended_ms: AtomicU64::new(0), alarm });
        rounds.set_alarm();
        let watched = rounds.clone();
        thread::Builder::new().name("pulse".into()).spawn(move || beat(&watched, &new_lines))?;
        Ok(Self { rounds, lines })
    }

    /// For as long as the line lives.
    pub fn add(&self, line: Weak<Line>) {
        self.lines.send(Some(line)).ok();
    }

    pub fn note_round(&self) {
        if self.rounds.age() >= PUT_OFF_EVERY {
            self.rounds.ended_ms.store(self.rounds.origin.elapsed().as_millis() as u64, Relaxed);
            self.rounds.set_alarm();
        }
    }
}

impl Drop for Pulse {
    fn drop(&mut self) {
        self.lines.send(None).ok();
    }
}

fn beat(rounds: &LastRound, new_lines: &Receiver<Option<Weak<Line>>>) {
    let mut lines = Vec::<Weak<Line>>::new();
    while let Some(new) = new_lines.try_iter().collect::<Option<Vec<_>>>() {
        lines.retain(|line| line.strong_count() > 0);
        lines.extend(new);
        if (PERIOD..MAX_STALL).contains(&rounds.age()) {
            lines.iter().filter_map(Weak::upgrade).for_each(|line| line.send_empty_frame());
        }
        // If a signal ends the wait, the thread only looks early.
        _ = rustix::io::read(&rounds.alarm, &mut [0; 8]);
    }
}

impl Line {
    /// A fault is left for the logic to meet, and what the socket has no room for goes with the logic's next write.
    fn send_empty_frame(&self) {
        // The logic may have lost its core while it holds one session. The other mirror's is then free.
        if let Ok(mut tls) = self.tls.try_lock()
            && tls.writer().write_all(&EMPTY_FRAME).is_ok()
        {
            tls.write_tls(&mut &self.stream).ok();
        }
    }
}
