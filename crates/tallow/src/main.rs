//! The `tallow` command.

mod serve;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tallow_server::{Direct, run_hub, run_mirror, run_node};

use serve::Serve;

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a node
    Node(Serve),
    /// Run a hub
    Hub(Serve),
    /// Run a mirror
    Mirror(Serve),
}

impl Command {
    fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Node(serve) => serve.run(|config| run_node(config, &Direct, Ok)),
            Self::Hub(serve) => serve.run(|config| run_hub(config, &Direct)),
            Self::Mirror(serve) => serve.run(|config| run_mirror(config, &Direct)),
        }
    }
}

fn main() -> ExitCode {
    match Cli::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
