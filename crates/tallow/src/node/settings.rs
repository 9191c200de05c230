//! All of a node's settings as one file, out of the journal and back into it.

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, ensure};
use clap::Subcommand;
use serde_json::Value;
use tallow_engine::{HIDDEN, Settings};
use tallow_server::api::{Difference, DifferingEntry, SETTINGS_FILE_PATH};
use tallow_server::config::{Config, NodeConfig, SettingsFile, read_text, write_private};

use super::remote::{Node, Remote, explain};
use crate::config_edits::edit_toml;
use crate::output::{print, printable, remark};
use crate::setup::describes_hub;

const SETTINGS_FILE: &str = "settings.toml";
const HEADING: &str =
    "# A node's settings. An edit counts once you run `tallow settings apply` on this file.\n\n";

#[derive(Subcommand)]
pub enum SettingsAction {
    /// Print the settings in force, as a file to edit and apply. Secrets are hidden
    ///
    /// Staff tokens, the policy for approvals and budgets have commands of their own, and are not in it.
    Export {
        /// Leave the accounts out, so that the file leaves alone all but those that you add to it
        #[arg(long)]
        no_accounts: bool,
    },
    /// Make the settings those of a file, and show the difference
    Apply {
        #[arg(value_name = "FILE")]
        path: PathBuf,
        /// Only check and show
        #[arg(long)]
        dry_run: bool,
        /// Also overwrite what has changed since the file was exported
        #[arg(long)]
        force: bool,
    },
}

impl SettingsAction {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        match self {
            Self::Export { no_accounts } => {
                let file: SettingsFile =
                    node.get(&format!("{SETTINGS_FILE_PATH}?accounts={}", !no_accounts)).await?;
                let text = to_text(&file)?;
                node.format.show(&file, |_| text.trim_end())
            }
            Self::Apply { path, dry_run, force } => apply(node, &path, dry_run, force).await,
        }
    }
}

fn to_text(file: &SettingsFile) -> anyhow::Result<String> {
    Ok(format!("{HEADING}{}", toml::to_string(file)?))
}

fn keep_private(path: &Path) -> io::Result<()> {
    let about = fs::metadata(path)?;
    if about.is_file() && about.mode() & 0o077 != 0 {
        fs::set_permissions(path, fs::Permissions::from_mode(about.mode() & 0o700))?;
        remark(format!(
            "The file holds a secret, so only you may now read it. `{HIDDEN}` keeps one that is in force."
        ));
    }
    Ok(())
}

async fn apply(node: &Node, path: &Path, dry_run: bool, force: bool) -> anyhow::Result<()> {
    let file = SettingsFile::read(path)?;
    if file.has_secret()
        && let Err(error) = keep_private(path)
    {
        remark(format!(
            "The file holds a secret, and other users may read it. Change its mode yourself: {error}"
        ));
    }
    let route = format!("{SETTINGS_FILE_PATH}?dry_run={dry_run}&force={force}");
    let difference: Difference = node.client.put(&route, &file).await.map_err(explain)?;
    // Otherwise its next edit of the same entry would conflict with this one.
    if !dry_run && file.version.is_some_and(|version| version != difference.version) {
        let set =
            |file: &mut toml_edit::DocumentMut| file["version"] = toml_edit::value(difference.version as i64);
        if let Err(error) = edit_toml(path, set) {
            remark(format!("Set `version = {}` in the file yourself: {error:#}", difference.version));
        }
    }
    node.format.show(&difference, |Difference { version, count, entries, unlisted_accounts }| {
        let mut lines = Vec::from_iter(entries.iter().flat_map(lines_of));
        lines.extend((*count > entries.len()).then(|| format!("and {} more", count - entries.len())));
        if *unlisted_accounts > 0 {
            lines.push(format!(
                "The accounts that the file does not list ({unlisted_accounts}) stay as they are"
            ));
        }
        let entries = if *count == 1 { "1 entry".into() } else { format!("{count} entries") };
        lines.push(match count {
            0 => format!("No difference. The settings have version {version}"),
            _ if dry_run => format!("{entries} would change. This was a dry run"),
            _ => format!("Changed {entries}. The settings have version {version}"),
        });
        lines.join("\n")
    })
}

