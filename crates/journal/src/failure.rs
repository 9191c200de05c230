//! Why a journal stops its process. Each message says what the operator can do.

use std::io;

use tallow_wire::{Malformed, PublicKey};

use crate::FileId;

const FENCED: &str = "fenced";
const TWIN: &str = "this instance number is in use";
const OUTGROWN: &str = "outgrown";
/// EIO from a bad sector, and EBADMSG and EUCLEAN from a file system's own checks.
const DAMAGE_ERRNOS: [i32; 3] = [5, 74, 117];

/// Whether a process halted because a newer copy of it runs.
pub fn is_fenced(cause: &str) -> bool {
    cause.starts_with(FENCED)
}

/// Whether a process halted because an earlier one still runs with its instance number.
pub fn is_twin(cause: &str) -> bool {
    cause.starts_with(TWIN)
}

/// Whether a standby halted because the journal has come to need a newer config or program than it started with.
pub fn is_outgrown(cause: &str) -> bool {
    cause.starts_with(OUTGROWN)
}

/// Whether a read failed because of the bytes themselves, so that writing them again is the cure. A missing
/// permission or file descriptor says nothing against them.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
        || error.raw_os_error().is_some_and(|errno| DAMAGE_ERRNOS.contains(&errno))
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(
        "a journal needs no mirrors, or two or three different ones, or with standbys three to five; at most 16 spares; \
         and no mirror that is a spare too"
    )]
    MirrorCount,
    #[error(
        "with standbys the data folder does not vote, so the journal needs {needed} mirrors to keep all its copies. On \
         {host} run `tallow init-mirror --address {host}:PORT --client {key}`, start that mirror, and add the line that \
         it prints to `mirrors` in this config. If one runs there already, name it by that host"
    )]
    TooFewCopies { needed: usize, host: String, key: PublicKey },
    #[error(
        "the journal has two mirrors and counts on the data folder of instance {writer}, but a standby now needs three. \
         On {host} run `tallow init-mirror --address {host}:PORT --client {key}`, start that mirror, and add the line \
         that it prints to `mirrors` in every config. Then reload instance {writer}, or start it with this program"
    )]
    TwoMirrors { writer: u8, host: String, key: PublicKey },
    #[error("the gateway cannot be one of the journal's mirrors or spares")]
    GatewayIsMirror,
    #[error("a standby follows the journal at its mirrors, so it needs three")]
    StandbyWithoutMirrors,
    #[error("cannot write {0}: {1}; repair the disk or free some space, then start again")]
    Write(FileId, io::Error),
    #[error("cannot read {0}: {1}")]
    Read(FileId, io::Error),
    #[error("the journal has format version {0}, which this program cannot read; run a newer one")]
    Version(u8),
    #[error("the journal is damaged before its tail, and only a mirror can repair that")]
    Damaged,
    #[error("the journal does not open with this key; use the key that wrote it")]
    WrongKey,
    #[error("the journal cannot be replayed by this version of the program, with these settings: {}", .0.0)]
    Replay(Malformed),
    #[error("{OUTGROWN}: the journal no longer fits this standby's program or settings: {}", .0.0)]
    Outgrown(Malformed),
    #[error("{FENCED}: mirror {0} serves a newer copy of this process; do not restart this one")]
    Fenced(PublicKey),
    #[error("{FENCED}: the backup is written by a newer copy of this process; do not restart this one")]
    FencedByBackup,
    #[error(
        "{TWIN}: another process runs with `process.instance = {0}`. If this machine replaces another instance's, give \
         it that one's number, which is its place in `public_address`"
    )]
    Twin(u8),
    #[error(
        "these books are old: the backup holds confirmed records that they lack; bring back the latest data, or \
         stop the other copy of this process, or run `tallow restore`"
    )]
    BackupAhead,
    #[error(
        "these books began empty, and the store has a backup of earlier ones; to take those, empty the data folder \
         and every mirror, and run `tallow restore`; to keep these, set another store"
    )]
    BackupOfEarlierBooks,
    #[error(
        "two copies of the journal are lost, old or no longer listed, and the last may lack confirmed \
         records; bring one back, or run `tallow restore`"
    )]
    TwoCopiesLost,
    #[error(
        "no copy has the journal, and nothing says that this is its first start; list the mirrors that hold it, \
         or to begin with empty books, create the file first-start beside the config"
    )]
    NoJournal,
    #[error("no copy of the archive is sound at byte {0}; restore one")]
    ArchiveLost(u64),
    #[error(
        "the history is newer than the journal, so confirmed records are missing; bring the journal back, or \
         run `tallow restore`"
    )]
    HistoryAhead,
    #[error(
        "{0} holds confirmed records that the other copies lack, or a last write that looks like them; if the others \
         have the books to keep, empty it; otherwise bring them back too, or empty them and run `tallow restore` if only \
         one copy is left"
    )]
    Forked(String),
    #[error("cannot use the history: {0}")]
    History(io::Error),
}

impl Failure {
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Read(_, error) if is_damage(error))
    }

    /// What cannot be read because of damage counts as missing.
    pub fn tolerate_damage<T: Default>(self) -> Result<T, Self> {
        if !self.is_damage() {
            return Err(self);
        }
        tracing::warn!(cause = %self, "the disk is damaged");
        Ok(T::default())
    }
}
