//! The file in a node's data folder that holds its [`Stamps`].

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tallow_engine::{SettingsFile, Stamps};
use tallow_journal::FileId;

use super::{Device, Files, files};
use crate::config::{NodeConfig, hash_with_role, random_bytes, write_private};

const FILE: &str = "stamps.json";
/// In its place, format version 2 kept the settings that the folder last saw.
const BASELINE: &str = "baseline.toml";

pub struct StampFile {
    folder: PathBuf,
    stamps: Stamps,
}

impl StampFile {
    /// Stamps that are missing or damaged are none, so the config beside them shows no edits.
    pub fn read(folder: &Path) -> Self {
        let has_log = |turn| !matches!(Files::new(folder.into()).size(FileId::Log(turn)), Ok(0));
        let stamps = match [FILE, BASELINE].map(|name| fs::read(folder.join(name))) {
            [Ok(stamps), _] => serde_json::from_slice(&stamps).ok(),
            [_, Ok(baseline)] => toml::from_slice(&baseline).ok().map(|it| Stamps::inherit(Some(&it))),
            _ if has_log(0) || has_log(1) => Some(Stamps::inherit(None)),
            _ => Some(Stamps::default()),
        };
        if stamps.is_none() {
            tracing::warn!("the data folder's record of the config is damaged, so the config shows no edits");
        }
        Self { folder: folder.into(), stamps: stamps.unwrap_or_default() }
    }

    /// For a config that is written anew. Creates the data folder if it is missing.
    pub fn clear(folder: &Path) -> anyhow::Result<()> {
        files::create_folder(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        Self { folder: folder.into(), stamps: Stamps::default() }.write()
    }

    pub fn stamp(&mut self, NodeConfig { api, node, .. }: &NodeConfig) -> SettingsFile {
        let tokens = [(true, Some(&api.admin_token)), (false, api.read_token.as_ref())].into_iter();
        let tokens = tokens.filter_map(|(is_admin, token)| Some(hash_with_role(is_admin, token?.as_str())));
        let file = self.stamps.stamp(node.clone(), tokens.collect(), random_bytes());
        // A stamp that is lost matters only if the file is edited again before a start, so the node goes on.
        if let Err(error) = self.write() {
            tracing::error!("{error:#}");
        }
        file
    }

    fn write(&self) -> anyhow::Result<()> {
        write_private(&self.folder.join(FILE), serde_json::to_vec(&self.stamps)?)?;
        fs::remove_file(self.folder.join(BASELINE)).ok();
        Ok(())
    }
}
