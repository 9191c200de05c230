//! Real sockets on loopback.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use tallow_net::{Capabilities, MAX_UNSENT, Sockets, Transport};
use tallow_wire::{Conn, Endpoint, Instance, LARGEST_FRAME, NetEvent, Network, SecretKey};

struct End {
    sockets: Sockets,
    endpoint: Endpoint,
    conn: Option<Conn>,
    ups: usize,
    frames: Vec<Vec<u8>>,
}

impl End {
    fn new(seed: u8) -> Self {
        let key = SecretKey::from_seed([seed; 32]);
        let sockets = Sockets::new(&key, Some(SocketAddr::from(([127, 0, 0, 1], 0)))).unwrap();
        let endpoint = Endpoint { key: key.public(), address: sockets.address().unwrap().to_string() };
        Self { sockets, endpoint, conn: None, ups: 0, frames: Vec::new() }
    }

    /// Checks the order of events as it goes. The frame `close` closes the connection.
    fn round(&mut self) {
        self.sockets.wait(Some(Duration::ZERO)).unwrap();
        self.sockets.deliver(&mut |net, event| match event {
            NetEvent::Up(conn, _) => {
                assert_eq!(self.conn.replace(conn), None);
                self.ups += 1;
            }
            NetEvent::Frame(conn, b"close") => net.close(conn),
            NetEvent::Frame(conn, frame) => {
                assert_eq!(self.conn, Some(conn));
                self.frames.push(frame.to_vec());
            }
            NetEvent::Down(conn) => assert_eq!(self.conn.take(), Some(conn)),
        });
        self.sockets.flush();
    }

    fn send(&mut self, frame: &[u8]) {
        self.sockets.send(self.conn.unwrap(), frame);
    }
}

fn run_until(a: &mut End, b: &mut End, done: impl Fn(&End, &End) -> bool) {
    let give_up = Instant::now() + Duration::from_secs(30);
    while !done(a, b) {
        assert!(Instant::now() < give_up, "no progress");
        if fastrand::bool() { a.round() } else { b.round() }
    }
}

fn both_up(a: &End, b: &End) -> bool {
    a.conn.is_some() && b.conn.is_some()
}

fn pair() -> (End, End) {
    let (mut a, mut b) = (End::new(1), End::new(2));
    a.sockets.keep(&b.endpoint);
    run_until(&mut a, &mut b, both_up);
    (a, b)
}

/// Frames go both ways all the while, and must keep their order across the move.
fn pair_with_shortcut() -> (End, End) {
    let (mut a, mut b) = (End::new(1), End::new(2));
    b.sockets.invite_shortcuts(&SecretKey::from_seed([2; 32])).unwrap();
    a.sockets.keep(&b.endpoint);
    run_until(&mut a, &mut b, both_up);
    let (mut sent, give_up) = (Vec::new(), Instant::now() + Duration::from_secs(30));
    while ![&a, &b].iter().all(|end| end.sockets.reads_shortcut(end.conn.unwrap())) {
        assert!(Instant::now() < give_up, "no shortcut");
        sent.push(sent.len().to_le_bytes().to_vec());
        for end in [&mut a, &mut b] {
            end.send(&sent[sent.len() - 1]);
            if fastrand::bool() { end.round() } else { end.sockets.flush() }
        }
    }
    run_until(&mut a, &mut b, |a, b| a.frames.len().min(b.frames.len()) == sent.len());
    assert!(std::mem::take(&mut a.frames) == sent && std::mem::take(&mut b.frames) == sent);
    (a, b)
}

#[test]
fn frames_arrive_whole_and_in_order_through_a_full_socket() {
    fill(pair());
}

#[test]
fn so_they_do_through_a_full_shortcut_either_way() {
    let (a, b) = pair_with_shortcut();
    [(b, a), pair_with_shortcut()].into_iter().for_each(fill);
}

#[test]
fn a_shortcut_gives_its_last_frames_and_then_ends_with_its_socket() {
    let (mut a, mut b) = pair_with_shortcut();
    b.send(b"last");
    b.sockets.flush();
    drop(b);
    run_until(&mut a, &mut End::new(3), |a, _| a.conn.is_none());
    assert_eq!(a.frames, [b"last"]);
}

