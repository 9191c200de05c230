//! The options that `node`, `hub` and `mirror` share.

use std::path::{Path, PathBuf};

use clap::Args;
use tracing::Level;

#[derive(Args)]
pub struct Serve {
    /// The process's TOML file
    #[arg(short, long, env = "TALLOW_CONFIG", default_value = "tallow.toml", value_name = "FILE")]
    config: PathBuf,
    /// The least important messages to log: error, warn, info or debug
    #[arg(long, env = "TALLOW_LOG", default_value = "info", value_name = "LEVEL")]
    log: Level,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
}

impl Serve {
    pub fn run(self, process: impl FnOnce(&Path) -> anyhow::Result<()>) -> anyhow::Result<()> {
        tallow_server::start_logs(self.log, self.log_json);
        process(&self.config)
    }
}
