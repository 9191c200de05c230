//! Stand-ins that live in memory, for the simulator and for testing a [`Machine`](crate::Machine) alone.

mod bench;
mod bucket;
mod disk;
mod history;
mod shelved;

pub use bench::{Bench, MemoryJournal, RecordingNetwork};
pub use bucket::{MemoryBucket, Objects};
pub use disk::MemoryDisk;
pub use history::MemoryHistory;
pub use shelved::ShelvedHistory;
