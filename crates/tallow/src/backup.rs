//! The commands that set a backup up, check it and restore it, and what `status` says of those.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use anyhow::{Context, anyhow, bail, ensure};
use clap::{ArgGroup, Args, Subcommand};
use serde_json::json;
use tallow_engine::Node;
use tallow_journal::backup::{self, BackupError, Ends, Extent, Reader};
use tallow_journal::{JournalStatus, LostWindow};
use tallow_ledger::Hub;
use tallow_server::backup::{Reliance, Restored, Store};
use tallow_server::config::{BackupConfig, Config, HubConfig, NodeConfig, ProcessConfig, read_key};
use tallow_server::signed::Order;
use tallow_server::storage::DataFolder;
use tallow_server::wall_time;

use crate::config_edits::{edit_toml, journal_of};
use crate::exit::Exit;
use crate::output::{Format, columns, remark, row, spinner, timestamp};
use crate::setup::{ConfigFile, describes_hub};
use crate::undecided;
use crate::voters::{await_commit, process_in, send};

/// A long history takes longer than this to store for the first time.
const FIRST_POINT: Duration = Duration::from_secs(20);
/// A process that runs stores a point every few seconds, even when it is idle.
const STALE: Duration = Duration::from_secs(86_400);
const POLL: Duration = Duration::from_millis(50);
const NO_BACKUP: &str = "the config names no backup: `tallow backup set` does that";

#[derive(Args)]
pub struct Backup {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    file: ConfigFile,
    #[command(flatten)]
    format: Format,
}

#[derive(Subcommand)]
enum Action {
    /// Try a store out, write it to the config, and begin to use it. Run it at each instance
    ///
    /// For S3, the access key is taken from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and kept in the config.
    Set {
        /// s3://BUCKET/PREFIX, or a folder on another site's disk
        store: String,
        /// For any S3 but Amazon's [default: AWS_ENDPOINT_URL]
        #[arg(long, value_name = "URL")]
        endpoint: Option<String>,
        /// The bucket's region [default: AWS_REGION, or else us-east-1]
        #[arg(long)]
        region: Option<String>,
        /// Take a store that is no whole copy of the one with old history. It gets all that the disk still has
        #[arg(long)]
        old_store_is_lost: bool,
    },
    /// Store no more. What is in the store stays there
    Off,
    /// Keep only the index of recent history on a node's disk. Older history is then read from the store
    Retain {
        /// For how many days it stays on the disks
        #[arg(required_unless_present = "off", value_parser = clap::value_parser!(u32).range(..=36_500))]
        days: Option<u32>,
        /// Drop nothing more
        #[arg(long, conflicts_with = "days")]
        off: bool,
    },
    /// Read all of the latest backup, replay it, and check its books. It changes nothing
    Verify,
}

#[derive(Args)]
#[command(group = ArgGroup::new("step").args(["without_backup", "whole_history", "finish", "undecided", "charge", "send", "all_repeated"]))]
pub struct Restore {
    /// Go on from the furthest copy that is left in the data folder or at a mirror
    #[arg(long)]
    without_backup: bool,
    /// Fail unless all the history can be fetched, so that the node needs its store no more
    #[arg(long)]
    whole_history: bool,
    /// Take the latest whole point that the store shows, even if it has a later one. What lies between is lost
    #[arg(long, conflicts_with_all = ["without_backup", "finish", "undecided", "charge", "send", "all_repeated"])]
    accept_older: bool,
    /// Say to the running process that the lost requests have been dealt with
    #[arg(long)]
    finish: bool,
    /// List the payments that may repeat lost ones, and whose receivers cannot say so. Each waits for --charge or --send
    #[arg(long)]
    undecided: bool,
    /// Charge for these, since they were paid. One to this node is made again, and no other is sent. FILE has lines of that list, or is -
    #[arg(long, value_name = "FILE")]
    charge: Option<PathBuf>,
    /// Send these, since they were not paid. One to this node fails instead
    #[arg(long, value_name = "FILE")]
    send: Option<PathBuf>,
    /// Say that no lost outside payment or retry is still to be repeated, if the node cannot tell. New keys then count as new
    #[arg(long)]
    all_repeated: bool,
    #[command(flatten)]
    file: ConfigFile,
    #[command(flatten)]
    format: Format,
}

