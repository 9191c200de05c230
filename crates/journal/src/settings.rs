//! What a journal is told when its process starts.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::{Endpoint, SecretKey, WallTime};

use crate::MachineId;

/// Which copies a commit waits for while all are well. The others follow in batches, and stand in for a late one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Eager {
    /// The own disk if it votes, and every mirror but the last.
    OwnDisk,
    /// The mirrors, each of which shares one sync among many journals.
    #[default]
    Mirrors,
}

/// How large things grow before they are recycled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sizes {
    /// Every write to the log starts at a multiple of this, so that it cannot tear an earlier one.
    pub sector_bytes: usize,
    /// No checkpoint is taken before this much follows the last one.
    pub log_bytes: usize,
}

impl Sizes {
    pub const REAL: Self = Self { sector_bytes: 4096, log_bytes: 512 << 10 };
    /// For simulated disks: little memory, and frequent checkpoints.
    pub const SMALL: Self = Self { sector_bytes: 64, log_bytes: 8 << 10 };
}

#[derive(Clone, Debug)]
pub struct JournalSettings {
    /// Names the journal at its mirrors, and seals it.
    pub key: SecretKey,
    /// Where to look for the journal, and what a new one begins with: none, two or three, or with standbys three to five.
    pub mirrors: Vec<Endpoint>,
    /// Mirrors that may take the place of a lost one.
    pub spares: Vec<Endpoint>,
    /// A mirror on this machine that carries commits to the others, along with those of other journals.
    pub gateway: Option<Endpoint>,
    /// Random, and new at every start. It tells twins apart, and keeps their sealing keys apart.
    pub entropy: u64,
    /// Random and secret. Books that have no [day keys](crate::DayKeys) yet begin them with it.
    pub first_day_key: [u8; 32],
    pub eager: Eager,
    pub sizes: Sizes,
    /// Starts from the one copy that is left when two are lost or old, though it may lack the last commits.
    pub accept_loss: bool,
    /// With that: the time of the backup that the operator has restored, if any.
    pub lost_from: Option<WallTime>,
    /// The store may have had a later point than that.
    pub has_older_point: bool,
    /// Whether the driver runs a [`Keeper`](crate::backup::Keeper) from the start.
    pub has_backup: bool,
    /// A number that tells its store from any other.
    pub store: u32,
    /// Whether a new journal is begun if no copy has one. Otherwise the copies count as lost.
    pub may_begin: bool,
    /// The number of the epoch that this process had before it started again by itself. No operator has chosen that
    /// start, so without standbys it gives way to any later one.
    pub resumes: Option<u64>,
    /// Set if other processes run this journal too, as its standbys or its primary.
    pub standby: Option<StandbySettings>,
    /// None if it is not known to share a machine with any mirror.
    pub machine: Option<MachineId>,
    /// How long that machine had been up when this run's monotonic clock began.
    pub started: Option<Duration>,
}

#[derive(Clone, Debug)]
pub struct StandbySettings {
    /// See [`Instance`](tallow_wire::Instance).
    pub instance: u8,
    pub addresses: String,
    /// It has just stepped down, so it leaves the journal to another instance if one will have it.
    pub yields: bool,
}

impl StandbySettings {
    /// That of the instance with this number.
    pub(crate) fn address(&self, instance: u8) -> Option<&str> {
        self.addresses.split(',').nth(usize::from(instance).checked_sub(1)?).map(str::trim)
    }
}

impl JournalSettings {
    /// A process without standbys becomes instance 1 when it is given one.
    pub(crate) fn instance(&self) -> u8 {
        self.standby.as_ref().map_or(1, |standby| standby.instance)
    }

    pub fn new(key: SecretKey, mirrors: Vec<Endpoint>, entropy: u64) -> Self {
        Self {
            first_day_key: key.derive("day keys"),
            key,
            mirrors,
            entropy,
            eager: Eager::default(),
            sizes: Sizes::REAL,
            accept_loss: false,
            lost_from: None,
            has_older_point: false,
            has_backup: false,
            store: 0,
            may_begin: true,
            resumes: None,
            standby: None,
            machine: None,
            started: None,
            spares: Vec::new(),
            gateway: None,
        }
    }
}
