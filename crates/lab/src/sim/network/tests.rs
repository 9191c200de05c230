use rand::SeedableRng;

use super::*;

const KEYS: [PublicKey; 2] = [PublicKey([0; 32]), PublicKey([1; 32])];

fn connected() -> Net {
    let (delay, jitter) = (Duration::from_millis(1), Duration::from_millis(20));
    let mut net = Net::new(&KEYS, Box::new(move |_, _| delay), jitter, ChaCha8Rng::seed_from_u64(1));
    for host in 0..2 {
        net.set_reach(host, Reach::default());
        net.socket(host).keep(&Endpoint { key: KEYS[1 - host], address: String::new() });
    }
    assert_eq!(heard(&mut net), [["up"], ["up"]]);
    net
}

fn say(net: &mut Net, host: HostId, word: &str) {
    let conn = Conn(net.hosts[host].open[&(1 - host)] as u64);
    net.socket(host).send(conn, word.as_bytes());
    net.flush(host, Conns::All);
}

/// What each host reads in the next two seconds.
fn heard(net: &mut Net) -> [Vec<String>; 2] {
    let limit = net.now + Duration::from_secs(2);
    while let Some(due) = net.next_due().filter(|due| *due <= limit) {
        net.advance(due);
    }
    [0, 1].map(|host| {
        let mut words = Vec::new();
        while net.read(host, Conns::All, |_, event| {
            words.push(match event {
                NetEvent::Up(..) => "up".into(),
                NetEvent::Frame(_, frame) => String::from_utf8_lossy(frame).into(),
                NetEvent::Down(_) => "down".into(),
            })
        }) {}
        words
    })
}

#[test]
fn a_one_way_cut_holds_frames_back_and_keeps_their_order() {
    let mut net = connected();
    net.set_reach(0, Reach { mute: true, ..Reach::default() });
    let words: Vec<_> = (0..20).map(|number| number.to_string()).collect();
    words.iter().for_each(|word| say(&mut net, 0, word));
    say(&mut net, 1, "hello");
    assert_eq!(heard(&mut net), [vec!["hello"], vec![]]);

    net.set_reach(0, Reach::default());
    assert_eq!(heard(&mut net), [vec![], words]);
}

#[test]
fn a_reset_loses_what_was_travelling_and_the_ends_dial_again() {
    let mut net = connected();
    say(&mut net, 0, "lost");
    net.reset_one(0);
    assert_eq!(heard(&mut net), [["down", "up"], ["down", "up"]]);
}

#[test]
fn a_power_cut_goes_unnoticed_until_the_peer_writes() {
    let mut net = connected();
    net.kill(0, true);
    assert!(heard(&mut net)[1].is_empty());

    say(&mut net, 1, "anyone there?");
    assert_eq!(heard(&mut net), [vec!["up"], vec!["down", "up"]]);
}
