//! An exhaustive check, with stateright, of takeovers together with a swap of mirrors and one bad disk.
//!
//! Two instances share a journal on mirrors 0 and 1, and mirror 2 is the spare. There is no clock and no notion of a
//! failed primary: either instance may start at any moment, and a pause or a cut is a step that has not been taken.
//! A mirror may be emptied, lose its last batch, or be put back to the beginning. Checkpoints and archives are left out.

use stateright::{Checker, HasDiscoveries, Model, Property};

const SPARE: usize = 2;
/// In a run's tables, the own disk follows the mirrors.
const OWN: usize = 3;
const MAX_BATCHES: usize = 5;
const MAX_EPOCHS: usize = 4;

/// A rule of the implementation, which a test can take out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Guard {
    /// A mirror takes no write from an epoch before the one that it has promised (`mirror/client.rs`).
    Fencing,
    /// A swap needs a quorum of both lists until its first record is committed (`process/members.rs`).
    TwoRecords,
    /// The others confirm the epoch before a mirror that has not promised it is filled (`process/mirrors.rs`).
    ConfirmBeforeFilling,
    /// A start asks again after its last promise (`process/recovery.rs`).
    AskAgain,
    /// A start needs two witnesses, or to be by the writer of the furthest log (`process/verdict.rs`).
    Witnesses,
    /// A mirror that has restarted is confirmed like a new one, even if it has this epoch (`process/mirrors.rs`).
    DoubtRestarted,
    /// A start writes its own disk first (`process/startup.rs`).
    OwnDiskFirst,
    /// A start serves only once two mirrors hold its log (`process/startup.rs`).
    TwoMirrors,
    /// A standby's word for a restarted mirror counts only if its disk has no later log (`process/mirrors.rs`).
    StandbysDisk,
    /// A mirror that another has written off is no witness (`process/verdict.rs`).
    WrittenOff,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Batch {
    /// Told apart by the epoch that made it.
    Payment(u8),
    /// Mirror 1 is leaving, and the spare is joining.
    Open,
    Close,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    epoch: u8,
    /// The instance that had that epoch.
    writer: u8,
    batches: [Option<Batch>; MAX_BATCHES],
}

impl Log {
    fn tip(&self) -> u8 {
        self.batches.iter().flatten().count() as u8
    }

    fn number_of(&self, batch: Batch) -> Option<u8> {
        self.batches.iter().position(|it| *it == Some(batch)).map(|place| place as u8 + 1)
    }

