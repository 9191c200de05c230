//! A process and its two mirrors, whose frames and files are damaged. They may halt, but never panic, and the
//! process never replays a record that it did not write.
#![no_main]

use std::collections::VecDeque;
use std::time::Duration;

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use tallow_fuzz::{Damage, Scribe, key};
use tallow_journal::memory::{MemoryDisk, MemoryHistory, RecordingNetwork};
use tallow_journal::{Io, JournalSettings, Mirror, Process, Service, Sizes};
use tallow_wire::{Conn, Endpoint, NetEvent, Now};

const SIZES: Sizes = Sizes { sector_bytes: 64, log_bytes: 512 };
const BLOCK_HEADER: usize = 40;

#[derive(Arbitrary, Debug)]
enum Step {
    Append {
        length: u8,
        archive: bool,
    },
    Run(u8),
    DamageFrame(Damage),
    /// Everything stops first. With `reseal`, the blocks' checksums are made good again.
    DamageFile {
        of: u8,
        file: u8,
        damage: Damage,
        reseal: bool,
    },
    Restart,
}

/// The process is number 0. Connection `n` joins it to mirror `n`.
struct World {
    process: Process<Scribe>,
    mirrors: [Mirror; 2],
    disks: [MemoryDisk; 3],
    wire: VecDeque<(usize, Conn, Vec<u8>)>,
    now: Now,
}

impl World {
    fn start(mut disks: [MemoryDisk; 3], now: Now) -> Self {
        disks.iter_mut().for_each(|disk| disk.crash(|| false));
        let endpoints = [1, 2].map(|mirror| Endpoint { key: key(mirror).public(), address: String::new() });
        let settings =
            JournalSettings { sizes: SIZES, ..JournalSettings::new(key(0), endpoints.into(), now.time.0) };
        let process = Process::new(settings, Scribe, Box::<MemoryHistory>::default());
        let mirrors = [(); 2].map(|()| Mirror::new([key(0).public()], SIZES));
        let mut world = Self { process, mirrors, disks, wire: VecDeque::new(), now };
        (0..3).for_each(|at| world.round(at, |service, io| service.start(io)));
        for (at, other) in [(0, 1), (1, 0), (0, 2), (2, 0)] {
            let up = NetEvent::Up(Conn((at + other) as u64), key(other).public());
            world.round(at, |service, io| service.on_net(io, up));
        }
        world
    }

    fn round(&mut self, at: usize, work: impl FnOnce(&mut dyn Service, &mut Io<'_>)) {
        let service: &mut dyn Service = if at == 0 { &mut self.process } else { &mut self.mirrors[at - 1] };
        if service.halted().is_some() {
            return;
        }
        let mut net = RecordingNetwork::default();
        let io = &mut Io { now: self.now, net: &mut net, disk: &mut self.disks[at] };
        work(service, io);
        service.end_round(io);
        self.wire.extend(net.sent.into_iter().map(|(conn, frame)| (conn.0 as usize - at, conn, frame)));
    }

    fn run(&mut self, turns: u8) {
        for _ in 0..turns {
            self.now.time = self.now.time + Duration::from_millis(50);
            if let Some((to, conn, frame)) = self.wire.pop_front() {
                self.round(to, |service, io| service.on_net(io, NetEvent::Frame(conn, &frame)));
            }
            for at in 0..3 {
                self.disks[at].finish_write();
                self.round(at, |_, _| {});
            }
        }
    }

    fn append(&mut self, length: u8, archive: bool) {
        let io = &mut Io { now: self.now, net: &mut RecordingNetwork::default(), disk: &mut self.disks[0] };
        self.process.call(io, |_, cx| Scribe::append(cx, length, archive));
    }
}

fn reseal_blocks(file: &mut [u8]) {
    for offset in (0..file.len().saturating_sub(BLOCK_HEADER)).step_by(SIZES.sector_bytes) {
        let length = u32::from_le_bytes(*file[offset + 32..].first_chunk().expect("the header is there"));
        if let Some(block) = file[offset..].get_mut(..BLOCK_HEADER + length as usize) {
            let checksum = crc32fast::hash(&[&block[..4], &block[8..]].concat());
            block[4..8].copy_from_slice(&checksum.to_le_bytes());
        }
    }
}

fuzz_target!(|steps: Vec<Step>| {
    let mut world = World::start(Default::default(), Now::default());
    for step in steps.into_iter().take(64) {
        match step {
            Step::Append { length, archive } => world.append(length, archive),
            Step::Run(turns) => world.run(turns % 32),
            Step::DamageFrame(damage) => {
                world.wire.front_mut().into_iter().for_each(|(.., frame)| damage.apply(frame))
            }
            Step::DamageFile { of, file, damage, reseal } => {
                if let Some(bytes) =
                    world.disks[usize::from(of % 3)].files.values_mut().nth((file % 3).into())
                {
                    damage.apply(bytes);
                    if reseal {
                        reseal_blocks(bytes);
                    }
                }
                world = World::start(world.disks, world.now);
            }
            Step::Restart => world = World::start(world.disks, world.now),
        }
    }
    world.run(32);
});
