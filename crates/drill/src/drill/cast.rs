//! A drilled process: the server's own code, between a witness and a network, disk and clock that go wrong on cue.
//!
//! It reads its faults from a file when it starts, and the run's start from another. Nothing commands it.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::Write as _;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tallow_engine::Engine;
use tallow_journal::{FileId, Write};
use tallow_lab::hostile::{self, Brief};
use tallow_lab::layer::Layered;
use tallow_lab::plan::{Churn, Condition, Episode, Instance, Process};
use tallow_lab::scenario::Disk;
use tallow_lab::shortage::{self, Split, Terms};
use tallow_lab::timing::{Follower, Note, Sampling};
use tallow_lab::witness::Witness;
use tallow_money::Ppm;
use tallow_net::{Sockets, Transport};
use tallow_server::config::{Config, NodeConfig, read_key};
use tallow_server::storage::{Device, Files};
use tallow_server::{Harness, run_hub, run_mirror, run_node};
use tallow_wire::{Now, PublicKey, WallTime, decode, encode};

use super::cues::Cues;
use super::distance::Distant;
use super::meter::Metered;
use super::notes::Notes;
use crate::mesh::{Mesh, ProcessFolder, wall_time};

/// Before a kill that loses unsynced writes, the disk stops syncing for this long.
const LAST_WRITES: Duration = Duration::from_millis(20);

/// All that one process needs of the plan.
#[derive(Serialize, Deserialize)]
pub struct Script {
    process: Process,
    episodes: Vec<Episode>,
    /// One way, to each process that is not near.
    delays: BTreeMap<PublicKey, Duration>,
    brief: Brief,
    shortage: Option<Terms>,
    traffic_ends: Duration,
    sampling: Option<Sampling>,
    /// For a node that may move between hosts: the fees that its operator sets, in order.
    later_fees: Option<Vec<Ppm>>,
}

pub fn arguments(_: Process, folder: &ProcessFolder) -> Vec<OsString> {
    vec!["drilled".into(), folder.0.clone().into()]
}

fn script_file(folder: &ProcessFolder) -> PathBuf {
    folder.0.join("script")
}

/// It lies outside the data folder, so that no fault of the disk reaches it.
pub fn witness_file(folder: &ProcessFolder) -> PathBuf {
    folder.0.join("witness")
}

/// Where a node may move between hosts, this has a witness's file for each of its lives on this one.
pub fn lives_folder(folder: &ProcessFolder) -> PathBuf {
    folder.0.join("lives")
}

pub fn meter_file(folder: &ProcessFolder) -> PathBuf {
    folder.0.join("meter")
}

fn timing_file(folder: &ProcessFolder) -> PathBuf {
    folder.0.join("timing")
}

/// What each of this machine's instances of a node has noted of the followed payments.
pub fn timing_notes(mesh: &Mesh) -> Vec<(usize, Vec<Note>)> {
    let of = |instance: Instance| match instance.process {
        Process::Node(node) => {
            Some((node, Note::read_all(&fs::read(timing_file(&mesh.folder.of(instance))).ok()?)))
        }
        _ => None,
    };
    mesh.instances().filter_map(of).collect()
}

/// Only a node that was short has one.
pub fn split_file(folder: &ProcessFolder) -> PathBuf {
    folder.0.join("split")
}

/// A line for each time that the instance began to commit as the primary: the wall time in milliseconds.
fn starts_file(folder: &ProcessFolder) -> PathBuf {
    folder.0.join("starts")
}

/// Those of this machine's instances that have standbys.
pub fn starts(mesh: &Mesh) -> Vec<(WallTime, Instance)> {
    let of = |instance| {
        let text = fs::read_to_string(starts_file(&mesh.folder.of(instance))).unwrap_or_default();
        Vec::from_iter(text.lines().filter_map(|line| Some((WallTime(line.parse().ok()?), instance))))
    };
    mesh.instances().filter(|it| mesh.plan.has_standby(it.process)).flat_map(of).collect()
}

impl Script {
    /// `churn` is the plan's.
    pub fn new(
        Mesh { plan, sampling, .. }: &Mesh,
        churn: &[(Duration, usize, Churn)],
        instance: Instance,
    ) -> Self {
        let process = instance.process;
        let (others, brief): (Vec<_>, _) = match process {
            Process::Mirror(_) => Default::default(),
            Process::Hub(_) => ((0..plan.nodes.len()).map(Process::Node).collect(), Brief::default()),
            Process::Node(node) => {
                let peers = plan.nodes[node].peers.iter().copied().map(Process::Node);
                (
                    peers.chain(plan.hubs_of(node).into_iter().map(Process::Hub)).collect(),
                    Brief::new(plan, node),
                )
            }
        };
        let mirrors = (0..plan.placement.mirrors() + plan.placement.gateways()).map(Process::Mirror);
        let delays = others.into_iter().chain(mirrors).map(|other| (other, plan.delay(instance, other)));
        let delays = delays.filter(|(_, delay)| !delay.is_zero());
        let shortage = if let Process::Node(node) = process { Terms::new(plan, node) } else { None };
        let episodes = plan.schedule.episodes_of(instance);
        let fees = churn.iter().filter_map(|change| match *change {
            (_, node, Churn::Fee(fee)) if Process::Node(node) == process => Some(fee),
            _ => None,
        });
        Self {
            process,
            episodes,
            delays: delays.map(|(other, delay)| (plan.public_key(other), delay)).collect(),
            brief,
            shortage,
            traffic_ends: plan.end(),
            sampling: *sampling,
            later_fees: plan.nodes_move().then(|| fees.collect()),
        }
    }

