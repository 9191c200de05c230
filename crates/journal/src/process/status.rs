//! How a journal is doing, for its operator.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::{PublicKey, Time, Timings};

use super::backup::{BackupStatus, LostWindow};
use super::connection::Connection;
use super::copies::Copies;
use super::folder::host_of;
use super::growth::DiskStatus;
use super::mirrors::{Link, Mirrors, Seat};
use super::recovery::latest_claim;
use super::startup::Stage;
use super::verdict::Lack;
use super::writer::Writer;
use crate::{Journal, JournalSettings, StandbySettings};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalStatus {
    /// What a process that is not ready waits for.
    pub waiting_for: Option<String>,
    /// Of the program that runs. Earlier releases give none.
    #[serde(default)]
    pub version: Option<String>,
    pub epoch: u64,
    /// Since the process started.
    pub commits: u64,
    /// From the first urgent record of each commit until it was durable. Only the metrics show it.
    #[serde(skip)]
    pub commit_times: Box<Timings>,
    pub lag: Duration,
    /// Commits have stopped, so the process refuses new work.
    pub stalled: bool,
    /// This run started from enough mirrors that had not restarted, so its copies cannot have gone back together.
    #[serde(default)]
    pub is_witnessed: bool,
    /// This run began with `accept_loss`.
    #[serde(default)]
    pub has_accepted_loss: bool,
    /// Why a mirror that is up cannot be used yet, and what would end that.
    #[serde(default)]
    pub poll_awaits: Option<String>,
    /// The own disk lacks what is over a few seconds old.
    #[serde(default)]
    pub disk_is_behind: bool,
    /// Those that commits count on, and then any that have yet to replace one.
    pub mirrors: Vec<MirrorStatus>,
    /// The listed mirrors that commits do not count on. One that is being filled becomes `caught_up`.
    #[serde(default)]
    pub spares: Vec<MirrorStatus>,
    /// None for a process that has no standbys and is none.
    #[serde(default)]
    pub standby: Option<StandbyStatus>,
    /// A standby follows it, though its config knows of none.
    #[serde(default)]
    pub has_unknown_standby: bool,
    /// It has just been restored from books that had a standby, and its config has none.
    #[serde(default)]
    pub has_lost_standbys: bool,
    /// The config's mirrors and spares are not the journal's.
    #[serde(default)]
    pub config_differs: bool,
    /// A change of the mirrors has yet to commit, or a standby has yet to look for one.
    #[serde(default)]
    pub is_changing: bool,
    /// None if the config names no backup.
    #[serde(default)]
    pub backup: Option<Box<BackupStatus>>,
    /// The journal has had a backup, and no operator has turned that off.
    #[serde(default)]
    pub is_backed_up: bool,
    /// The config names a store that a command has moved the backup from.
    #[serde(default)]
    pub names_left_store: bool,
    /// Set until the operator finishes a restore.
    #[serde(default)]
    pub restore: Option<LostWindow>,
    /// Only at the instance that serves.
    #[serde(default)]
    pub disk: Option<DiskStatus>,
    /// How much of its time a starved primary loses.
    #[serde(default)]
    pub starved_percent: Option<u8>,
}

impl JournalStatus {
    /// All that is wrong with a journal that commits, in sentences.
    pub fn problems(&self) -> impl Iterator<Item = String> {
        let sole = (self.mirrors.is_empty() && self.backup.is_none()).then_some(
            "the books have no mirror and no backup, so they would be lost with one disk: run `tallow backup set`",
        );
        let config = sole.into_iter().chain(self.config_problem()).map(String::from);
        self.copy_problems().chain(config).chain(self.slowness()).chain(self.backup_problems())
    }

    /// What would keep the journal from surviving a loss that its operator has provided for, in sentences.
    pub fn copy_problems(&self) -> impl Iterator<Item = String> {
        let mirrors = self.mirrors.iter().filter(|it| !it.connected || !it.caught_up).map(|mirror| {
            let state = if mirror.connected { "behind" } else { "down" };
            let note = if mirror.is_awaited { ", and the journal cannot count on it yet" } else { "" };
            format!("mirror {} is {state}{note}: it is at {}", mirror.key, mirror.address)
        });
        let spares = (self.spares.iter().filter(|it| !it.connected)).map(|it| {
            format!("spare {} is down, and could replace no mirror: it is at {}", it.key, it.address)
        });
        mirrors.chain(spares).chain(self.standby.and_then(|it| it.problem()).map(String::from))
    }

