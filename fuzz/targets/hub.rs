//! Any orders from an operator and three others: money is conserved, and a restart gives the same ledger.
#![no_main]

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use tallow_fuzz::{Damage, Number, hub, key, method};
use tallow_journal::memory::Bench;
use tallow_ledger::{Frame, Movement, Order, Request, ToHub};
use tallow_money::{Round, Total};
use tallow_wire::{Conn, NetEvent};

#[derive(Arbitrary, Debug)]
enum Step {
    Order { by: u8, kind: u8, other: u8, euros: bool, amount: Number, key: u8 },
    Read { by: u8, kind: u8, other: u8, after: Number },
    Damaged { by: u8, damage: Damage },
    Checkpoint,
}

fn order(kind: u8, other: u8, euros: bool, total: Total, name: u8) -> Order {
    let (other, asset, amount) = (key(other.into()).public(), method(euros).asset(), total);
    let movement = match kind % 9 {
        0 => return Order::Fund { payee: other, asset, total },
        1 => return Order::Capture { payer: other, asset, total },
        2 => return Order::Release { payer: other, asset, total },
        3 => Movement::Deposit { account: other, asset, amount },
        4 => Movement::Withdraw { account: other, asset, amount },
        5 => Movement::Sweep { account: other, asset, most: amount, leave: Total(name.into()) },
        6 => Movement::TracedTransfer { to: other, asset, amount, memo: asset },
        7 => Movement::Refund { to: other, asset, amount, line: (name % 8).into() },
        _ => Movement::Transfer { to: other, asset, amount, memo: None },
    };
    match kind / 128 {
        0 => Order::Move { key: [name; 16], movement },
        _ => Order::MoveAfter { earlier: [name / 2; 16], key: [name; 16], movement },
    }
}

fn read(kind: u8, other: u8, after: Number) -> Request {
    let account = key(other.into()).public();
    match kind % 4 {
        0 => Request::Subscribe { peers: None, line: after.amount().0 },
        1 => Request::Balances { account: Some(account), after: None },
        2 => Request::Holds { account: Some(account), after: None },
        _ => Request::Statement { account, after: after.amount().0 },
    }
}

fuzz_target!(|steps: Vec<Step>| {
    let mut bench = Bench::new(hub());
    (0..4).for_each(|caller| bench.on_net(NetEvent::Up(Conn(caller as u64), key(caller).public())));
    let (frame, mut last) = (|request| ToHub { id: 0, request }.to_bytes(), Vec::new());
    for step in steps {
        let by = match step {
            Step::Order { by, kind, other, euros, amount, key } => {
                let order = order(kind, other, euros, amount.total().round_to(2, Round::Down), key);
                last = frame(Request::Batch { sequence: key.into(), orders: vec![order] });
                by
            }
            Step::Read { by, kind, other, after } => {
                last = frame(read(kind, other, after));
                by
            }
            Step::Damaged { by, damage } => {
                damage.apply(&mut last);
                by
            }
            Step::Checkpoint => {
                bench.checkpoint();
                continue;
            }
        };
        bench.on_net(NetEvent::Frame(Conn(u64::from(by % 4)), &last));
        bench.settle();
    }
    let live = std::mem::replace(&mut bench.machine, hub());
    bench.restart(hub());
    assert!(live.ledger().balances().eq(bench.machine.ledger().balances()));
    assert!(live.ledger().holds().eq(bench.machine.ledger().holds()));
});