    pub fn write(&self, folder: &ProcessFolder) -> io::Result<()> {
        fs::write(script_file(folder), encode(self))
    }
}

/// Runs the process whose folder this is.
pub fn run_drilled(folder: &Path) -> anyhow::Result<()> {
    let (notes, folder) = (Notes::in_run(&folder.join("..")), ProcessFolder(folder.into()));
    let script = fs::read(script_file(&folder)).context("this is not the folder of a drilled process")?;
    let Script { process, episodes, delays, brief, shortage, traffic_ends, sampling, later_fees } =
        decode(&script)?;
    let cues = Arc::new(Cues::new(episodes, notes));
    let (config, harness) =
        (folder.config(), Drilled { cues: cues.clone(), delays, starts: starts_file(&folder) });
    let own_folder = folder.clone();
    // What is told of a node is kept in its first instance's folder, or one of that name on another host.
    let folder = ProcessFolder(folder.0.join("..").join(process.to_string()));
    fs::create_dir_all(&folder.0)?;
    match process {
        Process::Mirror(_) => run_mirror(&config, &harness),
        Process::Hub(_) => run_hub(&config, &harness),
        Process::Node(index) => run_node(&config, &harness, |node| {
            let (process, settings) = (NodeConfig::read(&config)?.process, own_folder.planned_settings()?);
            let stage = Rc::new(ShortStage { cues: cues.clone(), file: split_file(&folder) });
            let node = shortage::wrap(Box::new(node), shortage.as_ref(), &settings, stage);
            let (has_standby, may_be_killed) =
                (process.instance.is_some(), cues.clone().may_be_killed(traffic_ends));
            let cue = Arc::new(move |act| Episode::performs(&cues.episodes, cues.now(), act));
            let witness = Witness::new(&settings, &brief);
            let (key, notes) = (read_key(&process.key_file)?, witness.notes.clone());
            let node = hostile::wrap(
                node,
                &hostile::Part { key: &key, settings: &settings, brief: &brief, cue, notes },
            );
            let node: Box<dyn Engine> = match sampling {
                Some(it) => {
                    Box::new(Layered::new(Follower::new(index, it, &timing_file(&own_folder))?, node))
                }
                None => node,
            };
            let (witness, file) = match later_fees {
                Some(later) => {
                    fs::create_dir_all(lives_folder(&folder))?;
                    let name = format!("{}-{}", wall_time().0, std::process::id());
                    (
                        witness.with_fees([vec![settings.fee_ppm], later].concat()),
                        lives_folder(&folder).join(name),
                    )
                }
                None => (witness, witness_file(&folder)),
            };
            let witness = witness.kept_in(&file, move || has_standby || may_be_killed());
            Ok(Layered::new(Metered::new(witness, &meter_file(&folder))?, node))
        }),
    }
}

struct ShortStage {
    cues: Arc<Cues>,
    file: PathBuf,
}

impl shortage::Stage for ShortStage {
    fn funding(&self) -> Option<f64> {
        self.cues.condition().short
    }

    fn note(&self, split: Split) {
        let fresh = self.file.with_extension("new");
        let written = fs::write(&fresh, encode(&split)).and_then(|()| fs::rename(fresh, &self.file));
        written.expect("a split that cannot be written would falsify the report");
    }
}

struct Drilled {
    cues: Arc<Cues>,
    delays: BTreeMap<PublicKey, Duration>,
    starts: PathBuf,
}

impl Harness for Drilled {
    fn machine(&self) -> Option<tallow_journal::MachineId> {
        None
    }

    fn note_first_commit(&self) {
        let file = fs::File::options().create(true).append(true).open(&self.starts);
        let written = file.and_then(|mut file| file.write_all(format!("{}\n", wall_time().0).as_bytes()));
        written.expect("a start that cannot be noted would falsify the report");
    }

    fn transport(&self, sockets: Sockets) -> Box<dyn Transport> {
        if self.cues.episodes.is_empty() && self.delays.is_empty() {
            return Box::new(sockets);
        }
        Box::new(Distant::new(sockets, self.delays.clone(), self.cues.clone()))
    }

    fn device(&self, files: Files) -> Arc<dyn Device> {
        Arc::new(Failing { files, cues: self.cues.clone() })
    }

    fn clock(&self, now: Now) -> Now {
        Now { wall: self.cues.condition().skewed(now.wall), ..now }
    }
}

struct Failing {
    files: Files,
    cues: Arc<Cues>,
}

impl Device for Failing {
    fn write(&self, write: &Write) -> io::Result<()> {
        let condition = self.cues.condition();
        if condition.disk_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        thread::sleep(condition.sync_delay);
        // A kill alone would leave the write in the system's cache. So half of it is kept, as a power cut
        // might, and it never completes.
        if Condition::at(&self.cues.episodes, self.cues.now() + LAST_WRITES).dead == Some(Disk::UnsyncedLost)
        {
            self.files.write(&Write { bytes: write.bytes[..write.bytes.len() / 2].to_vec(), ..*write })?;
            loop {
                thread::park();
            }
        }
        self.files.write(write)
    }

    fn read(&self, file: FileId, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.files.read(file, offset, length)
    }

    fn size(&self, file: FileId) -> io::Result<u64> {
        self.files.size(file)
    }

    fn free_bytes(&self) -> u64 {
        self.files.free_bytes()
    }
}
