//! Small scenarios drawn from a seed, and the sweep that runs many of them.

use std::fmt::Write;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_journal::{Eager, Sizes};

use super::cpu::Costs;
use super::hardware::Hardware;
use super::run::{Options, Outcome, run};
use crate::plan::Plan;

/// The longest outlasts a node's first 15 s, in which it releases nothing.
const SECONDS: [f64; 8] = [1.0, 1.0, 2.0, 2.0, 2.0, 4.0, 4.0, 24.0];
#[rustfmt::skip]
const KINDS: [&str; 23] = [
    "kill", "kill", "kill", "kill", "hub-kill", "hub-kill", "mirror-kill", "mirror-kill", "pause", "hub-pause",
    "mirror-pause", "cut", "cut", "hub-cut", "disk-slow", "disk-full", "clock-skew", "feed-stall", "surge",
    "price-jump", "short", "hostile", "hostile",
];
#[rustfmt::skip]
const ACTS: [&str; 24] = [
    "capture-all", "never-fund", "overspend", "fulfil-late", "fulfil-twice", "bad-preimage", "stall", "jam",
    "squeeze", "skim", "dust", "replay", "reconnect-storm", "garbage", "stale-prices", "forged-prices",
    "lying-prices", "false-routes", "false-open", "never-forget", "recant", "pose-as-previous", "false-marks",
    "stall-money",
];

/// A scenario file, and the machines that it runs on.
pub struct Draw {
    pub scenario: String,
    pub options: Options,
}

/// What a scenario's times and faults are drawn from.
pub(super) struct Shape {
    pub seconds: &'static [f64],
    pub outages_s: &'static [f64],
    pub kinds: &'static [&'static str],
    /// Traffic is thin but for a few seconds around the storm, which keeps a long run cheap.
    pub has_lulls: bool,
    /// Every node has ample money, no disk is bad and no machine is lost.
    pub is_mild: bool,
}

impl Shape {
    pub const SHORT: Self = Self {
        seconds: &SECONDS,
        outages_s: &[0.001, 0.01, 0.1, 0.4, 0.4, 1.0, 1.0, 2.0, 7.0, 20.0],
        kinds: &KINDS,
        has_lulls: false,
        is_mild: false,
    };
}

struct Dice(ChaCha8Rng);

impl Dice {
    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.0).expect("there is a choice")
    }

    fn micros(&mut self, choices: &[u64]) -> Duration {
        Duration::from_micros(self.one_of(choices))
    }
}

impl Draw {
    /// A few seconds of dense traffic.
    pub fn new(seed: u64) -> Self {
        Self::shaped(seed, &Shape::SHORT)
    }

    /// What the seed drew before there were acts against flights, for seeds that once showed a bug.
    pub fn with_first_acts(seed: u64) -> Self {
        Self::among(seed, &Shape::SHORT, &ACTS[..18])
    }

    pub(super) fn shaped(seed: u64, shape: &Shape) -> Self {
        Self::among(seed, shape, &ACTS)
    }