impl Backup {
    pub fn run(self) -> anyhow::Result<()> {
        let (path, format) = (&self.file.config, &self.format);
        let process = process_in(path)?;
        let is_lost = matches!(self.action, Action::Set { old_store_is_lost: true, .. });
        let config = match self.action {
            Action::Verify => return block_on(verify(path, &process, format)),
            Action::Retain { days, .. } => return retain(&process, days, format),
            Action::Off => None,
            Action::Set { store, endpoint, region, .. } => {
                Some(tried_out(&process, store.trim().into(), endpoint, region)?)
            }
        };
        if !is_lost {
            check_move(path, &process, config.as_ref())?;
        }
        let table = config.as_ref().map(toml::to_string).transpose()?;
        let table = table.map(|text| text.parse::<toml_edit::DocumentMut>()).transpose()?;
        edit_toml(path, |file| match table {
            Some(table) => {
                file["process"]["backup"] = toml_edit::value(table.into_table().into_inline_table())
            }
            None => drop(file["process"].as_table_like_mut().and_then(|process| process.remove("backup"))),
        })?;
        let done = put_in_force(path, &process, config, is_lost)?;
        let others = process.instance.map_or("", |_| " Run the same command at each other instance.");
        remark(format!("Renew your copy of the config.{others}"));
        format.show(&json!({"done": done}), |_| &done)
    }
}

/// A call to a folder that hangs outlives its time limit on a thread, which the command must not wait for.
fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(command);
    runtime.shutdown_background();
    outcome
}

fn retain(process: &ProcessConfig, days: Option<u32>, format: &Format) -> anyhow::Result<()> {
    send::<()>(process, &Order::Retain(days))?;
    await_commit(process)?;
    format.show(&json!({"days": days}), |_| match days {
        Some(days) => {
            format!("History that is over {days} days old will be read from the store.")
        }
        None => "No more history will be dropped. What has been is still read from the store.".into(),
    })
}

fn check_move(path: &Path, process: &ProcessConfig, to: Option<&BackupConfig>) -> anyhow::Result<()> {
    let from = process.backup.as_ref();
    if from.zip(to).is_some_and(|(from, to)| from.is_same_store(to)) {
        return Ok(());
    }
    let mut reliance = if DataFolder::is_locked(&process.data) {
        match journal_of(path)? {
            JournalStatus { backup: Some(it), .. } => {
                Reliance { needs_store: it.needs_store, edition: it.edition }
            }
            JournalStatus { is_backed_up: true, .. } => send(process, &Order::Reliance)?,
            _ => Reliance::default(),
        }
    } else {
        Reliance::of_folder(&process.data, &read_key(&process.key_file)?)?
    };
    block_on(async {
        if let Some(from) = from
            && let Ok(backup) = reader(process, from)?.read_log().await
        {
            reliance.add(backup.retention);
        }
        if !reliance.needs_store {
            return Ok(());
        }
        let to = to.context(
            "old history still needs the store. Run `tallow backup retain --off`, and fetch it back with `tallow restore \
             --whole-history`. Then let the node run until every mirror has it, and empty each standby's data folder. If \
             the store is gone for good, run `tallow backup set NEW --old-store-is-lost`",
        )?;
        let _reading = spinner("Reading the new store");
        reliance.check_copy(reader(process, to)?).await.context(
            "old history is read from the store. Run `tallow backup retain --off`, and copy all its objects, or \
             add --old-store-is-lost if it is gone for good. The new store is no whole copy",
        )
    })
}