#[test]
fn a_shortcut_ends_a_pause_once_for_each_answer() {
    let (mut node, mut mirror) = pair_with_shortcut();
    node.sockets.expedite(node.conn.unwrap());
    for delay in [0, 30].map(Duration::from_millis) {
        std::thread::scope(|threads| {
            threads.spawn(|| {
                std::thread::sleep(delay);
                mirror.send(b"durable");
                mirror.sockets.flush();
            });
            assert!(node.sockets.wait_expedited(Duration::from_secs(30)).unwrap());
        });
        assert!(!node.sockets.wait_expedited(Duration::from_millis(1)).unwrap());
    }
    node.round();
    assert_eq!(node.frames, [b"durable"; 2]);
}

fn fill((mut a, mut b): (End, End)) {
    let sizes = [0, 1, 4096, 70_000, LARGEST_FRAME].into_iter().cycle().take(100);
    let frames: Vec<_> = sizes.enumerate().map(|(index, size)| vec![index as u8; size]).collect();
    frames.iter().for_each(|frame| a.send(frame));
    run_until(&mut a, &mut b, |_, b| b.frames.len() == frames.len());
    assert!(b.frames == frames);
    assert_eq!(a.sockets.unsent(a.conn.unwrap()), 0);
}

/// Connects each writer, and has the reader wake to one frame of `bytes` from each.
fn begin_round(reader: &mut End, writers: &mut [End], bytes: usize) {
    for writer in writers.iter_mut() {
        reader.conn = None;
        writer.sockets.keep(&reader.endpoint);
        run_until(reader, writer, both_up);
    }
    for writer in writers {
        writer.send(&vec![0; bytes]);
        writer.sockets.flush();
    }
    reader.sockets.wait(Some(Duration::ZERO)).unwrap();
}

#[test]
fn a_round_gives_each_ready_connection_one_turn_however_much_they_bring() {
    let (mut reader, mut writers) = (End::new(1), [2, 3, 4].map(End::new));
    begin_round(&mut reader, &mut writers, 40_000);
    let mut batches = Vec::new();
    while reader.sockets.read_more() {
        let mut frames = 0;
        reader.sockets.deliver(&mut |_, _| frames += 1);
        batches.push(frames);
        writers[0].send(&[0; 40_000]);
        writers[0].sockets.flush();
    }
    assert_eq!(batches, [1, 1, 1]);
}

#[test]
fn an_expedited_connection_is_answered_within_a_long_round() {
    let (mut reader, mut mirror) = pair();
    let (expedited, mut writers) = (reader.conn.unwrap(), (3..40).map(End::new).collect::<Vec<_>>());
    reader.sockets.expedite(expedited);
    begin_round(&mut reader, &mut writers, 4_000);
    reader.sockets.send(expedited, b"commit");
    let mut last = Vec::new();
    while reader.sockets.read_more() {
        reader.sockets.deliver(&mut |_, event| {
            if let NetEvent::Frame(_, frame) = event {
                last = frame.to_vec();
            }
        });
        mirror.round();
        if mirror.frames.pop().is_some() {
            mirror.send(b"durable");
            mirror.sockets.flush();
        }
    }
    assert_eq!(last, b"durable");
}

#[test]
fn a_wait_for_expedited_connections_hears_only_them_and_loses_no_other_frame() {
    let ((mut reader, mut mirror), mut peer) = (pair(), End::new(3));
    let expedited = reader.conn.take().unwrap();
    reader.sockets.expedite(expedited);
    peer.sockets.keep(&reader.endpoint);
    run_until(&mut reader, &mut peer, both_up);
    let long = Duration::from_secs(30);

    peer.send(b"prepare");
    peer.sockets.flush();
    reader.sockets.waker().wake();
    assert!(!reader.sockets.wait_expedited(Duration::from_millis(20)).unwrap());
    reader.sockets.expedited_waker().wake();
    assert!(reader.sockets.wait_expedited(long).unwrap());

    mirror.send(b"durable");
    mirror.sockets.flush();
    assert!(reader.sockets.wait_expedited(long).unwrap());
    let mut heard = 0;
    reader.sockets.deliver(&mut |_, event| {
        assert!(matches!(event, NetEvent::Frame(conn, b"durable") if conn == expedited));
        heard += 1;
    });
    assert_eq!(heard, 1);
    run_until(&mut reader, &mut peer, |reader, _| reader.frames == [b"prepare"]);
}