    fn among(seed: u64, shape: &Shape, acts: &[&'static str]) -> Self {
        let dice = &mut Dice(ChaCha8Rng::seed_from_u64(seed));
        let (seconds, mirrors) = (dice.one_of(shape.seconds), dice.one_of(&[0, 2, 2, 2, 2, 2, 3]));
        let mut scenario = format!("seed = {seed}\n{}", network(dice, seconds, mirrors));
        let mut losses = Losses::draw(dice, if shape.is_mild { 0 } else { mirrors });
        // Faults that strike together find the most.
        let storm = dice.0.random_range(0.0..seconds);
        for _ in 0..dice.one_of(&[1, 2, 3, 5, 8]) {
            let at_s = if dice.0.random() {
                dice.0.random_range(0.0..seconds)
            } else {
                storm + dice.one_of(&[0.0, 0.002, 0.02, 0.3])
            };
            let for_s = dice.one_of(shape.outages_s);
            let event = event(dice, shape.kinds, acts, &mut losses);
            write!(scenario, "\n[[event]]\nat_s = {at_s:.4}\nfor_s = {for_s:?}\n{event}\n")
                .expect("a string grows");
        }
        if shape.has_lulls {
            scenario += &lulls(storm);
        }
        if shape.is_mild {
            scenario = scenario.replace("funding = 0.5", "funding = 4.0");
        }
        // A quarter of the runs have no foresight, and so a capital for thieves to go after.
        if seed % 4 == 1 {
            scenario = scenario
                .replace("[limits]", "[limits]\nsizing = \"operator\"")
                .replace("\"dust\"", "\"dust\", \"pump-and-capture\"");
        }
        // A fifth have standbys. They draw nothing more from the dice, so the other runs stay as they are.
        if seed % 5 == 2 && shape.is_mild {
            scenario = scenario.replace("[network]", "[network]\nstandbys = \"all\"");
        } else if seed % 5 == 2 && mirrors > 0 {
            scenario = with_standbys(&scenario, &mut Dice(ChaCha8Rng::seed_from_u64(!seed)), seconds, storm);
        } else if seed % 5 != 4 {
            // Another fifth keep the default, and have them for their hubs.
            scenario = scenario.replace("[network]", "[network]\nstandbys = \"none\"");
        }
        let mut hardware = Hardware {
            delay: dice.micros(&[50, 200, 2_000, 10_000]),
            sync: dice.micros(&[100, 500, 5_000, 20_000]),
            round: dice.micros(&[100, 1_000, 5_000]),
            commits_early: seed.is_multiple_of(4),
            sizes: Sizes { log_bytes: dice.one_of(&[1 << 10, 8 << 10, 64 << 10]), ..Sizes::SMALL },
            eager: dice.one_of(&[Eager::Mirrors, Eager::Mirrors, Eager::OwnDisk]),
            ..Hardware::steady()
        };
        // A third of the runs pay for their work, on so few cores that they wait for one.
        if seed.is_multiple_of(3) {
            let cores = NonZeroUsize::new(1 + seed as usize / 3 % 2);
            hardware = Hardware { costs: Costs::MEASURED, cores, round: Duration::ZERO, ..hardware };
        }
        let (resets_per_s, changes_per_s) =
            (dice.one_of(&[0.0, 0.0, 2.0, 20.0]), dice.one_of(&[0.0, 0.0, 2.0]));
        Self { scenario, options: Options { hardware, resets_per_s, changes_per_s } }
    }

    /// A takeover in the midst of which a mirror is spoilt, and disks may hang. Its machines have spares and gateways.
    pub fn of_takeover(seed: u64) -> Self {
        let dice = &mut Dice(ChaCha8Rng::seed_from_u64(seed));
        let (seconds, mirrors) = (dice.one_of(&[2.0, 4.0]), dice.one_of(&[2, 2, 3]));
        let network = network(dice, seconds, mirrors).replace("[network]", "[network]\nstandbys = \"all\"");
        let (mut scenario, storm) = (format!("seed = {seed}\n{network}"), dice.0.random_range(0.0..seconds));
        let spoilt =
            format!("kind = \"mirror-kill\"\ndisk = {:?}", dice.one_of(&["old", "empty", "corrupt"]));
        let mut events = vec!["kind = \"machine-pause\"".into(), spoilt];
        for _ in 0..dice.one_of(&[0, 1, 2, 4]) {
            events.push(
                match dice.one_of(&["disk-slow", "disk-slow", "mirror-pause", "mirror-kill", "kill"]) {
                    "disk-slow" => format!("kind = \"disk-slow\"\nms = {}", dice.one_of(&[2_000, 12_000])),
                    kind => format!("kind = {kind:?}"),
                },
            );
        }
        for event in events {
            // A standby begins its start a second after the silence.
            let at_s = storm + dice.one_of(&[0.0, 0.0, 0.3, 1.0, 1.02, 1.05, 1.1, 1.3]);
            let (for_s, pick) =
                (dice.one_of(&[0.01, 0.4, 1.1, 3.0, 7.0]), dice.one_of(&["random", "busiest"]));
            write!(scenario, "\n[[event]]\nat_s = {at_s:.4}\nfor_s = {for_s:?}\npick = {pick:?}\n{event}\n")
                .expect("a string grows");
        }
        Self { scenario, ..Self::new(seed) }
    }

    pub fn plan(&self) -> Plan {
        Plan::new(self.scenario.parse().expect("a drawn scenario is valid"), 1)
    }

    pub fn run(&self) -> Outcome {
        run(&self.plan(), self.options).expect("a drawn scenario's settings are valid")
    }
}

/// Adds a machine that is lost or frozen, which takes mirrors with it as well as primaries.
fn with_standbys(scenario: &str, dice: &mut Dice, seconds: f64, storm: f64) -> String {
    let scenario = scenario.replace("[network]", "[network]\nstandbys = \"all\"");
    // A lost machine is the one bad copy that a journal allows.
    let has_bad_disks =
        ["old", "empty", "corrupt"].iter().any(|disk| scenario.contains(&format!("{disk:?}")));
    let kind = if has_bad_disks { "machine-pause" } else { dice.one_of(&["machine-loss", "machine-pause"]) };
    let at_s = if dice.0.random() { storm } else { dice.0.random_range(0.0..seconds) };
    let (for_s, pick) =
        (dice.one_of(&[0.9, 1.1, 3.0, 20.0, 20.0]), dice.one_of(&["random", "busiest", "busiest-hub"]));
    format!("{scenario}\n[[event]]\nat_s = {at_s:.4}\nfor_s = {for_s:?}\nkind = {kind:?}\npick = {pick:?}\n")
}

fn network(dice: &mut Dice, seconds: f64, mirrors: usize) -> String {
    let (nodes, hubs) = (dice.one_of(&[2, 3, 4, 5, 6, 8]), dice.one_of(&[1, 2]));
    let (methods, countries) = (dice.one_of(&[1, 2, 3]), dice.one_of(&[1, 2, 3]));
    let (peers, makers) = (dice.one_of(&[[1, 3], [2, 3], [2, 5]]), dice.one_of(&[0.2, 0.5]));
    let (wan_ms, funding) = (dice.one_of(&[[0, 0], [0, 0], [20, 250]]), dice.one_of(&[4.0, 4.0, 1.0, 0.5]));
    let (hold_s, floor) = dice.one_of(&[(20, 1000), (4, 200), (1, 50)]);
    let (rate, whole) = (dice.one_of(&[30, 100, 200]), dice.one_of(&[0.0, 0.8, 1.0]));
    let (packets, slippage) = (dice.one_of(&[[1, 1], [1, 5], [1, 20]]), dice.one_of(&[10_000, 10_000, 100]));
    let rate = rate * (packets[1] + 4) / if seconds > 10.0 { 32 } else { 8 };
    format!(
        "\n[network]\nnodes = {nodes}\nhubs = {hubs}\nmethods = {methods}\ncountries = {countries}\n\
         peers = {peers:?}\nmaker_share = {makers:?}\nfunding = {funding:?}\nmirrors = {mirrors}\nwan_ms = {wan_ms:?}\n\
         \n[limits]\nhold_s = {hold_s}\nhold_floor_usd = {floor}\n\
         \n[traffic]\nseconds = {seconds:?}\npackets_per_s = {rate}\npackets_per_payment = {packets:?}\n\
         whole_share = {whole:?}\nslippage_ppm = {slippage}\n"
    )
}

/// Who may come back with a bad disk. A journal survives one bad copy at a time, so it is one kind of process.
struct Losses {
    kind: &'static str,
    disks: &'static [&'static str],
}

