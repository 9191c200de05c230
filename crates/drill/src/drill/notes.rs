//! What a drill keeps on disk about itself, so that it can rejoin its run after a power cut.

use std::fs;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallow_server::config::write_private;
use tallow_wire::{WallTime, decode, encode};

#[derive(Clone)]
pub struct Notes(PathBuf);

type Start = ([u8; 32], WallTime);

impl Notes {
    pub fn in_run(dir: &Path) -> Self {
        Self(dir.join("drill"))
    }

    pub fn start(&self) -> Option<WallTime> {
        self.read::<Start>("start").map(|(_, start)| start)
    }

    /// The start, if these are the notes of that run.
    pub fn start_of(&self, run: [u8; 32]) -> Option<WallTime> {
        self.read::<Start>("start").filter(|(noted, _)| *noted == run).map(|(_, start)| start)
    }

    pub fn set_start(&self, run: [u8; 32], start: WallTime) -> anyhow::Result<()> {
        self.write("start", &(run, start))
    }

    pub fn read<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        decode(&fs::read(self.0.join(name)).ok()?).ok()
    }

    /// Whole and durably.
    pub fn write(&self, name: &str, note: &impl Serialize) -> anyhow::Result<()> {
        write_private(&self.0.join(name), encode(note))
    }
}
