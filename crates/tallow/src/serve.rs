//! The options that `node`, `hub` and `mirror` share.

use std::path::Path;

use clap::Args;
use tallow_server::{is_fenced, is_twin};
use tracing::Level;

use crate::exit::Exit;
use crate::setup::ConfigFile;

#[derive(Args)]
pub struct Serve {
    #[command(flatten)]
    file: ConfigFile,
    /// The least important messages to log: error, warn, info or debug
    #[arg(long, env = "TALLOW_LOG", default_value = "info", value_name = "LEVEL")]
    log: Level,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
}

impl Serve {
    pub fn run(self, process: impl FnOnce(&Path) -> anyhow::Result<()>) -> anyhow::Result<()> {
        tallow_server::start_logs(self.log, self.log_json, tallow_server::queued_stderr);
        process(&self.file.config).map_err(|error| match error.to_string() {
            cause if is_fenced(&cause) || is_twin(&cause) => Exit::Fenced.because(error),
            _ => error,
        })
    }
}
