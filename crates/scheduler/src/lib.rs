//! When a process runs a round, and in what order. It reads no clock and never sleeps, so the server and the simulator
//! both run it.

mod intake;
mod pace;

pub use intake::Intake;
pub use pace::{LONGEST_ROUND_MS, Pace, Shortage, Ticks};
