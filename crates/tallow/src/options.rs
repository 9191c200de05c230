//! The commands for a node or a hub share some options. One that has no use for an option refuses it.

use std::path::Path;

use clap::builder::Resettable::Reset;
use clap::parser::ValueSource;
use clap::{ArgMatches, Command};

use crate::setup::{OWN_ACCOUNT, describes_hub};

/// Clap forgives an option the lack of one that it `requires`, if a third conflicts with that. So `--accept 1 --cover`
/// would pass without `--cancel`, and do nothing. A line is read again by this, which knows no conflicts.
pub fn without_conflicts(command: Command) -> Command {
    let relaxed =
        command.mut_args(|arg| arg.conflicts_with(Reset).required(false).required_unless_present(Reset));
    relaxed.mut_subcommands(without_conflicts)
}

/// A variable of the environment is for all commands, so it may go unused.
pub fn check_all_are_used(mut matches: &ArgMatches) -> Result<(), String> {
    let mut words = Vec::new();
    while let Some((name, inner)) = matches.subcommand() {
        words.push(name);
        matches = inner;
    }
    let value = |id| matches.try_get_raw(id).ok()??.next()?.to_str();
    let is_typed = |id| {
        matches.try_contains_id(id).is_ok_and(|is_set| is_set)
            && matches.value_source(id) == Some(ValueSource::CommandLine)
    };
    words.extend(value("book"));

    // It is easily taken for the opposite of `deposit`, so here the environment counts too.
    if words == ["withdraw"] && (is_typed("account") || value("account") != Some(OWN_ACCOUNT)) {
        return Err("`tallow withdraw` takes the operator's own money, so it takes no --account or TALLOW_ACCOUNT. For an \
             account's balance, use `tallow payout` or POST /v1/accounts/NAME/withdrawals"
            .into());
    }
    // Other commands have an `account` of their own.
    let is_shared = value("config").is_some() && words[0] != "ledger";
    if is_typed("api") && is_typed("config") && words != ["upgrade-config"] {
        return Err("--api and --config each name a node: give only one".into());
    }
    if is_typed("operator_key") && value("token").is_some() {
        return Err("--operator-key cannot be used with --token or TALLOW_HUB_TOKEN".into());
    }
    let is_at_hub = || {
        (is_typed("config") || value("api").is_none())
            && value("config").is_some_and(|it| describes_hub(Path::new(it)))
    };
    let unused: &[_] = match words[..] {
        ["token", "new"] => &["account", "api", "token", "ca", "config"],
        ["token" | "policy", "reset"] => &["account", "token", "ca"],
        ["status" | "handover"] if is_at_hub() => &["account", "token", "ca"],
        ["ledger", "token", "new"] => &["hub", "token", "operator_key", "config"],
        ["ledger", "policy", "reset"] => &["hub", "token", "operator_key"],
        ["ledger", "operator" | "strike-off"] => &["token", "operator_key"],
        _ if is_shared && !is_for_account(&words) => &["account"],
        _ => &[],
    };
    match unused.iter().find(|id| is_typed(id)) {
        Some(id) => Err(format!("`tallow {}` has no use for --{}", words.join(" "), id.replace('_', "-"))),
        None => Ok(()),
    }
}

/// A command that is not listed acts on the whole node.
fn is_for_account(words: &[&str]) -> bool {
    matches!(
        words,
        ["quote" | "check" | "pay" | "swap" | "balance" | "payments" | "statement" | "payment" | "receipt"]
            | ["refund" | "deposit" | "reverse" | "payout"]
            | ["invoice" | "remittance", _]
            | ["review", "show" | "release" | "return"]
            | ["export", "history" | "statement"]
    )
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn an_option_needs_the_one_that_it_goes_with_whatever_else_is_given() {
        for (line, is_taken) in [
            ("payment k --cancel --cover", true),
            ("payment k --accept 1 --cover", false),
            ("payment k --refresh --write-off", false),
            ("payment k --cancel --charge", false),
            ("pay --file rows.csv --dry-run", true),
            ("pay --file rows.csv --payee-account 0700", false),
            ("quote --withdraw k", true),
            ("quote --withdraw k --unfunded", false),
            ("quote USD 1 KES --auto --expires-in 5", false),
            ("route add g.acme --connector acme --method USD@york", false),
        ] {
            let read = without_conflicts(crate::Cli::command())
                .try_get_matches_from(format!("tallow {line}").split(' '));
            assert_eq!(read.is_ok(), is_taken, "{line}");
        }
    }

    #[test]
    fn an_option_that_would_be_ignored_is_refused() {
        for (line, is_taken) in [
            ("deposit 1 USD --account amina", true),
            ("review -a amina show 00000000000000000000000000000001", true),
            ("export history -a amina", true),
            ("withdraw 1 USD", true),
            ("status --api http://node --token t", true),
            ("withdraw 1 USD --account amina", false),
            ("review -a amina list", false),
            ("export transactions -a amina", false),
            ("account freeze juma -a amina", false),
            ("policy reset --token t", false),
            ("token reset -c node.toml", true),
            ("token reset --token t", false),
            ("token new -c node.toml", false),
            ("balance -c node.toml --token t", true),
            ("balance -c node.toml --api http://node --token t", false),
            ("ledger balances --operator-key k", true),
            ("ledger balances --operator-key k --token t", false),
            ("ledger policy reset --token t", false),
        ] {
            let matches = crate::Cli::command().get_matches_from(format!("tallow {line}").split(' '));
            assert_eq!(check_all_are_used(&matches).is_ok(), is_taken, "{line}");
        }
    }
}
