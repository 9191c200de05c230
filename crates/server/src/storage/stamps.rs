//! The file in a node's data folder that holds its [`Stamps`].

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tallow_engine::{SettingsFile, Stamps, Taken};
use tallow_journal::FileId;
use tallow_wire::{TokenHash, sha256};

use super::{Device, Files, files};
use crate::clock::wall_time;
use crate::config::{ApiConfig, NodeConfig, hash_with_role, write_private};

const FILE: &str = "stamps.json";
/// In its place, format version 2 kept the settings that the folder last served with.
const BASELINE: &str = "baseline.toml";

pub struct StampFile {
    folder: PathBuf,
    stamps: Stamps,
}

/// A damaged value would pass for an edit.
#[derive(Serialize, Deserialize)]
struct Checked<'a> {
    sha256: String,
    #[serde(borrow)]
    stamps: &'a RawValue,
}

impl<'a> Checked<'a> {
    fn new(stamps: &'a RawValue) -> Self {
        Self { sha256: HEXLOWER.encode(&sha256(stamps.get().as_bytes())), stamps }
    }

    fn read(bytes: &[u8]) -> Option<Stamps> {
        let Checked { sha256, stamps } = serde_json::from_slice(bytes).ok()?;
        serde_json::from_str(stamps.get()).ok().filter(|_| sha256 == Checked::new(stamps).sha256)
    }
}

impl StampFile {
    /// Stamps that are missing or damaged are none, so the config beside them shows no edits.
    pub fn read(folder: &Path) -> Self {
        let has_log = |turn| !matches!(Files::new(folder.into()).size(FileId::Log(turn)), Ok(0));
        let stamps = match [FILE, BASELINE].map(|name| fs::read(folder.join(name))) {
            [Ok(stamps), _] => Checked::read(&stamps),
            [_, Ok(baseline)] => toml::from_slice(&baseline).ok().map(Stamps::of_baseline),
            _ if has_log(0) || has_log(1) => Some(Stamps::of_first_format(wall_time())),
            _ => Some(Stamps::new(wall_time())),
        };
        if stamps.is_none() {
            tracing::warn!("the data folder's record of the config is damaged, so the config shows no edits");
        }
        Self { folder: folder.into(), stamps: stamps.unwrap_or_else(|| Stamps::new(wall_time())) }
    }

    /// For a config that is written anew.
    pub fn clear(folder: &Path) -> anyhow::Result<()> {
        Self::create(folder, Stamps::of_new_config(wall_time()))
    }

    /// For a config that is copied, with any edits that have not been taken yet.
    pub fn copy(from: &Path, to: &Path) -> anyhow::Result<()> {
        Self::create(to, Self::read(from).stamps.copied())
    }

    fn create(folder: &Path, stamps: Stamps) -> anyhow::Result<()> {
        files::create_folder(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        Self { folder: folder.into(), stamps }.write()
    }

    pub fn stamp(&mut self, NodeConfig { api, node, process, .. }: &NodeConfig) -> SettingsFile {
        // A process that gets a standby becomes the first instance.
        let file =
            self.stamps.stamp(node.clone(), process.instance.unwrap_or(1), hash_tokens(api), wall_time());
        self.keep();
        file
    }

    pub fn look_at(&mut self, NodeConfig { api, node, .. }: &NodeConfig) {
        self.stamps.look_at(node, hash_tokens(api), wall_time());
        self.keep();
    }

    pub fn note_unchanged(&mut self) {
        self.stamps.note_unchanged(wall_time());
    }

    pub fn settle(&mut self, receipt: Taken) {
        self.stamps.settle(receipt);
        self.keep();
    }

    /// Older stamps still find the edits, so the node goes on.
    fn keep(&self) {
        if let Err(error) = self.write() {
            tracing::error!("{error:#}");
        }
    }

    fn write(&self) -> anyhow::Result<()> {
        let stamps = serde_json::value::to_raw_value(&self.stamps)?;
        write_private(&self.folder.join(FILE), serde_json::to_vec(&Checked::new(&stamps))?)?;
        fs::remove_file(self.folder.join(BASELINE)).ok();
        Ok(())
    }
}

fn hash_tokens(api: &ApiConfig) -> [Option<TokenHash>; 2] {
    let tokens = [(true, Some(&api.admin_token)), (false, api.read_token.as_ref())];
    tokens.map(|(is_admin, token)| Some(hash_with_role(is_admin, token?.as_str())))
}