/// One for an entry that comes or goes, and otherwise one for each value that changes.
fn lines_of(DifferingEntry { entry, old, new }: &DifferingEntry) -> Vec<String> {
    fn compare(place: &str, old: &Value, new: &Value, lines: &mut Vec<String>) {
        match (old, new) {
            _ if old == new => {}
            (Value::Null, _) => lines.push(format!("+ {place} = {new}")),
            (_, Value::Null) => lines.push(format!("- {place} = {old}")),
            (Value::Object(before), Value::Object(after)) => {
                for key in before.keys().chain(after.keys().filter(|key| !before.contains_key(*key))) {
                    compare(&format!("{place}.{key}"), &old[key], &new[key], lines);
                }
            }
            _ => lines.push(format!("~ {place}: {old} -> {new}")),
        }
    }
    let mut lines = Vec::new();
    compare(entry, old, new, &mut lines);
    if lines.is_empty() {
        lines.push(format!("~ {entry}: a new secret"));
    }
    lines.iter().map(|line| printable(line)).collect()
}

/// The entries in which an old config differs from the export.
async fn unapplied(
    node: &Node,
    config: &NodeConfig,
    mut export: Settings,
) -> anyhow::Result<Vec<DifferingEntry>> {
    let (mut differing, mut has_secrets) = (Vec::new(), false);
    for new in config.settings_beside(&export).changes_since(&export) {
        let entry = DifferingEntry::new(export.counterpart(&new), new.clone());
        if entry.old == entry.new {
            export.apply(new);
            has_secrets = true;
        } else {
            differing.push(entry);
        }
    }
    // The export hides secrets, so only the node can tell whether these are the ones in force.
    if has_secrets {
        let route = format!("{SETTINGS_FILE_PATH}?dry_run=true&force=true");
        let secrets: Difference =
            node.client.put(&route, &SettingsFile::from(export)).await.map_err(explain)?;
        differing.extend(secrets.entries);
    }
    Ok(differing)
}

/// Takes `[node]` and `[webhooks]` out of a config of an earlier release. It changes nothing in the journal.
pub fn upgrade_config(remote: Remote) -> anyhow::Result<()> {
    let path = remote.config().to_owned();
    let config = (!describes_hub(&path)).then(|| NodeConfig::read(&path)).transpose()?;
    let Some(config) = config.filter(NodeConfig::has_settings) else {
        return print(format!("{} has no settings, so there is nothing to do", path.display()));
    };
    let (exported, kept) = (path.with_file_name(SETTINGS_FILE), path.with_added_extension("old"));
    remote.run(async |node| {
        let file = node.get(SETTINGS_FILE_PATH).await;
        let file: SettingsFile = file.context("this needs a node that serves, on this release")?;
        let (text, in_force) = (to_text(&file)?, Settings::from(file));
        ensure!(
            !exported.exists() || read_text(&exported)? == text,
            "{} already exists: move it away, and run this again",
            exported.display()
        );
        let differing = unapplied(node, &config, in_force).await?;
        let lines = Vec::from_iter(differing.iter().flat_map(lines_of));
        let kept = (0..).map(|number| if number == 0 { kept.clone() } else { kept.with_added_extension(number.to_string()) }).find(|it| !it.exists());
        let kept = kept.expect("the numbers do not end");
        write_private(&kept, fs::read(&path)?)?;
        write_private(&exported, text)?;
        edit_toml(&path, |config| {
            config.retain(|table, _| !["node", "webhooks"].contains(&table));
            // `init` ended its files with an example of a peer.
            if config.trailing().as_str().is_some_and(|comment| comment.contains("[node.")) {
                config.set_trailing("");
            }
        })?;

        let [path, exported, kept] = [&path, &exported, &kept].map(|file| file.display());
        let mut done = format!("Moved the settings out of {path}, and kept the old file as {kept}.\n{exported} has the settings in force.");
        if !lines.is_empty() {
            done += &format!(
                "\n\nThese stay as they are, though the old file lacks (-), adds (+) or changes (~) them. \
                 Whatever you changed by command is listed too:\n{}\n\n\
                 If you want any of that, edit {exported} and run `tallow settings apply {exported}`.",
                lines.join("\n")
            );
        }
        node.say(done)
    })
}
