//! A durable, mirrored log, and the process that runs a state machine on it.

mod gate;
mod machine;

pub use gate::Gate;
pub use machine::{Checkpoint, Context, Entry, EntryKey, Journal, Machine, Position, Urgency};