    /// What makes commits slow, though they go on.
    pub fn slowness(&self) -> impl Iterator<Item = String> {
        self.mirrors
            .iter()
            .filter_map(|it| Some(format!("mirror {} takes {} ms for each sync", it.key, it.slow_sync_ms?)))
    }

    pub fn config_problem(&self) -> Option<&'static str> {
        let lists = self.config_differs.then_some(
            "the config's `mirrors` and `spares` are not the journal's, which stay in force: run `tallow mirrors apply` to \
             make the journal follow the config, or `tallow mirrors save` for the other way round",
        );
        let backup = (self.is_backed_up && self.backup.is_none()).then_some(
            "the journal has had a backup, but this config names none, so this instance stores nothing: run \
             `tallow backup set`, or `tallow backup off` at the instance that serves",
        );
        let store = self.names_left_store.then_some(
            "the backup has been moved from the store that this config names, so while this instance serves, the new store \
             gets nothing, and what a restore could repeat waits: run `tallow backup set` here",
        );
        self.has_unknown_standby.then_some(
            "a standby runs, but this process started from a config that has none, so a takeover could take 30 s: \
             copy `public_address` from the standby's config, set `instance = 1`, and restart it",
        ).or(lists).or(backup).or(store)
    }

    /// What is wrong with the backup, or left to do after a restore, in sentences.
    pub fn backup_problems(&self) -> impl Iterator<Item = String> {
        let restore = self.restore.map(|_| {
            "a restore is not finished, so withdrawals and payments outside Tallow wait: have the lost requests \
             repeated, then run `tallow restore --finish`"
                .into()
        });
        let standbys = self.has_lost_standbys.then(|| {
            "the restored books had a standby, but this config has none, so no takeover is possible. A saved standby's \
             config does not know the new mirrors: run `tallow init-standby` again"
                .into()
        });
        self.backup.iter().flat_map(|backup| backup.problems()).chain(restore).chain(standbys)
    }

    pub(super) fn of(
        now: Time,
        settings: &JournalSettings,
        copies: &Copies,
        stage: &Stage,
        writer: &Writer,
    ) -> Self {
        let mirrors = &copies.mirrors;
        let is_standby = matches!(stage, Stage::StandingBy(..));
        let is_sound = |link: &Link| link.connection.as_ref().is_some_and(|to| is_sound(to, is_standby, now));
        let status = |link: &Link| MirrorStatus {
            key: link.endpoint.key,
            address: link.endpoint.address.clone(),
            connected: link.connection.is_some(),
            caught_up: is_sound(link),
            refusal: link.connection.as_ref().and_then(|connection| connection.refusal.clone()),
            is_awaited: false,
            slow_sync_ms: link
                .connection
                .as_ref()
                .and_then(|to| Some(to.pace.lasting_sync_time()?.as_millis() as u64)),
        };
        // Until its swap is over, the mirror that it replaces cannot be given up.
        let member = |link: &Link| {
            let is_awaited = link.has_just_joined || !matches!(link.seat, Seat::Member | Seat::Leaving);
            MirrorStatus { is_awaited, caught_up: !is_awaited && is_sound(link), ..status(link) }
        };
        let members = Vec::from_iter(mirrors.voters().chain(mirrors.awaited()).map(member));
        let spares = mirrors.links.iter().filter(|link| members.iter().all(|it| it.key != link.endpoint.key));
        Self {
            waiting_for: stage.waiting_for(),
            version: Some(env!("CARGO_PKG_VERSION").into()),
            epoch: mirrors.epoch.map_or(0, |epoch| epoch.number),
            commits: writer.commits as u64,
            commit_times: Box::new(writer.commit_times.clone()),
            lag: writer.waited(now).max(writer.reads.waited(now)),
            stalled: writer.is_stalled(now),
            is_witnessed: mirrors.is_witnessed || mirrors.was_vouched,
            poll_awaits: mirrors.awaited_by_poll().map(|link| Lack::Proof(link.endpoint.key).to_string()),
            disk_is_behind: matches!(stage, Stage::Ready(running) if !running.own_backlog.is_short(now)),
            spares: spares.filter(|link| link.listing.is_some()).map(status).collect(),
            has_accepted_loss: settings.accept_loss,
            mirrors: members,
            backup: copies.backup.as_ref().map(|watch| {
                watch.status(now, mirrors.serves, mirrors.roster.retention, &*writer.history).into()
            }),
            is_backed_up: mirrors.roster.is_backed_up,
            names_left_store: copies.backup.is_some() && mirrors.roster.has_left(writer.store),
            restore: mirrors.roster.restore,
            disk: if let Stage::Ready(running) = stage { running.growth.status() } else { None },
            starved_percent: None,
            config_differs: mirrors.config_differs(),
            is_changing: match stage {
                Stage::Ready(running) => !running.swaps.is_settled(running.safe_tip(copies)),
                Stage::StandingBy(_, standby) => standby.catches_up_to.is_some(),
                _ => false,
            },
            has_lost_standbys: mirrors.has_lost_standbys,
            has_unknown_standby: settings.standby.is_none()
                && mirrors.links.iter().filter_map(Link::report).any(|it| it.presence.warm_standbys > 0),
            standby: settings.standby.as_ref().map(|it| StandbyStatus::of(it, is_standby, mirrors, now)),
        }
    }
}

