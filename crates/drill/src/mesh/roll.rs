//! How the machines of a run keep in step with none in charge.
//!
//! Each sends the others a small datagram a few times a second that says how far it has got. A beacon is a
//! fact about its sender and never an order: each machine works out for itself when to start and to go on.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tallow_lab::plan::Instance;
use tallow_server::config::random_bytes;
use tallow_wire::{WallTime, decode, encode, sha256};

use super::{RunClock, Site, wall_time};

const VERSION: u8 = 3;
const PERIOD: Duration = Duration::from_millis(200);
/// For a machine that is going to be lost, since its last beacon dates the loss.
const SHORT_PERIOD: Duration = Duration::from_millis(25);
/// So many fit in a datagram.
const MAX_STARTS: usize = 4000;
/// A machine that is silent for this long was down or cut off, from its last beacon on.
const ABSENT: Duration = Duration::from_secs(2);
/// Nobody waits for a machine that has been silent for this long.
const GONE: Duration = Duration::from_secs(15);
/// From the last machine being ready to the start.
const NOTICE: Duration = Duration::from_millis(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    Launching,
    Launched,
    /// To start at this time.
    Ready(WallTime),
    Drained,
    /// Its customers can send nothing more, and nothing that they sent is in flight.
    Frozen,
    /// Its nodes have had no flight since all machines were frozen.
    Landed,
    Settled,
    /// Its nodes are.
    Stopped,
    Recorded,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Beacon {
    version: u8,
    /// A hash of the scenario and the hosts.
    run: [u8; 32],
    machine: usize,
    /// Drawn afresh each time the command is run.
    life: [u8; 8],
    stage: Stage,
    start: Option<WallTime>,
}

/// What a machine that is going to be lost sends with its beacons, since its record may never be written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastWords {
    pub at: WallTime,
    pub cores: usize,
    /// When each of its instances first committed as a primary.
    pub starts: Vec<(WallTime, Instance)>,
}

pub struct Roll {
    state: Arc<Mutex<State>>,
}

struct State {
    own: Beacon,
    began: Instant,
    not_before: WallTime,
    clock: RunClock,
    machines: Vec<Machine>,
}

#[derive(Clone, Default)]
struct Machine {
    last: Option<(Instant, Beacon)>,
    words: Option<LastWords>,
    /// On the run's clock: when it last showed its processes running, and the times that it did not.
    seen_running: Duration,
    absences: Vec<Range<Duration>>,
}

impl Roll {
    /// Machines hear each other only if they give the same scenario and hosts.
    pub fn call(site: &Site, scenario: &str, clock: RunClock) -> anyhow::Result<Self> {
        let run = sha256(&encode(&(scenario, &site.hosts, site.regions)));
        let (machine, life) = (site.index, random_bytes());
        let own = Beacon { version: VERSION, run, machine, life, stage: Stage::Launching, start: None };
        let machines = vec![Machine::default(); site.machines()];
        let not_before = site.start_at.unwrap_or(WallTime(0));
        let state = Arc::new(Mutex::new(State { own, began: Instant::now(), not_before, clock, machines }));
        if site.machines() > 1 {
            let mut others = site.launchers()?;
            let listen = SocketAddr::new(site.listen_on()?, others.remove(site.index).port());
            let socket = UdpSocket::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
            let state = Arc::downgrade(&state);
            thread::Builder::new().name("roll".into()).spawn(move || keep(&socket, &others, &state))?;
        }
        Ok(Self { state })
    }

    pub fn run(&self) -> [u8; 32] {
        self.lock().own.run
    }

    pub fn reach(&self, stage: Stage) {
        self.lock().own.stage = stage;
    }

    /// The machines that have not reached `stage`, whether they are heard or not.
    pub fn behind(&self, stage: Stage) -> Vec<usize> {
        let state = self.lock();
        let is_behind = |machine: &Machine| machine.last.is_none_or(|(_, beacon)| beacon.stage < stage);
        state.others().filter(|(_, machine)| is_behind(machine)).map(|(index, _)| index).collect()
    }

    /// Whether a machine has been silent for too long to be waited for.
    pub fn is_gone(&self, machine: usize) -> bool {
        let state = self.lock();
        let heard = state.machines[machine].last.map_or(state.began, |(heard, _)| heard);
        machine != state.own.machine && heard.elapsed() >= GONE
    }

    /// Reaches `stage`, and waits for every machine that is still heard to reach it too.
    pub async fn meet(&self, stage: Stage) {
        self.reach(stage);
        while self.behind(stage).into_iter().any(|machine| !self.is_gone(machine)) {
            tokio::time::sleep(PERIOD / 4).await;
        }
    }