fn tried_out(
    process: &ProcessConfig,
    store: String,
    endpoint: Option<String>,
    region: Option<String>,
) -> anyhow::Result<BackupConfig> {
    let mut config = BackupConfig { store, endpoint, region, access_key_id: None, secret_access_key: None };
    if config.s3().is_some() {
        let given =
            |name| env::var(name).map(|it| it.trim().into()).with_context(|| format!("S3 needs {name}"));
        config.endpoint = config.endpoint.or(given("AWS_ENDPOINT_URL_S3").or(given("AWS_ENDPOINT_URL")).ok());
        config.region = config.region.or(given("AWS_REGION").or(given("AWS_DEFAULT_REGION")).ok());
        config.access_key_id = Some(given("AWS_ACCESS_KEY_ID")?);
        config.secret_access_key = Some(given("AWS_SECRET_ACCESS_KEY")?);
    }
    if let Some((key, cause)) = config.fault() {
        bail!("the {key} is wrong: {cause}");
    }
    if config.s3().is_none() {
        let lock = process.data.join("lock");
        tallow_server::config::check_owner(if lock.exists() { &lock } else { &process.key_file })?;
        config.store = make_folder(&config.store, &process.data)?.display().to_string();
    }
    block_on(async {
        let store = Store::new(&config, read_key(&process.key_file)?.public(), Ends::Ignored)?;
        let Err(cause) = store.try_out().await else { return Ok(()) };
        // A restore only reads.
        if !DataFolder::is_locked(&process.data) && reader(process, &config)?.read_log().await.is_ok() {
            remark(format!(
                "warning: the store has a backup to verify or restore, but takes no new one: {cause:#}"
            ));
            return Ok(());
        }
        if config.s3().is_some() && env::var_os("AWS_SESSION_TOKEN").is_some() {
            return Err(cause
                .context("AWS_SESSION_TOKEN is not used, since a backup needs a key that does not expire"));
        }
        Err(cause)
    })?;
    Ok(config)
}

/// A slip such as `s3:/bucket` or `host:/path` must not become a folder on the machine that the backup is to outlive.
fn make_folder(store: &str, data: &Path) -> anyhow::Result<PathBuf> {
    ensure!(
        Path::new(store).is_absolute(),
        "the store is wrong: it is s3://BUCKET/PREFIX, or a folder's full path"
    );
    let folder = fs::create_dir_all(store).and_then(|()| fs::canonicalize(store));
    let folder = folder.with_context(|| format!("cannot make {store}"))?;
    let is_in_data = fs::canonicalize(data).is_ok_and(|data| folder.starts_with(data));
    ensure!(!is_in_data, "the store is wrong: it lies in the data folder, and would be lost with that");
    Ok(folder)
}

/// Returns what to tell the operator.
fn put_in_force(
    path: &Path,
    process: &ProcessConfig,
    config: Option<BackupConfig>,
    is_lost: bool,
) -> anyhow::Result<String> {
    let is_on = config.is_some();
    if !DataFolder::is_locked(&process.data) {
        return Ok("The config is changed, and no process runs from it".into());
    }
    send::<()>(process, &Order::Backup(config))
        .context("the config is changed, but the process has not confirmed that")?;
    if is_lost {
        send::<()>(process, &Order::AcceptLostStore)?;
    }
    if !is_on {
        return await_commit(process).map(|()| "This instance stores no more backups".into());
    }
    let give_up = Instant::now() + FIRST_POINT;
    loop {
        let journal = journal_of(path)?;
        let is_standby = journal.standby.is_some_and(|it| it.is_standby && it.has_primary);
        let backup = journal.backup.unwrap_or_default();
        let is_whole = backup.edition.is_none() || backup.stock.is_some_and(|it| !it.lacks_edition);
        match (backup.stored_at.filter(|_| is_whole), backup.failure) {
            (_, Some(cause)) => {
                bail!("the config is changed, but the process cannot store its backup: {cause}")
            }
            _ if journal.names_left_store && is_standby => {
                return Ok(
                    "The config is changed, but the backup has left that store: name it at the primary too"
                        .into(),
                );
            }
            (Some(_), _) if journal.names_left_store => {
                bail!(
                    "the config is changed, but the backup has left that store: run this again to move it back"
                )
            }
            (Some(_), _) if backup.stock.is_some_and(|it| it.lost_row_bytes > 0) => {
                return Ok(
                    "The backup holds all that the disk has, but lacks older history: see `tallow status`"
                        .into(),
                );
            }
            (Some(at), _) => {
                return Ok(format!("The backup holds all that was confirmed before {}", timestamp(at)));
            }
            _ if is_standby => return Ok("This standby will go on with the backup if it takes over".into()),
            _ if Instant::now() >= give_up => {
                return Ok("The first backup is under way: see `tallow status`".into());
            }
            _ => thread::sleep(POLL),
        }
    }
}

fn reader(process: &ProcessConfig, config: &BackupConfig) -> anyhow::Result<Reader<Store>> {
    let key = read_key(&process.key_file)?;
    Ok(Reader::new(&key, Store::new(config, key.public(), Ends::Checked)?))
}