/// How many a majority of each list of voters hear, without the mirrors on the host that is `lost`.
pub(super) fn warm_standbys(mirrors: &Mirrors, is_standby: bool, now: Time, lost: Option<&str>) -> u8 {
    let heard = |link: &Link| {
        let to = link.connection.as_ref().filter(|_| Some(host_of(&link.endpoint.address)) != lost)?;
        Some(to.report.filter(|_| is_sound(to, is_standby, now))?.presence.warm_standbys)
    };
    mirrors.lists().map(|list| list.reached(None, heard)).min().flatten().unwrap_or(0)
}

/// A standby writes to no mirror, and goes by what the mirror says of the primary.
fn is_sound(to: &Connection, is_standby: bool, now: Time) -> bool {
    match is_standby {
        true => to.report.is_some_and(|it| it.presence.is_served && it.durable.log.is_some()),
        false => to.is_caught_up(now),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyStatus {
    pub instance: u8,
    /// False once this instance has begun to start as the primary.
    pub is_standby: bool,
    /// Whether a mirror hears an instance that has the journal.
    pub has_primary: bool,
    /// Those that most mirrors hear, that hold nearly all of the history, and that have just rehearsed a start.
    pub warm_standbys: u8,
    /// Whether a standby would take over if the primary were lost now, with its machine unless all instances share that.
    pub can_take_over: bool,
}

impl StandbyStatus {
    pub(super) fn of(settings: &StandbySettings, is_standby: bool, mirrors: &Mirrors, now: Time) -> Self {
        let primarys_host = latest_claim(mirrors).writer().and_then(|it| settings.address(it)).map(host_of);
        let has_other = |host: &&str| settings.addresses.split(',').any(|it| host_of(it.trim()) != *host);
        let can_take_over = warm_standbys(mirrors, is_standby, now, primarys_host.filter(has_other)) > 0;
        let has_primary =
            mirrors.links.iter().filter_map(|link| link.report()).any(|it| it.presence.is_served);
        Self {
            instance: settings.instance,
            is_standby,
            has_primary,
            warm_standbys: warm_standbys(mirrors, is_standby, now, None),
            can_take_over,
        }
    }

    /// A handover loses no machine.
    pub fn can_hand_over(&self) -> bool {
        self.warm_standbys > 0
    }

    fn problem(&self) -> Option<&'static str> {
        match (self.can_take_over, self.can_hand_over()) {
            (true, _) => None,
            (_, true) => Some(
                "no standby could take over if the primary's machine were lost: too few mirrors elsewhere hear one",
            ),
            _ => Some("no standby could take over now"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorStatus {
    pub key: PublicKey,
    #[serde(default)]
    pub address: String,
    pub connected: bool,
    /// It takes writes, has no known damage, and lacks nothing that is over a few seconds old.
    pub caught_up: bool,
    /// Why it takes no writes from this journal, if it has said so.
    pub refusal: Option<String>,
    /// It has yet to take the place of another, which is still needed. Until then it is not `caught_up`.
    #[serde(default)]
    pub is_awaited: bool,
    /// How long its syncs take, if that has stayed at 50 ms or more.
    #[serde(default)]
    pub slow_sync_ms: Option<u64>,
}