#[test]
fn two_ends_that_dial_at_once_settle_on_one_connection() {
    for seed in 0..200 {
        fastrand::seed(seed);
        let (mut a, mut b) = (End::new(1), End::new(2));
        a.sockets.keep(&b.endpoint);
        b.sockets.keep(&a.endpoint);
        run_until(&mut a, &mut b, both_up);
        a.send(b"ping");
        b.send(b"pong");
        run_until(&mut a, &mut b, |a, b| a.frames.len() + b.frames.len() == 2);
        assert_eq!((a.ups, b.ups), (1, 1), "seed {seed}");
    }
}

#[test]
fn a_newer_peers_unknown_features_and_extensions_leave_the_link_up() {
    let newer =
        Capabilities { features: u64::MAX, extensions: [(7, vec![1; 4000]), (u32::MAX, vec![])].into() };
    for newer_dials in [true, false] {
        let (mut a, mut b) = (End::new(1), End::new(2));
        a.sockets.advertise(newer.clone());
        if newer_dials {
            a.sockets.keep(&b.endpoint)
        } else {
            b.sockets.keep(&a.endpoint)
        }
        run_until(&mut a, &mut b, both_up);
        a.send(b"ping");
        b.send(b"pong");
        run_until(&mut a, &mut b, |a, b| a.frames.len() + b.frames.len() == 2);
        assert_eq!((a.ups, b.ups), (1, 1));
        assert_eq!(b.sockets.capabilities(a.endpoint.key), Some(&newer));
        assert_eq!(a.sockets.capabilities(b.endpoint.key), Some(&Capabilities::default()));
    }
}

#[test]
fn a_restarted_peer_replaces_its_stale_connection() {
    let (mut a, _silent) = pair();
    let mut restarted = End::new(2);
    restarted.sockets.keep(&a.endpoint);
    run_until(&mut a, &mut restarted, both_up);
    a.send(b"welcome back");
    run_until(&mut a, &mut restarted, |_, restarted| !restarted.frames.is_empty());
    assert_eq!(a.ups, 2);
}

#[test]
fn no_frame_follows_a_close_and_the_dialler_comes_back() {
    let (mut a, mut b) = pair();
    [&b"before"[..], b"close", b"after"].into_iter().for_each(|frame| a.send(frame));
    run_until(&mut a, &mut b, |a, b| a.ups == 2 && both_up(a, b));
    assert_eq!(b.frames, [b"before"]);
}

#[test]
fn a_listener_with_another_key_is_refused() {
    let (mut a, mut b) = (End::new(1), End::new(2));
    let expected = SecretKey::from_seed([3; 32]).public();
    a.sockets.keep(&Endpoint { key: expected, ..b.endpoint.clone() });
    run_until(&mut a, &mut b, |a, _| a.sockets.fault(expected).is_some());
    assert!(a.sockets.fault(expected).unwrap().contains("not the pinned one"));
    assert_eq!((a.ups, b.ups), (0, 0));
}

#[test]
fn a_dial_that_nobody_answers_times_out_while_callers_are_accepted() {
    // A listener whose queue is full drops the packets of further callers.
    let full = TcpListener::bind("127.0.0.1:0").unwrap();
    rustix::net::listen(&full, 0).unwrap();
    let _queued = TcpStream::connect(full.local_addr().unwrap()).unwrap();
    let silent = Endpoint {
        key: SecretKey::from_seed([3; 32]).public(),
        address: full.local_addr().unwrap().to_string(),
    };
    let (mut a, mut b) = (End::new(1), End::new(2));
    a.sockets.keep(&silent);
    a.round();
    b.sockets.keep(&a.endpoint);
    run_until(&mut a, &mut b, |a, b| both_up(a, b) && a.sockets.fault(silent.key).is_some());
}