    pub fn leave_words(&self, cores: usize, mut starts: Vec<(WallTime, Instance)>) {
        starts.sort_unstable_by(|a, b| b.cmp(a));
        starts.truncate(MAX_STARTS);
        let state = &mut *self.lock();
        state.machines[state.own.machine].words = Some(LastWords { at: wall_time(), cores, starts });
    }

    /// By machine.
    pub fn last_words(&self) -> BTreeMap<usize, LastWords> {
        self.lock().others().filter_map(|(index, machine)| Some((index, machine.words.clone()?))).collect()
    }

    /// Gives the others time to hear the last stage.
    pub async fn linger(&self) {
        if self.lock().machines.len() > 1 {
            tokio::time::sleep(3 * PERIOD).await;
        }
    }

    /// The start of a run that other machines are in the middle of.
    pub fn start_heard(&self) -> Option<WallTime> {
        let state = self.lock();
        let beacons = state.others().filter_map(|(_, machine)| Some(machine.last?.1));
        beacons.filter(|beacon| beacon.stage < Stage::Recorded).find_map(|beacon| beacon.start)
    }

    /// Says that this machine is ready. All machines come to the same start once all are.
    pub fn propose_start(&self) -> Option<WallTime> {
        let heard = self.start_heard();
        let mut state = self.lock();
        if state.own.stage <= Stage::Launched {
            state.own.stage = Stage::Ready((wall_time() + NOTICE).max(state.not_before));
        }
        let ready_at = |stage| if let Stage::Ready(at) = stage { Some(at) } else { None };
        let others = state.others().map(|(_, machine)| ready_at(machine.last?.1.stage));
        let all: Option<Vec<_>> = others.chain([ready_at(state.own.stage)]).collect();
        heard.or_else(|| all?.into_iter().max())
    }

    pub fn set_start(&self, start: WallTime) {
        let mut state = self.lock();
        state.own.start = Some(start);
        state.clock.start_at(start);
        let now = state.clock.now();
        state.machines.iter_mut().for_each(|machine| machine.seen_running = now);
    }

    /// Whether a machine was running and in reach at `at`. That may take up to two seconds to know.
    pub fn was_present(&self, machine: usize, at: Duration) -> Option<bool> {
        let state = self.lock();
        let Machine { seen_running, absences, .. } = &state.machines[machine];
        if machine == state.own.machine || at <= *seen_running {
            return Some(!absences.iter().any(|absence| absence.contains(&at)));
        }
        (state.clock.now() >= *seen_running + ABSENT).then_some(false)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl State {
    fn others(&self) -> impl Iterator<Item = (usize, &Machine)> {
        self.machines.iter().enumerate().filter(|&(index, _)| index != self.own.machine)
    }

    /// With how long to wait for the next.
    fn datagram(&mut self) -> (Vec<u8>, Duration) {
        let words = &mut self.machines[self.own.machine].words;
        words.iter_mut().for_each(|words| words.at = wall_time());
        (encode(&(self.own, &words)), if words.is_some() { SHORT_PERIOD } else { PERIOD })
    }

    fn hear(&mut self, (beacon, words): (Beacon, Option<LastWords>)) {
        let is_ours = (beacon.version, beacon.run) == (VERSION, self.own.run);
        let Some(machine) = self.machines.get_mut(beacon.machine).filter(|_| is_ours) else { return };
        let was_running =
            machine.last.is_none_or(|(_, last)| last.life == beacon.life && last.stage > Stage::Launching);
        (machine.last, machine.words) = (Some((Instant::now(), beacon)), words);
        if beacon.stage > Stage::Launching {
            let now = self.clock.now();
            if !was_running || now >= machine.seen_running + ABSENT {
                machine.absences.push(machine.seen_running..now);
            }
            machine.seen_running = now;
        }
    }
}

/// Sends and hears beacons until the roll is dropped. A datagram that is lost is made up for by the next.
fn keep(socket: &UdpSocket, others: &[SocketAddr], state: &Weak<Mutex<State>>) {
    let mut datagram = vec![0; u16::MAX.into()];
    while let Some(state) = state.upgrade() {
        let lock = || state.lock().expect("no holder panics");
        let (own, period) = lock().datagram();
        let next = Instant::now() + period;
        others.iter().for_each(|other| drop(socket.send_to(&own, other)));
        while socket.set_read_timeout(Some(next.saturating_duration_since(Instant::now()))).is_ok() {
            if let Some(beacon) =
                socket.recv(&mut datagram).ok().and_then(|size| decode(&datagram[..size]).ok())
            {
                lock().hear(beacon);
            }
        }
    }
}