impl Losses {
    fn draw(dice: &mut Dice, mirrors: usize) -> Self {
        let kind = dice.one_of(&["kill", "kill", "hub-kill", "mirror-kill"]);
        let disks: &[_] = if mirrors == 0 { &[] } else { &["old", "empty", "corrupt"] };
        Self { kind, disks }
    }

    fn disk(&mut self, dice: &mut Dice, kind: &str, count: &mut usize) -> &'static str {
        if kind != self.kind || self.disks.is_empty() || dice.0.random() {
            return dice.one_of(&["kept", "unsynced-lost", "unsynced-lost"]);
        }
        let disk = dice.one_of(self.disks);
        if kind == "mirror-kill" {
            (*count, self.disks) = (1, &[]);
        }
        disk
    }
}

fn lulls(storm: f64) -> String {
    let (from, until) = ((storm - 1.5).max(0.0), storm + 1.5);
    let surges = [(0.0, from, 0.1), (from, until - from, 4.0), (until, 1e3, 0.1)];
    let surge = |(at_s, for_s, times)| {
        format!("\n[[event]]\nat_s = {at_s:.4}\nfor_s = {for_s:.4}\nkind = \"surge\"\ntimes = {times:?}\n")
    };
    surges.map(surge).concat()
}

fn event(dice: &mut Dice, kinds: &[&'static str], acts: &[&'static str], losses: &mut Losses) -> String {
    let (kind, mut count) = (dice.one_of(kinds), dice.one_of(&[1, 1, 2, 8]));
    let extra = match kind {
        "kill" | "hub-kill" | "mirror-kill" => format!("disk = {:?}", losses.disk(dice, kind, &mut count)),
        "cut" | "hub-cut" => format!("one_way = {}", dice.one_of(&[true, false])),
        "disk-slow" => format!("ms = {}", dice.one_of(&[20, 200, 2000])),
        "clock-skew" => format!("ms = {}", dice.one_of(&[-3_600_000, -2000, -200, 200, 2000, 3_600_000])),
        "hostile" => {
            count = count.min(2);
            format!("acts = {:?}", [(); 3].map(|()| dice.one_of(acts)))
        }
        "short" => format!("funding = {:?}", dice.one_of(&[0.0, 0.3])),
        "surge" => "times = 3".into(),
        "price-jump" => format!("ppm = {}", dice.one_of(&[-20_000, 20_000])),
        _ => String::new(),
    };
    format!("kind = {kind:?}\npick = {:?}\ncount = {count}\n{extra}", dice.one_of(&["random", "busiest"]))
}

/// Runs these seeds on all cores, or on `RAYON_NUM_THREADS`, and hands over each outcome as it comes.
///
/// # Panics
///
/// If any seed has, once all the others have run.
pub fn sweep<T: Send>(seeds: Range<u64>, run: impl Fn(u64) -> T + Sync, each: impl Fn(u64, T) + Sync) {
    let (next, (note_panic, panicked)) = (AtomicU64::new(seeds.start), mpsc::channel());
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed))
        {
            let named = thread::Builder::new().name(format!("seed {seed}"));
            match thread::scope(|scope| {
                named.spawn_scoped(scope, || run(seed)).expect("a thread starts").join()
            }) {
                Ok(outcome) => each(seed, outcome),
                Err(_) => note_panic.send(seed).expect("the sweep listens"),
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..rayon::current_num_threads() {
            scope.spawn(work);
        }
    });
    let panicked = Vec::from_iter(panicked.try_iter());
    assert!(panicked.is_empty(), "these seeds panicked: {panicked:?}");
}
