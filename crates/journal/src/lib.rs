//! A durable, mirrored log, and the process that runs a state machine on it.

pub mod backup;
mod batches;
mod boot;
mod channel;
mod clock;
mod day_keys;
mod disk;
mod epoch;
mod failure;
mod gate;
mod history;
mod log;
mod machine;
pub mod memory;
mod mirror;
mod parcel;
mod process;
mod protocol;
mod seal;
mod service;
mod settings;
mod store;
mod watch;

pub use boot::{Boot, BootTime};
pub use day_keys::DayKeys;
pub use disk::{Completion, Disk, FileId, Write};
pub use failure::{is_damage, is_fenced, is_outgrown, is_twin};
pub use gate::Gate;
pub use history::{History, index_more};
pub use machine::{
    BackedUp, Checkpoint, Context, Entry, EntryKey, Journal, LaterRecords, Lookup, Machine, Position,
    Urgency, Whereabouts,
};
pub use mirror::{GatewaySettings, Mirror, MirrorLoad};
pub use process::{
    BackupStatus, DiskStatus, JournalStatus, LostWindow, MirrorChange, MirrorLists, MirrorStatus, Process,
    StandbyStatus, host_of, mirrors_needed, read_tail,
};
pub use protocol::MachineId;
pub use service::{Heard, Io, Service};
pub use settings::{Eager, JournalSettings, Sizes, StandbySettings};
pub use watch::Watch;