/// Replays the backup as a start from this config would, and adds up its money.
fn check_books(path: &Path, backup: &backup::Backup) -> anyhow::Result<()> {
    let fault = if describes_hub(path) {
        let HubConfig { process, hub, .. } = HubConfig::read(path)?;
        let mut hub = Hub::new(hub)?.named(process.name);
        backup.replay(&mut hub)?;
        hub.ledger().unbalanced_asset().map(|asset| format!("its {asset} is not what was deposited"))
    } else {
        let config = NodeConfig::read(path)?;
        let node = Node::new(read_key(&config.process.key_file)?, config.seed(path)?);
        let mut node = node.map_err(anyhow::Error::msg)?;
        backup.replay(&mut node)?;
        node.check_books().err()
    };
    fault.map_or(Ok(()), |cause| Err(anyhow!("the backup's books do not add up: {cause}")))
}

async fn verify(path: &Path, process: &ProcessConfig, format: &Format) -> anyhow::Result<()> {
    let mut reader = reader(process, process.backup.as_ref().context(NO_BACKUP)?)?;
    let (began, reading) = (wall_time(), spinner("Reading the backup"));
    let read = reader.read(&mut (), Extent::HistoryAndIndex).await;
    drop(reading);
    if !reader.damage.is_empty() {
        let whole =
            read.map_or_else(|it| it.to_string(), |it| format!("one from {} is whole", timestamp(it.at())));
        return Err(Exit::Refused.because(format!(
            "{}\nand {whole}. While the process runs, delete what is damaged: it is then stored again, unless the disks have dropped it",
            Vec::from_iter(reader.damage).join("\nand ")
        )));
    }
    let backup = read?;
    check_books(path, &backup)?;
    if began.since(backup.at()) > STALE && !is_storing(path) {
        return Err(Exit::Refused.because(format!(
            "the backup is whole, but ends at {}: it lacks whatever the process has done since",
            timestamp(backup.at())
        )));
    }
    let (at, log_bytes, history_bytes) =
        (backup.at(), backup.log_bytes(), backup.history_bytes() - backup.retention.archive_from);
    format.show(&json!({"at": at, "log_bytes": log_bytes, "history_bytes": history_bytes}), |_| {
        columns([
            row!["Backup", format!("from {}, {} s ago", timestamp(at), began.since(at).as_secs())],
            row!["Read", format!("{log_bytes} bytes of log, and {history_bytes} of older history")],
            row!["Books", "add up"],
        ])
    })
}

/// Only a process that runs here can say so. A data folder cannot show that none runs elsewhere.
fn is_storing(path: &Path) -> bool {
    let backup = journal_of(path).ok().and_then(|journal| journal.backup);
    backup.is_some_and(|it| it.stored_at.is_some() && it.failure.is_none() && it.lag < STALE)
}