    fn lists(&self) -> &'static [[usize; 2]] {
        match (self.number_of(Batch::Open), self.number_of(Batch::Close)) {
            (_, Some(_)) => &[[0, SPARE]],
            (Some(_), None) => &[[0, 1], [0, SPARE]],
            (None, None) => &[[0, 1]],
        }
    }

    fn votes(&self, mirror: usize) -> bool {
        self.lists().as_flattened().contains(&mirror)
    }

    fn payments(&self, up_to: u8) -> Vec<Batch> {
        let batches = self.batches[..up_to.into()].iter().flatten().copied();
        batches.filter(|batch| matches!(batch, Batch::Payment(_))).collect()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Mirror {
    promised: u8,
    log: Option<Log>,
    is_witness: bool,
    written_off: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Emptied,
    Damaged,
    PutBack,
}

const FIRST_LOG: Log = Log { epoch: 1, writer: 0, batches: [None; MAX_BATCHES] };
const FIRST_MEMBER: Mirror =
    Mirror { promised: 1, log: Some(FIRST_LOG), is_witness: true, written_off: None };

/// A run's connection to a mirror.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Standing {
    Unclaimed,
    /// The others have confirmed the epoch for it.
    Confirmed,
    Granted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Run {
    Down,
    Starting {
        epoch: u8,
        /// What each mirror held when it promised.
        heard: [Option<Mirror>; OWN],
    },
    Running {
        log: Log,
        /// The last batch that each copy is known to have synced.
        synced: [Option<u8>; OWN + 1],
        standing: [Standing; OWN],
        /// What mirror 0 has written off for this run. Only it does, and only mirror 1, to keep the states few.
        written_off: Option<u8>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    mirrors: [Mirror; OWN],
    disks: [Option<Log>; 2],
    runs: [Run; 2],
    /// By epoch: the log that it has confirmed, and up to which batch.
    confirmed: [Option<(Log, u8)>; MAX_EPOCHS + 1],
    last_epoch: u8,
    payments: u8,
    has_lost_a_disk: bool,
}

/// Most name an instance, and then a copy.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Start(usize),
    Promise(usize, usize),
    Adopt(usize),
    Append(usize, Batch),
    Write(usize, usize),
    Confirm(usize, usize),
    Claim(usize, usize),
    WriteOff(usize, Option<u8>),
    Spoil(usize, Harm),
    EmptyDisk(usize),
}

#[derive(Clone, Copy)]
struct Takeovers {
    starts: u8,
    payments: u8,
    without: Option<Guard>,
}

impl Takeovers {
    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    /// The log that an instance may start from.
    fn judge(&self, instance: usize, own: Option<Log>, heard: [Option<Mirror>; OWN]) -> Option<Log> {
        let logs = heard.into_iter().flatten().map(|mirror| mirror.log).chain([own]);
        let furthest = logs.flatten().max_by_key(|log| (log.epoch, log.tip()))?;
        let own_is_sound = own.is_some_and(|own| own.epoch == furthest.epoch);
        let is_writer = usize::from(furthest.writer) == instance || !self.has(Guard::Witnesses);
        let is_enough = |list: &[usize; 2]| {
            let [Some(one), Some(two)] = list.map(|mirror| heard[mirror]) else { return false };
            let sound = [one.log.is_some(), two.log.is_some(), own_is_sound];
            let is_written_off = one.written_off == Some(list[1] as u8) && self.has(Guard::WrittenOff);
            let is_witnessed = one.is_witness && two.is_witness && !is_written_off;
            sound.into_iter().filter(|it| *it).count() >= 2 && (is_writer || is_witnessed)
        };
        furthest.lists().iter().all(is_enough).then_some(furthest)
    }

    fn adopt(&self, state: &State, instance: usize) -> Option<Run> {
        let Run::Starting { epoch, heard } = state.runs[instance] else { return None };
        let log =
            Log { epoch, writer: instance as u8, ..self.judge(instance, state.disks[instance], heard)? };
        let is_granted = |mirror: usize| heard[mirror].is_some() && state.mirrors[mirror].promised == epoch;
        let still_promised = (0..OWN).all(|mirror| heard[mirror].is_none() || is_granted(mirror));
        let standing =
            std::array::from_fn(|it| if is_granted(it) { Standing::Granted } else { Standing::Unclaimed });
        (still_promised || !self.has(Guard::AskAgain)).then_some(Run::Running {
            log,
            synced: [None; OWN + 1],
            standing,
            written_off: None,
        })
    }

    /// After a power cut, with every machine back.
    fn can_start(&self, state: &State) -> bool {
        let restarted = state.mirrors.map(|mirror| Some(Mirror { is_witness: false, ..mirror }));
        (0..2).any(|instance| self.judge(instance, state.disks[instance], restarted).is_some())
    }

    fn running_steps(&self, state: &State, instance: usize, steps: &mut Vec<Step>) {
        let Run::Running { log, synced, standing, written_off } = state.runs[instance] else { return };
        let is_closed = log.number_of(Batch::Close).is_some();
        steps.extend((synced[OWN] != Some(log.tip())).then_some(Step::Write(instance, OWN)));
        if synced[OWN].is_none() && self.has(Guard::OwnDiskFirst) {
            return;
        }
        for mirror in (0..OWN).filter(|mirror| log.votes(*mirror) || !is_closed) {
            let Mirror { promised, is_witness, .. } = state.mirrors[mirror];
            let is_trusted = is_witness && log.votes(mirror)
                || promised == log.epoch && !self.has(Guard::DoubtRestarted)
                || !self.has(Guard::ConfirmBeforeFilling);
            let is_fenced_at =
                |other: &usize| log.votes(*other) && state.mirrors[*other].promised > log.epoch;
            let missing = (0..OWN).filter(is_fenced_at).count();
            let is_written_off = mirror == 0 && written_off.is_some_and(|it| is_fenced_at(&it.into()));
            let stands_by = matches!(
                state.runs[1 - instance],
                Run::Down | Run::Starting { heard: [None, None, None], .. }
            );
            let had_later = state.disks[1 - instance].is_some_and(|its| its.epoch > log.epoch);
            let is_vouched = stands_by && !(had_later && self.has(Guard::StandbysDisk));
            steps.extend(match standing[mirror] {
                _ if promised > log.epoch && self.has(Guard::Fencing) => None,
                Standing::Granted => {
                    (synced[mirror] != Some(log.tip())).then_some(Step::Write(instance, mirror))
                }
                _ if promised > log.epoch => None,
                Standing::Unclaimed if !is_trusted => (missing
                    <= usize::from(!log.votes(mirror) || is_vouched || is_written_off))
                .then_some(Step::Confirm(instance, mirror)),
                _ => Some(Step::Claim(instance, mirror)),
            });
        }
        let Some((_, committed)) = state.confirmed[usize::from(log.epoch)] else { return };
        if standing[0] == Standing::Granted && state.mirrors[0].promised == log.epoch {
            steps.push(Step::WriteOff(instance, written_off.xor(Some(1))));
        }
        steps.extend(
            (state.payments < self.payments).then_some(Step::Append(instance, Batch::Payment(log.epoch))),
        );
        let swap = match log.number_of(Batch::Open) {
            _ if is_closed => None,
            Some(open) => (committed >= open).then_some(Batch::Close),
            None => {
                synced[SPARE].map(|_| if self.has(Guard::TwoRecords) { Batch::Open } else { Batch::Close })
            }
        };
        steps.extend(swap.map(|batch| Step::Append(instance, batch)));
    }
}

impl State {
    /// A batch is committed once two of each list and the own disk have synced it.
    fn commit(&mut self, instance: usize, needs_two_mirrors: bool) {
        let Run::Running { log, synced, .. } = self.runs[instance] else { return };
        let in_list = |[one, two]: [usize; 2]| {
            let mut tips = [synced[one], synced[two], synced[OWN]];
            tips.sort_unstable();
            tips[1]
        };
        let Some(safe) = log.lists().iter().copied().map(in_list).min().flatten() else { return };
        let confirmed = &mut self.confirmed[usize::from(log.epoch)];
        if confirmed.is_none()
            && needs_two_mirrors
            && (0..OWN).any(|it| log.votes(it) && synced[it].is_none())
        {
            return;
        }
        if confirmed.is_none_or(|(_, before)| before < safe) {
            let mut kept = log;
            kept.batches[safe.into()..].fill(None);
            *confirmed = Some((kept, safe));
        }
    }

    /// Every later epoch has all the payments that an earlier one ever confirms, before any of its own.
    fn is_one_history(&self) -> bool {
        let histories: Vec<_> =
            self.confirmed.iter().flatten().map(|(log, tip)| log.payments(*tip)).collect();
        histories.windows(2).all(|pair| pair[1].starts_with(&pair[0]))
    }
}

impl Model for Takeovers {
    type State = State;
    type Action = Step;

    /// Instance 0 is the primary. Instance 1 has an empty disk, or that of an earlier primary.
    fn init_states(&self) -> Vec<State> {
        let (log, member) = (FIRST_LOG, FIRST_MEMBER);
        let standing = [Standing::Granted, Standing::Granted, Standing::Unclaimed];
        let primary =
            Run::Running { log, synced: [Some(0), Some(0), None, Some(0)], standing, written_off: None };
        let state = |standbys_disk| State {
            mirrors: [member, member, Mirror::default()],
            disks: [Some(log), standbys_disk],
            runs: [primary, Run::Down],
            confirmed: std::array::from_fn(|epoch| (epoch == 1).then_some((log, 0))),
            last_epoch: 1,
            payments: 0,
            has_lost_a_disk: false,
        };
        vec![state(None), state(Some(Log { writer: 1, ..Log::default() }))]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for instance in 0..2 {
            steps.extend((state.last_epoch <= self.starts).then_some(Step::Start(instance)));
            if let Run::Starting { epoch, heard, .. } = state.runs[instance] {
                let may_promise =
                    |mirror: &usize| heard[*mirror].is_none() && state.mirrors[*mirror].promised <= epoch;
                steps.extend((0..OWN).filter(may_promise).map(|mirror| Step::Promise(instance, mirror)));
                steps.push(Step::Adopt(instance));
            }
            self.running_steps(state, instance, steps);
        }
        if !state.has_lost_a_disk {
            for harm in [Harm::Emptied, Harm::Damaged, Harm::PutBack] {
                steps.extend((0..OWN).map(|mirror| Step::Spoil(mirror, harm)));
            }
            steps.extend((0..2).map(Step::EmptyDisk));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Start(instance) => {
                state.last_epoch += 1;
                state.runs[instance] = Run::Starting { epoch: state.last_epoch, heard: [None; OWN] };
            }
            Step::Promise(instance, mirror) => {
                let Run::Starting { epoch, heard } = &mut state.runs[instance] else { return None };
                state.mirrors[mirror].promised = *epoch;
                heard[mirror] = Some(state.mirrors[mirror]);
            }
            Step::Adopt(instance) => state.runs[instance] = self.adopt(before, instance)?,
            Step::Append(instance, batch) => {
                let Run::Running { log, .. } = &mut state.runs[instance] else { return None };
                log.batches[usize::from(log.tip())] = Some(batch);
                state.payments += u8::from(matches!(batch, Batch::Payment(_)));
                state.commit(instance, self.has(Guard::TwoMirrors));
            }
            Step::Write(instance, copy) => {
                let Run::Running { log, synced, .. } = &mut state.runs[instance] else { return None };
                synced[copy] = Some(log.tip());
                match state.mirrors.get_mut(copy) {
                    Some(mirror) => (mirror.log, mirror.is_witness) = (Some(*log), true),
                    None => state.disks[instance] = Some(*log),
                }
                state.commit(instance, self.has(Guard::TwoMirrors));
            }
            Step::Confirm(instance, mirror) | Step::Claim(instance, mirror) => {
                let Run::Running { log, synced, standing, written_off } = &mut state.runs[instance] else {
                    return None;
                };
                (synced[mirror], standing[mirror]) = (None, Standing::Confirmed);
                if matches!(step, Step::Claim(..)) {
                    (state.mirrors[mirror].promised, standing[mirror]) = (log.epoch, Standing::Granted);
                    state.mirrors[mirror].written_off = written_off.filter(|_| mirror == 0);
                }
            }
            Step::WriteOff(instance, mirror) => {
                let Run::Running { written_off, .. } = &mut state.runs[instance] else { return None };
                (*written_off, state.mirrors[0].written_off) = (mirror, mirror);
            }
            Step::Spoil(mirror, harm) => {
                let mut spoilt = state.mirrors[mirror];
                match harm {
                    Harm::Emptied => spoilt = Mirror::default(),
                    // What an epoch adopted is in one block with that epoch, and is not lost without it.
                    Harm::Damaged => {
                        let Log { epoch, batches, .. } = spoilt.log.as_mut()?;
                        batches
                            .iter_mut()
                            .rfind(|it| it.is_some())?
                            .take_if(|it| *it == Batch::Payment(*epoch))?;
                    }
                    Harm::PutBack => spoilt = Some(FIRST_MEMBER).filter(|_| mirror != SPARE)?,
                }
                (state.mirrors[mirror], state.has_lost_a_disk) =
                    (Mirror { is_witness: false, written_off: None, ..spoilt }, true);
                // A run may go on believing what the mirror said, but cannot use the connection again.
                for run in &mut state.runs {
                    match run {
                        Run::Running { standing, .. } => standing[mirror] = Standing::Unclaimed,
                        Run::Starting { heard, .. } if self.has(Guard::AskAgain) => heard[mirror] = None,
                        _ => {}
                    }
                }
            }
            Step::EmptyDisk(instance) => {
                (state.disks[instance], state.runs[instance], state.has_lost_a_disk) =
                    (None, Run::Down, true);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let takes_over_and_pays = |_: &Self, state: &State| {
            let pays_on_the_spare = |(log, _): &(Log, u8)| {
                log.number_of(Batch::Close).is_some() && log.number_of(Batch::Payment(log.epoch)).is_some()
            };
            state.has_lost_a_disk && state.confirmed[2..].iter().flatten().any(pays_on_the_spare)
        };
        vec![
            Property::always("one history", |_, state: &State| state.is_one_history()),
            Property::always("an instance can start", Self::can_start),
            Property::sometimes("a successor pays after a swap and a lost disk", takes_over_and_pays),
        ]
    }
}

fn check(model: Takeovers) -> impl Checker<Takeovers> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let checker =
        model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("without {:?}: {} states", model.without, checker.unique_state_count());
    checker
}

#[test]
fn two_instances_never_both_confirm() {
    check(Takeovers { starts: 1, payments: 2, without: None }).assert_properties();
}

#[test]
fn two_instances_never_both_confirm_over_two_starts() {
    check(Takeovers { starts: 2, payments: 1, without: None }).assert_properties();
}

#[test]
#[ignore = "takes minutes"]
fn nor_do_they_over_two_starts_and_two_payments() {
    check(Takeovers { starts: 2, payments: 2, without: None }).assert_properties();
}

#[test]
fn without_any_one_guard_the_history_splits_or_no_instance_can_start() {
    use Guard::{
        AskAgain, ConfirmBeforeFilling, DoubtRestarted, Fencing, OwnDiskFirst, StandbysDisk, TwoMirrors,
        TwoRecords, Witnesses, WrittenOff,
    };
    for guard in [
        Fencing,
        TwoRecords,
        ConfirmBeforeFilling,
        AskAgain,
        Witnesses,
        DoubtRestarted,
        OwnDiskFirst,
        TwoMirrors,
        StandbysDisk,
        WrittenOff,
    ] {
        let starts = if matches!(guard, TwoMirrors | StandbysDisk) { 2 } else { 1 };
        let broken = if guard == OwnDiskFirst { "an instance can start" } else { "one history" };
        let path = check(Takeovers { starts, payments: 2, without: Some(guard) }).discovery(broken);
        println!("{:?}", path.unwrap_or_else(|| panic!("{guard:?} is not needed")).into_actions());
    }
}