#[test]
fn a_host_name_is_resolved() {
    let (mut a, mut b) = (End::new(1), End::new(2));
    let address = b.endpoint.address.replace("127.0.0.1", "localhost");
    a.sockets.keep(&Endpoint { address, ..b.endpoint.clone() });
    run_until(&mut a, &mut b, both_up);
}

#[test]
fn a_peer_that_does_not_read_is_dropped() {
    let (mut a, _deaf) = pair();
    let mut most = 0;
    while let Some(conn) = a.conn {
        most = most.max(a.sockets.unsent(conn));
        a.send(&[0; LARGEST_FRAME]);
        a.round();
    }
    assert!((MAX_UNSENT / 2..=MAX_UNSENT).contains(&most));
}

#[test]
fn a_caller_that_does_not_speak_tls_is_dropped_and_others_carry_on() {
    let (mut a, mut b) = pair();
    let mut stranger = TcpStream::connect(&b.endpoint.address).unwrap();
    stranger.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    stranger.set_nonblocking(true).unwrap();
    run_until(&mut a, &mut b, |_, _| matches!((&stranger).read(&mut [0; 64]), Ok(0)));
    a.send(b"still here");
    run_until(&mut a, &mut b, |_, b| !b.frames.is_empty());
    assert_eq!(b.ups, 1);
}

/// Two instances of one key, of which the first serves.
fn instances() -> (End, End, impl Fn(&mut End, u8, Option<u64>)) {
    let (mut first, mut second) = (End::new(2), End::new(2));
    let addresses = format!("{},{}", first.endpoint.address, second.endpoint.address);
    let announce = move |end: &mut End, number, epoch| {
        end.sockets.announce(&Instance { number, epoch, addresses: addresses.clone() });
    };
    announce(&mut first, 1, Some(10));
    announce(&mut second, 2, None);
    (first, second, announce)
}

#[test]
fn a_caller_that_knew_one_address_moves_to_the_standby_that_takes_over() {
    let (mut caller, (mut first, mut second, announce)) = (End::new(1), instances());
    caller.sockets.keep(&first.endpoint);
    run_until(&mut caller, &mut first, both_up);
    let until = Instant::now() + Duration::from_millis(200);
    run_until(&mut caller, &mut second, |_, _| Instant::now() > until);
    assert_eq!((caller.ups, second.ups), (1, 0));

    // The first runs no more rounds, and its connection stays open.
    announce(&mut second, 2, Some(11));
    run_until(&mut caller, &mut second, both_up);

    first.sockets.keep(&caller.endpoint);
    run_until(&mut caller, &mut first, |caller, first| {
        first.conn.is_none() && first.sockets.fault(caller.endpoint.key).is_some()
    });
    let until = Instant::now() + Duration::from_millis(300);
    run_until(&mut caller, &mut first, |_, _| Instant::now() > until);
    assert_eq!((caller.ups, first.ups), (2, 1), "the old primary took the link back");
}

/// Passes one connection on, and refuses all later ones.
fn relay_once(to: &str) -> SocketAddr {
    let (listener, far) = (TcpListener::bind("127.0.0.1:0").unwrap(), TcpStream::connect(to).unwrap());
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        let (near, _) = listener.accept().unwrap();
        drop(listener);
        std::thread::scope(|threads| {
            threads.spawn(|| std::io::copy(&mut &near, &mut &far));
            std::io::copy(&mut &far, &mut &near)
        })
    });
    address
}

