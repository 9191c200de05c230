//! Tells which processes share a machine.

use std::fs;

use tallow_journal::MachineId;
use tallow_wire::sha256;

/// Containers share their host's, as they share its disks' snapshots.
pub fn this_machine() -> Option<MachineId> {
    let boot_id = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    Some(MachineId(u64::from_le_bytes(*sha256(&boot_id).first_chunk()?)))
}
