//! The `tallow` command.

mod allocator;
mod backup;
mod config_edits;
mod erase;
mod exit;
#[cfg(all(target_os = "linux", target_env = "gnu", target_arch = "x86_64"))]
mod huge_pages;
mod key;
#[cfg(feature = "lab")]
mod lab;
mod ledger;
mod node;
mod options;
mod output;
mod oversight;
mod percent;
mod serve;
mod setup;
#[cfg(feature = "lab")]
mod sim;
mod standby;
mod stop;
mod sum;
mod undecided;
mod verify;
mod voters;

use std::process::ExitCode;

use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};
use clap_complete::Shell;
use tallow_server::config::local_address;
use tallow_server::{Direct, run_hub, run_mirror, run_node};

use exit::Exit;
use key::Key;
use serve::Serve;

#[derive(Parser)]
#[command(version, about, after_help = exit::HELP)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[cfg(feature = "lab")]
    #[command(flatten)]
    Lab(lab::LabCommand),
    /// Write a new node's key, config and mirrors
    Init(setup::InitNode),
    /// Write a new hub's keys, config and mirrors
    InitHub(setup::InitHub),
    /// Write a new mirror's key and config
    InitMirror(setup::InitMirror),
    /// Write the folder of a standby for a node or hub, and name it in the config
    InitStandby(setup::InitStandby),
    /// Write a new secret key, such as for a hub's operator, and print its public key
    Keygen(setup::Keygen),
    /// Print the invite of a node or hub
    Invite(setup::ConfigFile),
    /// Say that no disk was emptied or put back, to a node or hub that waits for proof of that
    ///
    /// Run it on that process's machine. If it is untrue, or if another copy of the process runs, confirmed payments
    /// may be lost.
    Vouch(setup::ConfigFile),
    /// Change which mirrors keep the journal of a running node or hub
    Mirrors(voters::Mirrors),
    /// Print the rows of history in a `tail-` file, which holds writes that the journal took for unconfirmed
    Tail(voters::Tail),
    /// Keep a backup of a node or hub in S3 or in a folder, and check it
    Backup(backup::Backup),
    /// Bring a stopped node or hub back from its backup, when its data folder and its mirrors are lost
    ///
    /// What was confirmed after the backup is lost. No other copy of the process may run.
    Restore(backup::Restore),
    /// Erase payers' and payees' details from a node's older history, its mirrors and its backup
    Erase(erase::Erase),
    /// Run a node
    Node(Serve),
    /// Run a hub
    Hub(Serve),
    /// Run a mirror
    Mirror(Serve),
    /// Have a running process read its config again, and fail if an edit there is not in force
    Reload(setup::ConfigFile),
    /// Stop the node, hub or mirror that runs on this config, and wait until it has
    ///
    /// Under systemd or Compose, use their own commands, or they will not start it again.
    Stop(setup::ConfigFile),
    #[command(flatten)]
    Operate(node::NodeCommand),
    /// Check the signature of a remittance's receipt, or of a hub's statement for a day
    Verify(verify::Verify),
    /// Operate a hub: members, deposits, withdrawals, days, statements and staff
    Ledger(ledger::Ledger),
    /// Run a scenario, or many random ones, in the deterministic simulator
    #[cfg(feature = "lab")]
    Sim(sim::Sim),
    /// Print a shell's completion script
    Completions { shell: Shell },
}

impl Command {
    fn run(self) -> anyhow::Result<()> {
        if matches!(self, Self::Node(_) | Self::Hub(_) | Self::Mirror(_)) {
            tallow_server::defer_reloads()?;
        }
        #[cfg(feature = "lab")]
        tallow_drill::mesh::tether()?;
        #[cfg(all(target_os = "linux", target_env = "gnu", target_arch = "x86_64"))]
        if !matches!(self, Self::Operate(_) | Self::Ledger(_)) {
            huge_pages::map_code();
        }
        match self {
            #[cfg(feature = "lab")]
            Self::Lab(command) => command.run(),
            Self::Init(init) => init.run(),
            Self::InitHub(init) => init.run(),
            Self::InitMirror(init) => init.run(),
            Self::InitStandby(init) => init.run(),
            Self::Keygen(keygen) => keygen.run(),
            Self::Invite(file) => output::print(setup::invite_in(&file.config)?),
            Self::Mirrors(mirrors) => mirrors.run(),
            Self::Tail(tail) => tail.run(),
            Self::Backup(backup) => backup.run(),
            Self::Restore(restore) => restore.run(),
            Self::Erase(erase) => erase.run(),
            Self::Verify(verify) => verify.run(),
            Self::Vouch(file) => voters::vouch(&file.config),
            Self::Node(serve) => serve.run(|config| run_node(config, &Direct, Ok)),
            Self::Hub(serve) => serve.run(|config| run_hub(config, &Direct)),
            Self::Mirror(serve) => serve.run(|config| run_mirror(config, &Direct)),
            Self::Reload(file) => config_edits::reload(&file.config),
            Self::Stop(file) => stop::stop(&file.config),
            Self::Operate(command) => command.run(),
            Self::Ledger(ledger) => ledger.run(),
            #[cfg(feature = "lab")]
            Self::Sim(sim) => sim.run(),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Cli::command(), "tallow", &mut script);
                output::print(String::from_utf8(script)?)
            }
        }
    }
}

/// Whether the command names money that may have moved: by its argument, by a [`Key`], or by a file with keys.
fn may_be_repeat(matches: &ArgMatches) -> bool {
    match matches.subcommand() {
        Some(("payment" | "receipt" | "refund" | "remittance" | "reverse" | "review" | "unpaid", inner)) => {
            !matches!(inner.subcommand_name(), Some("list" | "show"))
        }
        Some(("approve" | "reject", _)) => true,
        Some((_, inner)) => may_be_repeat(inner),
        None => ["Key", "file"].into_iter().any(|id| matches.try_contains_id(id).unwrap_or(false)),
    }
}

fn main() -> ExitCode {
    let mut matches = Cli::command().get_matches();
    options::without_conflicts(Cli::command()).get_matches();
    if let Err(cause) = options::check_all_are_used(&matches) {
        clap::Error::raw(clap::error::ErrorKind::ArgumentConflict, cause + "\n").exit();
    }
    let may_be_repeat = may_be_repeat(&matches);
    let cli = Cli::from_arg_matches_mut(&mut matches)
        .unwrap_or_else(|error| error.format(&mut Cli::command()).exit());
    let result =
        cli.command.run().map_err(|error| if may_be_repeat { Exit::of_repeat(error) } else { error });
    let (last, code) = match result.map_err(|error| Exit::with_key(error, Key::made())) {
        Ok(()) => (String::new(), ExitCode::SUCCESS),
        Err(error) => (format!("error: {}\n", format!("{error:#}").trim_end()), Exit::code(&error).into()),
    };
    tallow_server::end_logs(&last);
    code
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_options_clash() {
        Cli::command().debug_assert();
    }

    #[test]
    fn only_a_command_that_names_its_money_may_be_a_repeat() {
        let lines = ["pay --file rows.csv", "deposit 1 USD --key k", "payment k", "deposit 1 USD", "status"];
        let others =
            ["approve a1", "ledger approve a1", "ledger deposit bob 1 USD --key k", "withdraw 1 USD --key k"];
        let matches = |line| Cli::command().get_matches_from(format!("tallow {line}").split(' '));
        assert_eq!(lines.map(|line| may_be_repeat(&matches(line))), [true, true, true, false, false]);
        assert_eq!(others.map(|line| may_be_repeat(&matches(line))), [true; 4]);
    }
}
