//! What a data folder remembers of the config beside it: each edit that it has seen, until the journal has taken it.
//!
//! This is deliberately not mirrored. It is lost and restored with its folder, so a config that is fresh, comes from
//! a backup or has fallen behind at a standby shows only the edits that were made to it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallow_wire::{TokenHash, WallTime};

use super::{Marks, Place, Settings};

/// Of one entry. It is more than the journal keeps, so that the two can be matched.
const MAX_STEPS: usize = 1_024;

/// The values that an entry has had, oldest first, each with the number of the reading or filing that ended it.
/// Those are numbered by their time, unless that has gone back.
pub(crate) type Trail = Vec<(Marks, u64)>;

/// A config's admin token and its read token, each hashed with its role.
pub type ApiTokens = [Option<TokenHash>; 2];

/// One reading of a config.
#[derive(Clone, Debug)]
pub struct SettingsFile {
    pub(crate) settings: Settings,
    pub(crate) instance: u8,
    pub(crate) stamps: Seen,
}

/// Says that the journal has the edits up to a reading.
#[derive(Clone, Copy, Debug)]
pub struct Taken {
    pub(crate) reading: u64,
    pub(crate) filing: u64,
}

/// Where in the journal's filings a folder's trails begin.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Since {
    Filing(u64),
    /// The journal has yet to take a config from this folder.
    Time(WallTime),
    /// There is no folder, so every config is an edit of the journal's copy.
    Always,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seen {
    pub since: Since,
    pub is_of_first_format: bool,
    /// The first config that the folder saw had just been written, and so is no backup.
    #[serde(default)]
    pub began_new: bool,
    /// The last that the journal took, and those since.
    pub readings: Vec<u64>,
    /// In an order in which their edits are valid.
    pub trails: Arc<Vec<(Place, Trail)>>,
    /// Each with the reading that brought it. The last are the config's now.
    pub api_tokens: Vec<(ApiTokens, u64)>,
    /// Those that a process has run with. Any others may be another instance's, in a config that was copied.
    pub used_tokens: Vec<(ApiTokens, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stamps {
    last: Option<Settings>,
    seen: Seen,
    /// When the config was last found to be as at its last reading.
    #[serde(skip)]
    unchanged_at: u64,
}

impl Stamps {
    /// For a folder that has never seen a config.
    pub fn new(now: WallTime) -> Self {
        Self { last: None, seen: Seen::new(Since::Time(now)), unchanged_at: 0 }
    }

    /// For one whose config has just been written.
    pub fn of_new_config(now: WallTime) -> Self {
        Self { seen: Seen { began_new: true, ..Seen::new(Since::Time(now)) }, ..Self::new(now) }
    }

    /// Format version 1 kept nothing.
    pub fn of_first_format(now: WallTime) -> Self {
        Self { seen: Seen { is_of_first_format: true, ..Seen::new(Since::Time(now)) }, ..Self::new(now) }
    }

    /// Format version 2 kept the settings that the folder last served with.
    pub fn of_baseline(baseline: Settings) -> Self {
        Self { last: Some(baseline), ..Self::new(WallTime(0)) }
    }

    /// For another instance's folder, which gets a copy of the config.
    pub fn copied(mut self) -> Self {
        self.seen.used_tokens.clear();
        self
    }

    /// Notes a reading of the config that the process goes by.
    pub fn stamp(
        &mut self,
        settings: Settings,
        instance: u8,
        api_tokens: ApiTokens,
        now: WallTime,
    ) -> SettingsFile {
        self.look_at(&settings, api_tokens, now);
        let reading = self.seen.reading();
        note_tokens(&mut self.seen.used_tokens, api_tokens, reading);
        SettingsFile { settings, instance, stamps: self.seen.clone() }
    }

    /// The next edit is then known to be later than this.
    pub fn note_unchanged(&mut self, now: WallTime) {
        self.unchanged_at = now.0;
    }

    /// Notes a reading that is put to no use.
    pub fn look_at(&mut self, settings: &Settings, api_tokens: ApiTokens, now: WallTime) {
        let seen = &mut self.seen;
        if (seen.reading() + 1..now.0).contains(&self.unchanged_at) {
            push(&mut seen.readings, self.unchanged_at);
        }
        let reading = now.0.max(seen.reading() + 1);
        push(&mut seen.readings, reading);
        if let Some(last) = self.last.replace(settings.clone()) {
            let mut trails = BTreeMap::from_iter(seen.trails.iter().cloned());
            for place in settings.compare_with(&last).flatten().flat_map(|it| last.places_set_by(&it)) {
                let step = (last.entry(&place).marks(), reading);
                push(trails.entry(place).or_default(), step);
            }
            let mut trails = Vec::from_iter(trails);
            trails.sort_by_cached_key(|(place, _)| settings.entry(place).rank());
            seen.trails = trails.into();
        }
        note_tokens(&mut seen.api_tokens, api_tokens, reading);
    }

    /// Forgets the edits that the journal has. If a crash comes first, the journal itself knows that it has them.
    pub fn settle(&mut self, Taken { reading, filing }: Taken) {
        let seen = &mut self.seen;
        (seen.since, seen.is_of_first_format) = (Since::Filing(filing), false);
        seen.readings.retain(|it| *it >= reading);
        let later = |(place, trail): &(Place, Trail)| {
            let taken = trail.partition_point(|(_, until)| *until <= reading);
            (taken < trail.len()).then(|| (place.clone(), trail[taken..].to_vec()))
        };
        seen.trails = Vec::from_iter(seen.trails.iter().filter_map(later)).into();
        for tokens in [&mut seen.api_tokens, &mut seen.used_tokens] {
            tokens.drain(..tokens.partition_point(|(_, from)| *from <= reading).saturating_sub(1));
        }
    }
}

impl Seen {
    pub fn reading(&self) -> u64 {
        self.readings.last().copied().unwrap_or(0)
    }

    /// Those of the config that a new or restored folder found beside it. It may be a backup of any age.
    pub fn found_tokens(&self) -> ApiTokens {
        let is_found = matches!(self.since, Since::Time(_)) && !self.began_new;
        self.api_tokens.first().filter(|_| is_found).map(|(tokens, _)| *tokens).unwrap_or_default()
    }

    fn new(since: Since) -> Self {
        Self {
            since,
            is_of_first_format: false,
            began_new: false,
            readings: Vec::new(),
            trails: Arc::default(),
            api_tokens: Vec::new(),
            used_tokens: Vec::new(),
        }
    }
}

impl From<Settings> for SettingsFile {
    fn from(settings: Settings) -> Self {
        Self { settings, instance: 1, stamps: Seen::new(Since::Always) }
    }
}

fn note_tokens(earlier: &mut Vec<(ApiTokens, u64)>, tokens: ApiTokens, reading: u64) {
    if earlier.last().is_none_or(|(last, _)| *last != tokens) {
        push(earlier, (tokens, reading));
    }
}

fn push<T>(steps: &mut Vec<T>, step: T) {
    steps.push(step);
    steps.drain(..steps.len().saturating_sub(MAX_STEPS));
}
