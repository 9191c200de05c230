//! What a data folder remembers of the versions of the config that were read beside it.
//!
//! The journal keeps the stamp of the version that it last took. Stamps are deliberately not mirrored: they are lost
//! and restored with their folder, so they tell whether a file was edited from that version or comes from elsewhere.

use serde::{Deserialize, Serialize};
use tallow_wire::{TokenHash, encode, sha256};

use super::Settings;

const MAX_STAMPS: usize = 64;

/// A hash of the settings.
pub(crate) type Version = [u8; 32];

/// The `[node]` table of a config.
#[derive(Clone, Debug)]
pub struct SettingsFile {
    pub(crate) settings: Settings,
    pub(crate) stamp: Stamp,
    /// Oldest first.
    pub(crate) earlier: Vec<Stamp>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// Random.
    pub id: [u8; 16],
    pub version: Version,
    /// The config's own, each hashed with its role.
    pub api_tokens: Vec<TokenHash>,
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamps(Vec<Stamp>);

impl Stamps {
    /// For a folder from before stamps. Format version 2 kept the settings that it last saw, and version 1 nothing.
    pub fn inherit(baseline: Option<&Settings>) -> Self {
        Self(vec![Stamp { version: baseline.map(Settings::version).unwrap_or_default(), ..Stamp::default() }])
    }

    /// Notes a reading of the config. The stamps must be stored before the node is given the file.
    pub fn stamp(&mut self, settings: Settings, api_tokens: Vec<TokenHash>, id: [u8; 16]) -> SettingsFile {
        let stamp = Stamp { id, version: settings.version(), api_tokens };
        // Even the same version gets a new id, which no backup of the folder has.
        self.0.pop_if(|last| (last.version, &last.api_tokens) == (stamp.version, &stamp.api_tokens));
        self.0.drain(..self.0.len().saturating_sub(MAX_STAMPS));
        let earlier = self.0.clone();
        self.0.push(stamp.clone());
        SettingsFile { settings, stamp, earlier }
    }
}

/// For a node with no folder, whose every file is an edit of the last.
impl From<Settings> for SettingsFile {
    fn from(settings: Settings) -> Self {
        Stamps::default().stamp(settings, Vec::new(), [1; 16])
    }
}

impl SettingsFile {
    pub(crate) fn stamps(&self) -> impl Iterator<Item = &Stamp> {
        self.earlier.iter().chain([&self.stamp])
    }

    /// That from which it was edited.
    pub(crate) fn previous_version(&self) -> Option<Version> {
        self.earlier.iter().map(|stamp| stamp.version).rfind(|version| *version != self.stamp.version)
    }
}

impl Settings {
    pub(crate) fn version(&self) -> Version {
        sha256(&encode(self))
    }
}
