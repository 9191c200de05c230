use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_wire::Now;

use super::*;
use crate::epoch::Epoch;
use crate::log::{Mark, Tail};
use crate::memory::{MemoryDisk, RecordingNetwork};
use crate::protocol::{Check, Request, Source};

const CLIENT: PublicKey = PublicKey([1; 32]);

/// A request that is well formed but senseless, now and then with a byte changed.
fn senseless_frame(random: &mut ChaCha8Rng) -> Vec<u8> {
    let [a, b] = [0; 2].map(|_| *[0, 0, 1, 2, 5, u64::MAX - 1, u64::MAX].choose(random).unwrap());
    let (epoch, bytes) = (Epoch { number: 1, entropy: 0 }, vec![1; random.random_range(0..50)]);
    let request = match random.random_range(0..9) {
        0 => Request::Claim(epoch),
        1 => Request::ReadLog(Some(Mark { epoch, tip: a, base: b })),
        2 => Request::ReadArchive { offset: a },
        3 => Request::WriteArchive { offset: a, source: Source::Bytes(bytes.into()) },
        4 => Request::WriteArchive {
            offset: 0,
            source: Source::Groups { skip: a as usize, length: b as usize },
        },
        5 => Request::CheckArchive(Check { offset: a, length: b, checksum: 0, group: a }),
        6 if a == b => Request::CutArchive { end: a },
        7 if a == b => Request::TryDisk { token: a, log_bytes: b },
        _ => Request::Extend(Tail {
            epoch,
            mirrored: true,
            base: a,
            after: b,
            batches: vec![bytes.into(); 2].into(),
        }),
    };
    let mut frame = [&[2, 0], &tallow_wire::encode(&request)[..]].concat();
    if random.random_bool(0.05) {
        let at = random.random_range(0..frame.len());
        frame[at] = random.random();
    }
    frame
}

#[test]
fn nothing_that_a_client_sends_stops_a_mirror_or_spoils_its_disk() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..300 {
        let (mut disk, mut net, now) = (MemoryDisk::default(), RecordingNetwork::default(), Now::default());
        let mut mirror = Mirror::new([CLIENT], Sizes::SMALL);
        mirror.start(&mut Io { now, net: &mut net, disk: &mut disk });
        for conn in (0..60).map(Conn) {
            let io = &mut Io { now, net: &mut net, disk: &mut disk };
            mirror.on_net(io, NetEvent::Up(conn, CLIENT));
            (0..10).for_each(|_| mirror.on_net(io, NetEvent::Frame(conn, &senseless_frame(random))));
            mirror.end_round(io);
            mirror.on_net(io, NetEvent::Down(conn));
            while disk.finish_write() {}
        }
        assert_eq!(mirror.halted(), None);
        assert!(Store::open(&mut disk, Sizes::SMALL).unwrap().damage.is_none());
    }
}

#[test]
fn a_mirror_ignores_the_messages_and_fields_of_a_newer_client() {
    let (mut disk, mut net, now) = (MemoryDisk::default(), RecordingNetwork::default(), Now::default());
    let (mut mirror, conn) = (Mirror::new([CLIENT], Sizes::SMALL), Conn(1));
    let io = &mut Io { now, net: &mut net, disk: &mut disk };
    mirror.start(io);
    mirror.on_net(io, NetEvent::Up(conn, CLIENT));
    mirror.on_net(io, NetEvent::Frame(conn, &[2, 0, 99, 1, 2, 3]));
    // An `Ask` with token 7, every feature, and more.
    mirror.on_net(io, NetEvent::Frame(conn, &[2, 0, 0, 7, 0x7f, 1, 2, 3]));
    mirror.end_round(io);
    assert!(net.closed.is_empty());
    let checkup = vec![2, 0, 7, 7, 0, 0, 0, 0, 0, 0, 39, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
    assert_eq!(std::mem::take(&mut net.sent), [(conn, checkup)], "an empty report with that token");

    // One that lacks a feature is refused.
    let io = &mut Io { now, net: &mut net, disk: &mut disk };
    mirror.on_net(io, NetEvent::Frame(conn, &[2, 0, 0, 8, 1]));
    assert_eq!(net.closed, [conn]);
}

/// Gives a mirror these requests at once. Returns whether it hung up, and what it counts the log as.
fn serve<'a>(requests: impl IntoIterator<Item = Request<'a>>) -> (bool, usize) {
    let (mut disk, mut net, now) = (MemoryDisk::default(), RecordingNetwork::default(), Now::default());
    let (mut mirror, conn) = (Mirror::new([CLIENT], Sizes::SMALL), Conn(1));
    let io = &mut Io { now, net: &mut net, disk: &mut disk };
    mirror.start(io);
    mirror.on_net(io, NetEvent::Up(conn, CLIENT));
    for request in [Request::Claim(Epoch::default())].into_iter().chain(requests) {
        mirror.on_net(io, NetEvent::Frame(conn, &[&[2, 0], &tallow_wire::encode(&request)[..]].concat()));
    }
    (!net.closed.is_empty(), mirror.store.unwrap().log_bytes())
}

fn empty_batches(number: u64, base: u64, after: u64, count: usize) -> Request<'static> {
    let (epoch, batches) = (Epoch { number, entropy: 0 }, vec![bytes::Bytes::new(); count].into());
    Request::Extend(Tail { epoch, mirrored: true, base, after, batches })
}

#[test]
fn empty_batches_count_as_memory_and_a_message_holds_few() {
    let (is_closed, counted) = serve([empty_batches(0, 0, 0, 100_000)]);
    assert!(!is_closed && counted >= 100_000 * size_of::<bytes::Bytes>());
    assert_eq!(serve([empty_batches(0, 0, 0, 200_000)]), (true, 0));
}

#[test]
fn small_requests_cannot_have_a_whole_log_written_again() {
    let adopt = |number| [Request::Claim(Epoch { number, entropy: 0 }), empty_batches(number, 0, 9, 0)];
    assert!(serve([empty_batches(0, 0, 0, 9)].into_iter().chain(adopt(1)).chain(adopt(2))).0);
}

#[test]
fn a_mirror_takes_a_log_of_over_a_gibibyte() {
    let (epoch, batches) = (Epoch::default(), [vec![1; 128 << 10].into()]);
    let tail = |after| Tail { epoch, mirrored: true, base: 0, after, batches: batches[..].into() };
    let (is_closed, counted) = serve((0..8_200).map(tail).map(Request::Extend));
    assert!(!is_closed && counted > 1 << 30);
}
