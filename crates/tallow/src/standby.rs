//! What `status` and `handover` say of a node's or a hub's instances.

use std::time::Duration;

use anyhow::Context;
use tallow_journal::JournalStatus;

use crate::exit::Exit;

pub const HANDOVER_TIMEOUT: Duration = Duration::from_secs(30);
pub const HANDOVER_POLL: Duration = Duration::from_millis(50);

pub fn rows(journal: &JournalStatus) -> Vec<[String; 2]> {
    let connected = journal.spares.iter().filter(|spare| spare.connected).count();
    let spares = ["Spares".into(), format!("{connected} of {} connected", journal.spares.len())];
    let mut rows = Vec::from_iter((!journal.spares.is_empty()).then_some(spares));
    let Some(standby) = journal.standby else { return rows };
    let role = if standby.is_standby { "a standby" } else { "the primary" };
    let takeover = if standby.can_take_over { "possible" } else { "not possible" };
    rows.extend([
        ["Instance".into(), format!("{}, {role}", standby.instance)],
        ["Standbys".into(), format!("{} ready, so a takeover is {takeover}", standby.warm_standbys)],
    ]);
    rows
}

/// The instance that is to step down.
pub fn check_handover(journal: &JournalStatus) -> anyhow::Result<u8> {
    let standby = journal.standby.context("there is no standby: add one with `tallow init-standby`");
    match standby.map_err(|cause| Exit::Refused.because(cause))? {
        standby if standby.can_hand_over() => Ok(standby.instance),
        _ => Err(Exit::Refused.because("no standby is ready to take over: see `tallow status`")),
    }
}

/// What to tell the operator, once this status shows that instance `old` has been replaced.
pub fn handed_over(old: u8, journal: &JournalStatus) -> Option<String> {
    match journal.standby? {
        it if it.instance != old && journal.waiting_for.is_none() => {
            Some(format!("Instance {} is the primary", it.instance))
        }
        // The new primary's API may be out of this machine's reach.
        it if it.instance == old && it.is_standby && it.has_primary => {
            Some(format!("Instance {old} is a standby"))
        }
        _ => None,
    }
}

pub fn handover_timed_out() -> anyhow::Error {
    Exit::Unknown.because("no other instance has been seen to take over: see `tallow status`")
}
