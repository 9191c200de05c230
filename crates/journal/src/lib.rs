//! A durable, mirrored log, and the process that runs a state machine on it.

mod disk;
mod gate;
mod history;
mod machine;
pub mod memory;
mod mirror;
mod process;
mod service;
mod settings;

pub use disk::{Completion, Disk, FileId, Write};
pub use gate::Gate;
pub use history::History;
pub use machine::{Checkpoint, Context, Entry, EntryKey, Journal, Machine, Position, Urgency};
pub use mirror::Mirror;
pub use process::{JournalStatus, MirrorStatus, Process};
pub use service::{Io, Service};
pub use settings::{Eager, JournalSettings, Sizes};
