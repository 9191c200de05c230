//! What the model's world holds, and the rules that a case may do without.

pub const DISKS: usize = 5;
pub const RUNS: usize = 3;
/// Without standbys voter 0 is the data folder. A twin on another machine has this disk in that seat.
pub const TWIN: usize = 4;
/// The records of a swap, in which voter 3 replaces voter 0. Payments are 1 and up.
pub const BOTH_LISTS: u16 = 6;
pub const NEW_LIST: u16 = 7;

/// A set of disks.
pub type Set = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    FixedVoters,
    Majority,
    Fence,
    Witness,
    WitnessOnlyWhenFilled,
    LostTime,
    PollAfterPromises,
    EpochFirst,
    Install,
    PollBeforeRefill,
    PollAfterConnecting,
    PollMirrorsAlone,
    TwoRecords,
    WordForOnePoll,
    UpgradeHearsAll,
}

#[derive(Clone, Copy)]
pub struct Case {
    pub voters: usize,
    pub runs: usize,
    pub payments: u8,
    /// How many disks go bad in all, and how many may be bad at once.
    pub spoils: u8,
    pub bad_at_once: usize,
    pub is_lone: bool,
    pub has_swap: bool,
    /// Plain restarts of sound voters, and an operator who vouches only when that is true.
    pub has_restarts: bool,
    /// The first run is of release 0873548, which refills a restarted mirror on one other mirror's word.
    pub has_upgrade: bool,
    /// All of a poll's answers come in one step, so that a search of three runs ends. Promises still come one by one.
    pub has_quick_polls: bool,
    pub without: Option<Rule>,
}

/// Records are three bits each, the first lowest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Log {
    pub epoch: u8,
    pub length: u8,
    pub records: u16,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Disk {
    pub promised: u8,
    pub log: Log,
    pub is_witness: bool,
    /// Known only to the checker.
    pub is_bad: bool,
}

#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub enum Stage {
    #[default]
    Unborn,
    Claiming,
    Installing,
    Serving,
    Dead,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Poll {
    /// The connections on which it was asked, while they last.
    pub asked: Set,
    pub heard: Set,
    pub witnesses: Set,
    pub is_vouched: bool,
}

/// Its epoch is its index plus one. Runs begin in any order.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Run {
    pub stage: Stage,
    pub home: u8,
    pub log: Log,
    pub adopted: u8,
    /// The connections that have promised, or later those that it may write to, while they last.
    pub open: Set,
    pub poll: Poll,
    /// One more than the length that each disk has acknowledged.
    pub acked: [u8; 5],
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct World {
    pub disks: [Disk; DISKS],
    pub runs: [Run; RUNS],
    pub confirmed: Log,
    pub payments: u8,
    pub spoils: u8,
    pub has_lost: bool,
}

/// What happened, the run's epoch or 0, and the disk if there is one.
pub type Label = (&'static str, u8, Option<u8>);
pub type Step<'a> = dyn FnMut(Label, &dyn Fn(&mut World)) + 'a;

impl Log {
    pub fn cut(self, length: u8) -> Self {
        Self { length, records: self.records & ((1u32 << (3 * length)) - 1) as u16, ..self }
    }

    pub fn push(&mut self, record: u16) {
        self.records |= record << (3 * self.length);
        self.length += 1;
    }

    pub fn find(self, record: u16) -> Option<u8> {
        (0..self.length).find(|at| self.records >> (3 * at) & 7 == record)
    }

    pub fn begins_with(self, other: Self) -> bool {
        self.length >= other.length && self.cut(other.length).records == other.records
    }
}

impl Case {
    pub fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub fn mirrors(&self) -> Set {
        (1 << (self.voters + usize::from(self.has_swap))) - 1 - Set::from(self.is_lone)
    }

    pub fn reach(&self, run: &Run) -> Set {
        self.mirrors() | Set::from(self.is_lone) << run.home
    }

    /// The voters that a log names: the same list twice, but during a swap.
    pub fn lists(&self, log: Log) -> [Set; 2] {
        let old = (1 << self.voters) - 1;
        match (log.find(BOTH_LISTS), log.find(NEW_LIST)) {
            (_, Some(_)) => [old << 1; 2],
            (Some(_), None) => [old, old << 1],
            (None, None) => [old; 2],
        }
    }

    pub fn majority(&self) -> u32 {
        self.voters as u32 / 2 + 1
    }

    /// The one test, for a start and for a refill.
    pub fn is_quorum(&self, poll: Poll, log: Log) -> bool {
        let trusted = if poll.is_vouched || !self.has(Rule::Witness) { poll.heard } else { poll.witnesses };
        self.lists(log).iter().all(|list| {
            seats(trusted, *list) >= self.majority()
                || seats(poll.heard, *list) + self.majority() >= self.voters as u32 + 2
        })
    }

    /// A twin may have taken the data folder's seat. Only beside two mirrors has it then fenced every one.
    pub fn may_refill(&self, poll: Poll, log: Log) -> bool {
        if self.is_lone && self.voters > 3 && self.has(Rule::PollMirrorsAlone) {
            let [heard, witnesses] = [poll.heard, poll.witnesses].map(|set| (set & self.mirrors()) >> 1);
            return Self { voters: self.voters - 1, ..*self }
                .is_quorum(Poll { heard, witnesses, ..poll }, log);
        }
        self.is_quorum(poll, log)
    }

    /// How much of its log a run has committed.
    pub fn committed(&self, run: &Run) -> Option<u8> {
        let needed = self.majority() - u32::from(!self.has(Rule::Majority));
        (run.adopted..=run.log.length).rev().find(|length| {
            let holders = (0..DISKS).filter(|disk| run.acked[*disk] > *length).map(|disk| 1 << disk).sum();
            self.lists(run.log).iter().all(|list| seats(holders, *list) >= needed)
        })
    }
}

pub fn seats(disks: Set, list: Set) -> u32 {
    let seated = if list >> TWIN == 0 { disks | disks >> TWIN } else { disks };
    (seated & list).count_ones()
}

pub fn each(set: Set) -> impl Iterator<Item = usize> {
    (0..DISKS).filter(move |disk| set >> disk & 1 == 1)
}
