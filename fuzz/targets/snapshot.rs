//! Any board that a maker may sign, and any damage to its snapshot: opened, then quoted from.
#![no_main]

use libfuzzer_sys::fuzz_target;
use tallow_engine::prices::{Board, Head, Ladder, Price, Sealed, Shape, Sides, Snapshot};
use tallow_fuzz::{Damage, Number, key, method};
use tallow_money::Ppm;
use tallow_wire::WallTime;

fuzz_target!(|input: ([Number; 3], [[Number; 3]; 2], Vec<Damage>, Number)| {
    let ([spread, step, rung], [euro, dollar], damage, amount) = input;
    let ladder = |euros, [mid, bid, ask]: [Number; 3]| Ladder {
        method: method(euros),
        mid: Price::from_steps(mid.amount().0.into()),
        room: Sides { bid: bid.amount(), ask: ask.amount() },
        limited_by: Default::default(),
        leaning: None,
        spreads: Some([bid, ask].map(|it| Ppm(it.small().min(spread.small())))),
    };
    let board = Board {
        unit: method(false).asset(),
        shape: Shape { spread: Ppm(spread.small()), step: Ppm(step.small()), rung: rung.amount() },
        ladders: vec![ladder(true, euro), ladder(false, dollar)],
        others: Vec::new(),
    };
    let at = WallTime(1);
    let head = Head { maker: key(1).public(), sequence: 1, issued: at, read_at: at, expires: at };
    let mut bytes = Snapshot { head, board }.seal(&key(1));
    damage.iter().for_each(|damage| damage.apply(&mut bytes));

    // The signature is not checked: a hostile maker signs what it likes.
    let Some(Snapshot { board, .. }) = Sealed::split(&bytes).and_then(|sealed| sealed.open()) else { return };
    if let Ok(there) = board.quote(method(false), method(true), amount.amount())
        && let Ok(back) = board.quote(method(true), method(false), there)
    {
        assert!(back <= amount.amount(), "a round trip gained money");
    }
});
