//! The `[node]` settings from which the config beside this data folder was edited.
//!
//! The journal keeps the version that it last read, and mirrors keep that safe. This copy is deliberately not
//! mirrored: it is lost and restored with the config, so a fresh or an old config shows no edits against it.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Context;
use tallow_engine::Settings;
use tallow_journal::FileId;

use super::{DataFolder, Device, files};
use crate::config::write_private;

#[derive(Clone)]
pub struct Baseline(PathBuf);

impl Baseline {
    /// Creates the data folder if it is missing.
    pub fn at(data: &Path) -> anyhow::Result<Self> {
        files::create_folder(data).with_context(|| format!("cannot make {}", data.display()))?;
        Ok(Self(data.join("baseline.toml")))
    }

    /// An empty folder takes `file` for its baseline, before it holds anything else. One that has a journal and no
    /// baseline has seen the version that the journal last read.
    pub fn read(&self, data: &DataFolder, file: &Settings) -> anyhow::Result<Option<Settings>> {
        let damaged = || format!("cannot read {}: delete it to go on without it", self.0.display());
        let has_log = |turn| !matches!(data.files().size(FileId::Log(turn)), Ok(0));
        match fs::read_to_string(&self.0) {
            Ok(text) => toml::from_str(&text).ok().with_context(damaged).map(Some),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error).with_context(damaged),
            Err(_) if has_log(0) || has_log(1) => Ok(None),
            Err(_) => self.write(file).map(|()| Some(file.clone())),
        }
    }

    pub fn write(&self, settings: &Settings) -> anyhow::Result<()> {
        let text = toml::to_string(settings)?;
        if fs::read_to_string(&self.0).is_ok_and(|old| old == text) {
            Ok(())
        } else {
            write_private(&self.0, text)
        }
    }
}
