//! The file in a hub's data folder that says which operator its config names, and which it named before.

use std::fs;
use std::path::{Path, PathBuf};

use tallow_ledger::{Earlier, Naming};
use tallow_wire::PublicKey;

use crate::config::{ProcessConfig, write_private};

const FILE: &str = "operator";
const INHERITED: &str = "inherited";

pub struct OperatorFile {
    path: PathBuf,
    last: Option<PublicKey>,
    earlier: Earlier,
    has_standbys: bool,
}

impl OperatorFile {
    /// Comes before the folder is locked, which would make it look used. A file that is damaged says nothing.
    pub fn read(ProcessConfig { data, instance, .. }: &ProcessConfig) -> Self {
        let path = data.join(FILE);
        let text = fs::read_to_string(&path).unwrap_or_default();
        let (last, earlier) = text.split_once(' ').unwrap_or_default();
        let is_inherited = earlier == INHERITED || (!path.exists() && was_used(data));
        let earlier = earlier
            .parse()
            .map_or(if is_inherited { Earlier::Inherited } else { Earlier::Nothing }, Earlier::Key);
        Self { path, last: last.parse().ok(), earlier, has_standbys: instance.is_some() }
    }

    /// Notes a reading of the config.
    pub fn name(&mut self, key: PublicKey) -> Naming {
        if self.last != Some(key) {
            self.earlier = self.last.replace(key).map_or(self.earlier, Earlier::Key);
            let earlier = match self.earlier {
                Earlier::Nothing => String::new(),
                Earlier::Inherited => INHERITED.into(),
                Earlier::Key(key) => key.to_string(),
            };
            if let Err(error) = write_private(&self.path, format!("{key} {earlier}")) {
                tracing::error!("{error:#}");
            }
        }
        Naming { key, earlier: self.earlier, has_standbys: self.has_standbys }
    }
}

fn was_used(folder: &Path) -> bool {
    folder.join("lock").exists()
}