impl Restore {
    pub fn run(self) -> anyhow::Result<()> {
        let path = &self.file.config;
        let process = process_in(path)?;
        if self.finish {
            return finish(&process, &self.format).map(|()| undecided::remind(&process));
        }
        if self.all_repeated {
            return undecided::take_all_as_repeated(&process, &self.format);
        }
        if self.undecided {
            return undecided::list(&process, &self.format);
        }
        if let Some(file) = self.charge.as_ref().or(self.send.as_ref()) {
            return undecided::decide(&process, file, self.charge.is_some(), &self.format);
        }
        let config = process.backup.as_ref().filter(|_| !self.without_backup);
        if config.is_none() && !self.without_backup {
            bail!("{NO_BACKUP}. If there is none, --without-backup goes on from the copies that are left");
        }
        let key = read_key(&process.key_file)?.public();
        let restore = tallow_server::backup::Restore::begin(&process.data, &process.key_file, key)?;
        let next = "Make sure that no other copy runs, and start the mirrors and this process. Withdrawals and payments \
                    outside Tallow then wait for `tallow restore --finish`.";
        let Some(config) = config else {
            restore.without_backup()?;
            let loss = "The next start takes the furthest copy that is left, or begins empty books if there is none.";
            return self.format.show(&json!({"lost_from": null}), |_| format!("{loss}\n{next}"));
        };
        let store = Store::new(config, key, if self.accept_older { Ends::Ignored } else { Ends::Checked })?;
        let admit = |backup: &backup::Backup| {
            match backup.passes_over.filter(|_| !self.accept_older) {
            Some(later) => Err(Exit::Refused.because(format!(
                "the backup from {} is not whole. Mend the store and try again, or add --accept-older to take the one from {}",
                timestamp(later),
                timestamp(backup.at())
            ))),
            None => Ok(()),
        }
        };
        block_on(async {
            let fetching = spinner("Fetching the backup");
            // A store that takes no writes can still be restored from.
            store.mark_ends().await.ok();
            let mut reader = Reader::new(&read_key(&process.key_file)?, store);
            let extent = if self.whole_history { Extent::History } else { Extent::Needed };
            let restored = restore
                .with_backup(&mut reader, extent, self.accept_older, admit, |backup| {
                    check_books(path, backup)
                })
                .await;
            drop(fetching);
            reader.damage.iter().for_each(|damage| remark(format!("warning: {damage}")));
            let Restored { backup, was_kept, set_aside } =
                restored.map_err(|error| match error.downcast_ref() {
                    Some(BackupError::Store(cause)) if cause.kind() == io::ErrorKind::UnexpectedEof => {
                        anyhow!("{error}. Add --accept-older to take the latest that it shows")
                    }
                    _ => error,
                })?;
            let folder = match set_aside {
                _ if was_kept => "The data folder has all that the backup has, and is left as it is.".into(),
                Some(aside) => {
                    format!("The backup is in the data folder, whose older copy is in {}.", aside.display())
                }
                None => "The backup is in the data folder.".into(),
            };
            let from = Some(backup.at()).filter(|at| *at <= wall_time());
            let start = from.map_or("an unknown time, since the backup's clock was ahead".into(), timestamp);
            let loss = format!("The loss runs from {start}, unless a copy has more.");
            self.format.show(&json!({"lost_from": from}), |_| format!("{folder}\n{loss}\n{next}"))
        })
    }
}

fn finish(process: &ProcessConfig, format: &Format) -> anyhow::Result<()> {
    let window: Option<LostWindow> = send(process, &Order::FinishRestore)?;
    await_commit(process)?;
    format.show(&json!({"lost": window}), |_| match window {
        Some(window) => {
            format!("The restore is finished. It may have lost what was confirmed {}.", span(window))
        }
        None => "There is no restore to finish.".into(),
    })
}

fn span(LostWindow { from, until }: LostWindow) -> String {
    format!(
        "from {} to {}",
        from.map_or("the end of the copy that was left".into(), timestamp),
        timestamp(until)
    )
}

/// For `status`.
pub fn rows(journal: &JournalStatus) -> impl Iterator<Item = [String; 2]> + use<> {
    let backup = match &journal.backup {
        None => "none: see `tallow backup set`".into(),
        Some(backup) if backup.stock.is_some_and(|it| it.lacks_edition) => {
            "not whole: old history is being stored again".into()
        }
        Some(backup) => match backup.stored_at {
            Some(at) => format!("up to {}, {} s ago", timestamp(at), backup.lag.as_secs()),
            None => "none stored since this start".into(),
        },
    };
    let disk = journal.disk.filter(|disk| disk.free_bytes < u64::MAX).map(|disk| {
        let days =
            (disk.bytes_per_day > 0).then(|| format!(", enough for {:.0} days", disk.days_left().floor()));
        row!["Disk", format!("{:.1} GB free{}", disk.free_bytes as f64 / 1e9, days.unwrap_or_default())]
    });
    let lost = journal.restore.map(|window| row!["Lost", format!("what was confirmed {}", span(window))]);
    let days = journal.backup.as_ref().and_then(|backup| backup.retained_days);
    let kept =
        days.map(|days| row!["History", format!("{days} days on the disk, and the rest in the store")]);
    let stock = journal.backup.as_ref().and_then(|backup| backup.stock).filter(|it| it.archive_from > 0);
    let archive = stock.map(|it| {
        row!["Archive", format!("lost before byte {}, so the node needs its store for good", it.archive_from)]
    });
    let archive = archive.or(journal.backup.as_ref().filter(|it| it.dropped_bytes > 0).map(|it| {
        let bytes = it.dropped_bytes;
        row![
            "Archive",
            format!(
                "{bytes} bytes are in the store alone: `tallow restore --whole-history` fetches them back"
            )
        ]
    }));
    [row!["Backup", backup]].into_iter().chain(kept).chain(archive).chain(disk).chain(lost)
}
