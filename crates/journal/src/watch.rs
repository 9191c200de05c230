//! Measures how much of its time a process is kept from running, by how late a sleeper wakes.
//!
//! That sees a full run queue, a host's steal, a throttled container and a stopped process alike. A driver runs it apart
//! from the rounds, whose own length would look the same.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::Time;

/// Waking this late is a pause.
const PAUSE: Duration = Duration::from_millis(8);
/// Between looks during a spell. Otherwise they are 10 to 25 times as far apart, unevenly, so that no rhythm hides.
const TICK: Duration = Duration::from_millis(4);
/// A spell ends after this long with no pause. Otherwise a bad moment would be compared with the standby's calm after it.
const CALM: Duration = Duration::from_millis(300);
/// It also ends, once it is that long, if under one part in this many is lost.
const LEAST_PART: u32 = 10;
/// At this length, all that came before counts half.
const MEMORY: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Attention {
    #[default]
    None,
    /// A pause begins a spell.
    Glances,
    /// All of the time is a spell.
    Close,
}

/// A stretch of time that was watched closely.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Spell {
    pub span: Duration,
    pub lost: Duration,
    pub longest: Duration,
}

#[derive(Default)]
pub struct Watch {
    pub(crate) attention: Attention,
    pub(crate) spell: Option<Spell>,
    due: Option<Time>,
    paused_at: Time,
    glances: u32,
}

impl Spell {
    /// One pause is a hiccup, however long.
    pub fn lost_share(&self) -> f64 {
        self.lost.saturating_sub(self.longest).div_duration_f64(self.span.max(TICK))
    }
}

impl Watch {
    /// Whether [`Watch::wake`] is to be called now, though it has last returned None.
    pub fn needs_start(&self) -> bool {
        self.attention != Attention::None && self.due.is_none()
    }

    /// Returns when to wake next.
    pub fn wake(&mut self, now: Time) -> Option<Time> {
        let late = self.due.take().map_or(Duration::ZERO, |due| now.since(due));
        if self.attention == Attention::None {
            self.spell = None;
            return None;
        }
        let (pause, is_close) =
            (if late >= PAUSE { late } else { Duration::ZERO }, self.attention == Attention::Close);
        if is_close || !pause.is_zero() {
            self.spell.get_or_insert_default();
            self.paused_at = now;
        }
        if let Some(Spell { span, lost, longest }) = &mut self.spell {
            (*span, *lost, *longest) = (*span + TICK + late, *lost + pause, pause.max(*longest));
            while *span >= MEMORY {
                (*span, *lost, *longest) = (*span / 2, *lost / 2, *longest / 2);
            }
        }
        self.spell.take_if(|it| {
            !is_close && (now >= self.paused_at + CALM || it.span >= CALM.max(it.lost * LEAST_PART))
        });
        self.glances = (self.glances * 5 + 3) % 16;
        self.due = Some(now + TICK * self.spell.map_or(10 + self.glances, |_| 1));
        self.due
    }
}