#[test]
fn a_takeover_needs_no_new_handshake_even_if_the_standby_greets_again_meanwhile() {
    let (mut caller, mut first, mut second) = (End::new(1), End::new(2), End::new(2));
    let announce = |end: &mut End, number, epoch| {
        end.sockets.announce(&Instance { number, epoch, addresses: String::new() });
        end.sockets.flush();
    };
    announce(&mut first, 1, Some(10));
    announce(&mut second, 2, None);
    let address = format!("{},{}", first.endpoint.address, relay_once(&second.endpoint.address));
    caller.sockets.keep(&Endpoint { address, ..first.endpoint.clone() });
    run_until(&mut caller, &mut first, both_up);

    announce(&mut second, 2, Some(11));
    run_until(&mut caller, &mut second, |caller, _| caller.conn.is_none());
    announce(&mut second, 2, Some(12));
    run_until(&mut caller, &mut second, both_up);
    caller.send(b"there");
    second.send(b"back");
    run_until(&mut caller, &mut second, |caller, second| {
        !caller.frames.is_empty() && !second.frames.is_empty()
    });
    assert!(caller.frames == [b"back"] && second.frames == [b"there"]);
}

#[test]
fn a_silent_first_address_does_not_hold_up_the_second() {
    let (mut caller, (first, mut second, announce)) = (End::new(1), instances());
    announce(&mut second, 2, Some(11));
    let address = format!("{},{}", first.endpoint.address, second.endpoint.address);
    caller.sockets.keep(&Endpoint { address, ..first.endpoint.clone() });
    run_until(&mut caller, &mut second, both_up);
}

#[test]
fn a_mirror_keeps_a_connection_for_each_instance() {
    let (mut mirror, (mut first, mut second, _)) = (End::new(1), instances());
    mirror.sockets.tell_instances_apart();
    let (mut names, give_up) = (Vec::new(), Instant::now() + Duration::from_secs(30));
    while names.len() < 2 {
        assert!(Instant::now() < give_up, "no progress");
        for end in [&mut first, &mut second] {
            end.sockets.keep(&mirror.endpoint);
            end.round();
        }
        mirror.sockets.wait(Some(Duration::ZERO)).unwrap();
        mirror.sockets.deliver(&mut |_, event| match event {
            NetEvent::Up(_, name) => names.push(name),
            other => panic!("{other:?}"),
        });
        mirror.sockets.flush();
    }
    assert!([1, 2].iter().all(|number| names.contains(&first.endpoint.key.of_instance(*number))));
}

#[test]
fn a_primary_whose_round_drags_on_still_shows_its_mirror_signs_of_life() {
    let (mut primary, mut mirror) = pair();
    primary.sockets.expedite(primary.conn.unwrap());
    primary.sockets.announce(&Instance { number: 1, epoch: Some(1), addresses: String::new() });
    primary.send(&[1; 20_000]);
    primary.send(b"last");
    let give_up = Instant::now() + Duration::from_secs(30);
    while mirror.frames.iter().filter(|frame| frame.is_empty()).count() < 3 {
        assert!(Instant::now() < give_up, "no progress");
        mirror.round();
    }

    run_until(&mut primary, &mut mirror, |_, mirror| mirror.frames.iter().any(|frame| frame == b"last"));
    mirror.frames.retain(|frame| !frame.is_empty());
    assert!(mirror.frames == [&[1; 20_000][..], b"last"]);
    primary.sockets.close(primary.conn.unwrap());
    run_until(&mut primary, &mut mirror, |_, mirror| mirror.conn.is_none());
}

#[test]
fn an_ignored_connection_is_not_read_but_its_end_is_noticed() {
    let (mut reader, mut writer) = pair();
    reader.sockets.ignore(reader.conn.unwrap());
    writer.send(b"flood");
    writer.sockets.close(writer.conn.unwrap());
    let ups = reader.ups;
    run_until(&mut reader, &mut writer, |reader, _| reader.conn.is_none() || reader.ups > ups);
    assert!(reader.frames.is_empty());
}

#[test]
fn a_caller_that_knows_only_a_standbys_address_finds_the_primary() {
    let (mut caller, (mut first, mut second, _)) = (End::new(1), instances());
    caller.sockets.keep(&second.endpoint);
    let key = second.endpoint.key;
    run_until(&mut caller, &mut second, |caller, _| caller.sockets.fault(key).is_some());
    run_until(&mut caller, &mut first, both_up);
    assert_eq!((caller.ups, second.ups), (1, 0));
}
