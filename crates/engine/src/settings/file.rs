//! Settings on their way from a file to the journal, which is their only home.

use super::{Change, Settings};
use crate::business::ApiTokens;

/// Entries that one message names.
const MAX_NAMED: usize = 20;

/// What a journal begins with.
#[derive(Clone, Debug, Default)]
pub struct Seed {
    pub settings: Settings,
    pub tokens: ApiTokens,
}

impl From<Settings> for Seed {
    fn from(settings: Settings) -> Self {
        Self { settings, tokens: ApiTokens::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Versions {
    /// Each of the operator's changes adds one, and a restore leaps.
    pub current: u64,
    /// The last that was the same as a file with no version.
    pub applied: u64,
}

impl Versions {
    /// The journal is new, or of a release that kept none.
    pub const NONE: Self = Self { current: 0, applied: 0 };
    pub const FIRST: u64 = 1;
}

/// Settings to take the place of those in force. If it lists no account, the accounts stay as they are.
#[derive(Clone, Debug, Default)]
pub struct Proposal {
    pub settings: Settings,
    /// It is refused if it differs in an entry that has changed since. The default is the last that was applied.
    pub version: Option<u64>,
    /// Of a file with no version, by which it is known if it comes again.
    pub digest: Option<tallow_journal::EntryKey>,
    /// The accounts that it does not list stay open.
    pub keeps_other_accounts: bool,
    /// Overwrites such entries too.
    pub force: bool,
    pub dry_run: bool,
}

impl From<Settings> for Proposal {
    fn from(settings: Settings) -> Self {
        Self { settings, ..Self::default() }
    }
}

/// What a [`Proposal`] has changed, or would change.
#[derive(Clone, Debug, Default)]
pub struct Difference {
    /// Of the settings afterwards.
    pub version: u64,
    pub count: usize,
    /// The first of those entries, each before and after.
    pub shown: Vec<(Change, Change)>,
    /// Those that it does not list, and that were left alone.
    pub unlisted_accounts: usize,
}

/// It leaves out their values, some of which are secrets.
pub fn name_entries(all: &[Change]) -> String {
    let more = all.len().saturating_sub(MAX_NAMED);
    let mut entries: Vec<_> = all.iter().take(MAX_NAMED).map(|entry| entry.place().join(".")).collect();
    entries.extend((more > 0).then(|| format!("and {more} more")));
    entries.join(", ")
}
