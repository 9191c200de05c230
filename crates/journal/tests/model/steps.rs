//! All that can happen next.

use crate::state::{
    BOTH_LISTS, Case, DISKS, Disk, Label, Log, NEW_LIST, Poll, Rule, Run, Set, Stage, Step, TWIN, World, each,
};

impl World {
    pub fn first(case: &Case) -> Self {
        let (mut world, log, all) =
            (Self::default(), Log { epoch: 1, ..Log::default() }, (1 << case.voters) - 1);
        world.runs[0] = Run { stage: Stage::Serving, log, open: all, ..Run::default() };
        for disk in each(all) {
            world.disks[disk] = Disk { promised: 1, log, is_witness: true, is_bad: false };
            world.runs[0].acked[disk] = 1;
        }
        world
    }

    /// A data folder that is empty, or that a later run did without, is a bad disk to a start on it.
    fn bad_disks(&self, case: &Case) -> usize {
        let starts_on_old_folder = |run: &Run| {
            let held = self.disks[run.home as usize];
            let is_later =
                |it: &Run| it.home != run.home && it.acked != [0; DISKS] && it.log.epoch > held.log.epoch;
            run.stage == Stage::Claiming && !held.is_bad && self.runs.iter().any(is_later)
        };
        self.disks.iter().filter(|disk| disk.is_bad).count()
            + usize::from(case.has(Rule::FixedVoters) && self.runs.iter().any(starts_on_old_folder))
    }

    fn restart(&mut self, case: &Case, disk: usize) {
        self.disks[disk].is_witness = false;
        for run in self.runs.iter_mut().filter(|run| run.stage != Stage::Unborn) {
            run.open &= !(1 << disk);
            if case.has(Rule::PollAfterConnecting) || run.stage == Stage::Claiming {
                run.poll.asked &= !(1 << disk);
            }
            if case.is_lone && disk == run.home as usize {
                let log = if run.stage == Stage::Claiming { Log::default() } else { run.log };
                *run = Run { stage: Stage::Dead, open: 0, poll: Poll::default(), log, ..*run };
            }
        }
    }

    fn hear(&mut self, case: &Case, index: usize, disk: usize) {
        let (run, held) = (&mut self.runs[index], self.disks[disk]);
        run.poll.heard |= 1 << disk;
        run.poll.witnesses |= Set::from(held.is_witness) << disk;
        let order = |log: Log| (if case.has(Rule::EpochFirst) { 0 } else { log.length }, log);
        if run.stage == Stage::Claiming && order(held.log) > order(run.log) {
            run.log = held.log;
        }
    }

    fn confirm(&mut self, index: usize, length: u8) {
        let run = &mut self.runs[index];
        let (told, before) = (run.log.cut(length), self.confirmed);
        run.stage = Stage::Serving;
        self.has_lost |= !told.begins_with(before) && !before.begins_with(told);
        self.confirmed = if told.length > before.length { told } else { before };
        let latest = self.runs.iter().rfind(|run| run.stage == Stage::Serving).expect("this one serves");
        self.has_lost |= latest.log.epoch >= self.confirmed.epoch && !latest.log.begins_with(self.confirmed);
    }

    pub fn steps(&self, case: &Case, out: &mut Vec<(Label, Self)>) {
        let mut step = |label: Label, change: &dyn Fn(&mut Self)| {
            let mut next = *self;
            change(&mut next);
            // A voter that has promised a later epoch is of no more use on that connection. This only merges states.
            for (index, run) in next.runs.iter_mut().enumerate().filter(|_| case.has(Rule::LostTime)) {
                for disk in (0..DISKS).filter(|disk| next.disks[*disk].promised as usize > index + 1) {
                    run.open &= !(1 << disk);
                    run.poll.asked &= !(Set::from(case.has(Rule::PollAfterConnecting)) << disk);
                }
            }
            if next != *self && next.bad_disks(case) <= case.bad_at_once {
                out.push((label, next));
            }
        };
        (0..case.runs).for_each(|index| self.steps_of_run(case, index, &mut step));
        self.faults(case, &mut step);
    }

    fn steps_of_run(&self, case: &Case, index: usize, step: &mut Step<'_>) {
        let (run, epoch) = (self.runs[index], index as u8 + 1);
        match run.stage {
            Stage::Dead => {}
            Stage::Unborn if case.is_lone => {
                for home in [0, TWIN] {
                    step(("begins on", epoch, Some(home as u8)), &|world| {
                        world.restart(case, home);
                        world.runs[index] = Run { stage: Stage::Claiming, home: home as u8, ..run };
                    });
                }
            }
            Stage::Unborn | Stage::Claiming => self.steps_of_start(case, index, step),
            Stage::Installing | Stage::Serving => self.steps_of_writer(case, index, step),
        }
        for disk in each(self.willing(index) & run.poll.asked & !run.poll.heard) {
            step(("hears", epoch, Some(disk as u8)), &|world| world.hear(case, index, disk));
        }
        if case.has_restarts && run.poll.asked != 0 && self.bad_disks(case) == 0 {
            step(("is vouched for", epoch, None), &|world| world.runs[index].poll.is_vouched = true);
        }
    }

    /// The voters that have promised no later epoch.
    fn willing(&self, index: usize) -> Set {
        (0..DISKS).filter(|disk| self.disks[*disk].promised as usize <= index + 1).map(|disk| 1 << disk).sum()
    }

