//! Times each step of the price logic for a maker of 30 methods.
//!
//! `cargo run --release -p tallow-engine --example price_costs`

use std::hint::black_box;
use std::time::{Duration, Instant};

use tallow_engine::prices::*;
use tallow_journal::Urgency;
use tallow_money::{Amount, Method, Total};
use tallow_wire::{NodeId, Now, SecretKey, Time, WallTime, decode, encode};

/// Keeps the last message sent, and the records that are waited for.
#[derive(Default)]
struct Sink(Vec<u8>, Vec<Record>);

impl Port for Sink {
    fn send(&mut self, _: NodeId, bytes: &[u8]) {
        bytes.clone_into(&mut self.0);
    }
    fn append(&mut self, _: Urgency, _: Record) {}
    fn commit(&mut self, record: Record) {
        self.1.push(record);
    }
    fn route_to(&mut self, _: NodeId, _: &[Vec<NodeId>]) -> Option<Vec<NodeId>> {
        None
    }
    fn nearest_makers(&mut self, _: usize, _: &[NodeId]) -> Vec<Vec<NodeId>> {
        Vec::new()
    }
    fn own_funds(&self, _: Method) -> Total {
        Total::MAX
    }
    fn event(&mut self, _: PriceEvent) {}
}

/// A round, with a disk that commits at once.
fn poll(prices: &mut Prices, now: Now, sink: &mut Sink) {
    prices.poll(now, sink);
    if !sink.1.is_empty() {
        sink.1.drain(..).for_each(|record| prices.on_durable(&record));
        prices.poll(now, sink);
    }
}

fn at(second: usize) -> Now {
    let elapsed = Duration::from_secs(second as u64 + 1);
    Now { time: Time(0) + elapsed, wall: WallTime(1_800_000_000_000) + elapsed }
}

fn time(what: &str, count: usize, step: impl FnMut(usize)) {
    let start = Instant::now();
    (0..count).for_each(step);
    println!("{what:<44}{:>9} ns", start.elapsed().as_nanos() / count as u128);
}

fn main() {
    const SECONDS: usize = 2000;
    const MANY: usize = 1_000_000;
    let (maker_key, reader_key) = (SecretKey::from_seed([1; 32]), SecretKey::from_seed([2; 32]));
    let maker_id = maker_key.public().node_id();
    let methods: Vec<Method> = (10..40).map(|n| format!("A{n}@hub{n}").parse().unwrap()).collect();
    let settings = MakerSettings::new(
        "USD".parse().unwrap(),
        methods.iter().copied().collect(),
        Amount::whole(100_000_000),
        Total::MAX,
        methods.iter().map(|method| (method.asset(), Total::MAX)).collect(),
    );
    let prices = || methods.iter().map(|method| (method.asset(), "0.123456".parse().unwrap())).collect();

    let (mut maker, mut reader, mut sink) =
        (Prices::new(&maker_key), Prices::new(&reader_key), Sink::default());
    maker.configure(Some(settings));
    for subscriber in 0..200 {
        maker.receive(at(0), NodeId([subscriber; 16]), &encode(&Message::Subscribe(true))).unwrap();
    }
    reader.link_up(at(0), maker_key.public());
    reader.subscribe([maker_id]);

    let mut pushes = Vec::new();
    time("reprice, sign and queue for 200 subscribers", SECONDS, |second| {
        maker.feed(at(second), Reading::new(prices(), at(second).wall)).unwrap();
        poll(&mut maker, at(second), &mut sink);
        pushes.push(sink.0.clone());
    });
    time("accept a snapshot", SECONDS, |second| {
        reader.receive(at(second), maker_id, &pushes[second]).unwrap();
        poll(&mut reader, at(second), &mut sink);
    });
    assert_eq!(reader.counters().accepted, SECONDS as u64);

    let (now, amount) = (at(SECONDS - 1), Amount::whole(10));
    let pair = |index: usize| (methods[index % 30], methods[(index * 7 + 1) % 30]);
    time("quote", MANY, |index| {
        let (from, to) = pair(index);
        black_box(reader.quote(now, maker_id, from, to, amount).unwrap());
    });
    for what in ["convert and settle", "the same, and sum it into a trade"] {
        time(what, MANY, |index| {
            let (from, to) = pair(index);
            let fill = maker.convert(now, from, to, amount).unwrap();
            maker.settle(fill);
        });
        maker.begin_trades();
    }

    let Ok(Message::Push(parcel)) = decode(&pushes[SECONDS - 1]) else { unreachable!("the maker pushed it") };
    let mut snapshot = Sealed::split(parcel.bytes).and_then(|sealed| sealed.open()).unwrap();
    snapshot.head.sequence = u64::MAX;
    let forged = encode(&Message::Push(Parcel { bytes: &snapshot.seal(&reader_key), ..parcel }));
    for (what, from, bytes) in [
        ("reject an unsolicited snapshot", NodeId([0; 16]), &forged),
        ("reject a replay", maker_id, &pushes[0]),
        ("reject a forgery, in a flood of them", maker_id, &forged),
    ] {
        time(what, MANY, |_| reader.receive(now, from, bytes).unwrap());
    }
    assert_eq!(reader.counters().accepted, SECONDS as u64);
    println!("a snapshot is {} bytes", parcel.bytes.len());
}
