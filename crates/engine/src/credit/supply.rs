//! What a short account has had to give out in the last few seconds, which is the best guess at the next few.

use std::time::Duration;

use tallow_money::Total;
use tallow_wire::Time;

const WINDOW: Duration = Duration::from_secs(5);
/// A lane whose share buys this many large packets in that time can live on it.
const AMPLE_PACKETS: u128 = 4;
/// What was spent and what came in count half as much after this long.
const FLOWS_HALF_LIFE: Duration = Duration::from_secs(30);
/// An account pays its way while this much of what its lanes spend comes back.
const PAYS_ITS_WAY: f64 = 0.95;
/// An account has shrunk when it has less than this much of what it lately had.
const SHRUNK: f64 = 0.9;

#[derive(Default)]
pub struct Supply {
    income: SlidingSum,
    granted: SlidingSum,
    /// Of all the lanes that last wanted money.
    weight: u64,
    /// Since the shortage began, or the lanes last fell quiet.
    spent: f64,
    recouped: f64,
    peak: f64,
    noted_at: Time,
    spent_at: Time,
}

/// Sums for two fixed windows. The earlier counts for as much of it as a sliding one would cover.
#[derive(Default)]
struct SlidingSum {
    window: u128,
    current: Total,
    earlier: Total,
}

impl Supply {
    /// `granted` is what went to lanes, whether it was income or came back from other lanes.
    pub fn note(&mut self, now: Time, income: Total, granted: Total, weight: u64) {
        self.income.add(now, income);
        self.granted.add(now, granted);
        self.weight = weight;
        let span = now.since(std::mem::replace(&mut self.noted_at, now));
        let left = (-span.div_duration_f64(FLOWS_HALF_LIFE)).exp2();
        (self.spent, self.recouped) = (self.spent * left, (self.recouped + income.0 as f64) * left);
    }

    pub fn note_spent(&mut self, now: Time, amount: Total) {
        if now.since(self.spent_at) >= WINDOW {
            self.note_plenty(); // Nothing is draining away, and only spending would ever change the count.
        }
        if amount > Total::ZERO {
            (self.spent, self.spent_at) = (self.spent + amount.0 as f64, now);
        }
    }

    pub fn note_plenty(&mut self) {
        (self.spent, self.recouped, self.peak) = (0.0, 0.0, 0.0);
    }

    /// Whether the lanes' money comes back as they spend it, as a relay's does. `on_its_way` has not been given out yet.
    pub fn pays_its_way(&self, on_its_way: Total) -> bool {
        self.recouped + on_its_way.0 as f64 >= self.spent * PAYS_ITS_WAY
    }

    pub fn income(&self, now: Time) -> Total {
        self.income.at(now)
    }

    /// Notes all that the account has, in holds too, and says whether that is well under what it lately had.
    pub fn has_shrunk(&mut self, now: Time, stock: Total) -> bool {
        let left = (-now.since(self.noted_at).div_duration_f64(FLOWS_HALF_LIFE)).exp2();
        self.peak = (self.peak * left).max(stock.0 as f64);
        (stock.0 as f64) < self.peak * SHRUNK
    }

    /// Whether a lane of this weight can live on its share.
    pub fn is_ample(&self, now: Time, weight: u64, large: Total) -> bool {
        let needed = (large.0 * AMPLE_PACKETS).saturating_mul(self.weight.max(weight).into());
        self.granted.at(now).0.saturating_mul(weight.into()) >= needed
    }
}

impl SlidingSum {
    fn add(&mut self, now: Time, amount: Total) {
        *self = self.moved_to(now);
        self.current += amount;
    }

    fn at(&self, now: Time) -> Total {
        let (Self { current, earlier, .. }, whole) = (self.moved_to(now), WINDOW.as_millis());
        current + Total(earlier.0 / whole * (whole - now.since(Time(0)).as_millis() % whole))
    }

    fn moved_to(&self, now: Time) -> Self {
        let window = now.since(Time(0)).as_millis() / WINDOW.as_millis();
        match window - self.window {
            0 => Self { ..*self },
            1 => Self { window, current: Total::ZERO, earlier: self.current },
            _ => Self { window, ..Self::default() },
        }
    }
}