    fn steps_of_start(&self, case: &Case, index: usize, step: &mut Step<'_>) {
        let (run, epoch) = (self.runs[index], index as u8 + 1);
        for disk in each(self.willing(index) & case.reach(&run) & !run.open) {
            step(("is promised by", epoch, Some(disk as u8)), &|world| {
                world.disks[disk].promised = epoch;
                world.disks[disk].is_witness |= !case.has(Rule::WitnessOnlyWhenFilled);
                let run = &mut world.runs[index];
                (run.stage, run.open) = (Stage::Claiming, run.open | 1 << disk);
                if !case.has(Rule::PollAfterPromises) {
                    world.hear(case, index, disk);
                } else if !case.has_quick_polls {
                    let is_vouched = run.poll.is_vouched && !case.has(Rule::WordForOnePoll);
                    (run.poll, run.log) =
                        (Poll { asked: run.open, is_vouched, ..Poll::default() }, Log::default());
                }
            });
        }
        for heard in (0..=run.open * Set::from(case.has_quick_polls)).filter(|heard| heard & !run.open == 0) {
            step(("adopts", epoch, None), &|world| {
                each(heard).for_each(|disk| world.hear(case, index, disk));
                let Run { log, poll, .. } = std::mem::replace(&mut world.runs[index], run);
                let is_of_old_release = case.has_upgrade && log.epoch == 1 && case.has(Rule::UpgradeHearsAll);
                if log.epoch > 0
                    && case.is_quorum(poll, log)
                    && (!is_of_old_release || poll.heard == case.mirrors())
                {
                    let (log, adopted) = (Log { epoch, ..log }, log.length);
                    world.runs[index] =
                        Run { stage: Stage::Installing, log, adopted, poll: Poll::default(), ..run };
                    if !case.has(Rule::Install) {
                        world.confirm(index, adopted);
                    }
                }
            });
        }
    }

    fn steps_of_writer(&self, case: &Case, index: usize, step: &mut Step<'_>) {
        let (run, epoch) = (self.runs[index], index as u8 + 1);
        let willing = self.willing(index) & case.reach(&run);
        let admit = |world: &mut Self| {
            let poll = std::mem::replace(&mut world.runs[index], run).poll;
            if case.may_refill(poll, run.log) || !case.has(Rule::PollBeforeRefill) {
                world.runs[index] = Run { open: run.open | poll.asked, poll: Poll::default(), ..run };
            }
        };
        if willing & !run.open & !run.poll.asked != 0 {
            step(("polls", epoch, None), &|world| {
                let is_vouched = case.has_upgrade && epoch == 1;
                world.runs[index].poll = Poll { asked: case.reach(&run), is_vouched, ..Poll::default() };
                if case.has_quick_polls {
                    each(willing).for_each(|disk| world.hear(case, index, disk));
                    admit(world);
                }
            });
        }
        step(("admits", epoch, None), &admit);
        let unfenced = each(case.mirrors()).filter(|it| !case.has(Rule::Fence) && self.disks[*it].is_witness);
        for disk in each(willing & run.open).chain(unfenced) {
            step(("writes to", epoch, Some(disk as u8)), &|world| world.write(case, index, disk));
            for (what, record) in self.next_records(case, &run).into_iter().flatten() {
                step((what, epoch, Some(disk as u8)), &|world| {
                    world.payments += u8::from(record < BOTH_LISTS);
                    world.runs[index].log.push(record);
                    world.write(case, index, disk);
                });
            }
        }
    }

    fn next_records(&self, case: &Case, run: &Run) -> [Option<(&'static str, u16)>; 2] {
        let swap = match run.log.find(BOTH_LISTS) {
            _ if !case.has_swap || run.log.find(NEW_LIST).is_some() => None,
            None if case.has(Rule::TwoRecords) => Some(("names both lists at", BOTH_LISTS)),
            Some(at) if case.committed(run) <= Some(at) => None,
            _ => Some(("names the new list at", NEW_LIST)),
        };
        let payment = (self.payments < case.payments).then_some(("pays at", u16::from(self.payments) + 1));
        [payment, swap].map(|record| record.filter(|_| run.stage == Stage::Serving))
    }

    fn write(&mut self, case: &Case, index: usize, disk: usize) {
        let log = self.runs[index].log;
        self.disks[disk] = Disk { promised: log.epoch, log, is_witness: true, is_bad: false };
        self.runs[index].acked[disk] = log.length + 1;
        if let Some(length) = case.committed(&self.runs[index]) {
            self.confirm(index, length);
        }
    }

    fn faults(&self, case: &Case, step: &mut Step<'_>) {
        for disk in (0..DISKS).filter(|disk| self.disks[*disk].promised > 0) {
            if case.has_restarts {
                step(("restart", 0, Some(disk as u8)), &|world| world.restart(case, disk));
            }
            if self.spoils == case.spoils {
                continue;
            }
            // More than the states that it ever had: any that a run could have left there, up to its present one.
            let (held, writers) =
                (self.disks[disk], self.runs.iter().filter(|run| run.stage > Stage::Claiming));
            let logs =
                writers.flat_map(|run| (run.adopted..=run.log.length).map(|length| run.log.cut(length)));
            for log in logs.chain([Log::default()]).filter(|log| *log <= held.log) {
                for promised in log.epoch..=held.promised {
                    step((if promised == 0 { "empty" } else { "put back" }, 0, Some(disk as u8)), &|world| {
                        world.disks[disk] = Disk { promised, log, is_witness: log.epoch > 0, is_bad: true };
                        world.spoils += 1;
                        if case.has(Rule::LostTime) {
                            world.restart(case, disk);
                        }
                    });
                }
            }
        }
    }
}
