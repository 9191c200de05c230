mod connections;
mod deposits;
mod formats;
mod limits;
mod office;
mod operators;
mod restores;
mod staff;

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_journal::memory::Bench;
use tallow_journal::{Journal, Machine};
use tallow_money::{Name, Total};
use tallow_wire::{Conn, NetEvent, PublicKey};

use crate::*;

const OPERATOR: u8 = 0;
const ALICE: u8 = 1;
const BOB: u8 = 2;
const CAROL: u8 = 3;
const STRANGER: u8 = 4;
const SUBSCRIBE: Request = Request::Subscribe { peers: None, line: 0 };

fn key(who: u8) -> PublicKey {
    PublicKey([who; 32])
}

fn usd() -> Name {
    "USD".parse().unwrap()
}

fn whole(units: u64) -> Total {
    Total::whole(units)
}

fn fund(payee: u8, total: u64) -> Order {
    Order::Fund { payee: key(payee), asset: usd(), total: whole(total) }
}

fn capture(payer: u8, total: u64) -> Order {
    Order::Capture { payer: key(payer), asset: usd(), total: whole(total) }
}

fn release(payer: u8, total: u64) -> Order {
    Order::Release { payer: key(payer), asset: usd(), total: whole(total) }
}

fn once(id: u128, movement: Movement) -> Order {
    Order::Move { key: id.to_le_bytes(), movement }
}

fn deposit(to: u8, amount: Total) -> Movement {
    Movement::Deposit { account: key(to), asset: usd(), amount }
}

fn transfer(to: u8, amount: u64) -> Movement {
    Movement::Transfer { to: key(to), asset: usd(), amount: whole(amount), memo: None }
}

fn withdraw(from: u8, amount: u64) -> Movement {
    Movement::Withdraw { account: key(from), asset: usd(), amount: whole(amount) }
}

fn new_hub() -> Hub {
    Hub::new(Settings { operator: key(OPERATOR), assets: [(usd(), 2)].into() }).unwrap()
}

struct Rig(Bench<Hub>);

impl Rig {
    fn connect(&mut self) {
        (OPERATOR..=STRANGER).for_each(|who| self.deliver(NetEvent::Up(Conn(who.into()), key(who))));
    }

    /// A second hub, started on what this one has committed.
    fn recovered(&self) -> Self {
        let mut hub = Self(Bench { journal: self.0.journal.clone(), ..Bench::new(new_hub()) });
        hub.0.restart(new_hub());
        hub.connect();
        hub
    }

    /// From what is committed, and before the start that adds a run.
    fn replayed(&self) -> Hub {
        let (mut hub, mut journal) = (new_hub(), self.0.journal.clone());
        journal.crash();
        journal.records.iter().for_each(|(_, record)| hub.replay(record).unwrap());
        hub
    }

    fn appoint(&mut self, who: u8, is_reinstated: bool) -> Result<(), &'static str> {
        self.0.call(|hub, cx| hub.set_operator(cx, key(who), is_reinstated))
    }

    /// Starts the hub again, as one of several instances whose config names this operator.
    fn start_naming(&mut self, who: u8) {
        self.0.settle();
        self.0.restart(
            Hub::new(Settings { operator: key(who), assets: [(usd(), 2)].into() })
                .unwrap()
                .with_standbys(true),
        );
        self.connect();
    }

    /// Opens accounts for this many more keys.
    fn open_many(&mut self, count: u16) -> Vec<PublicKey> {
        let keys: Vec<_> = (0..count)
            .map(|n| PublicKey([n.to_be_bytes(), [9; 2]].concat().repeat(8).try_into().unwrap()))
            .collect();
        let orders: Vec<_> = (keys.iter().zip(2000..))
            .map(|(&account, id)| once(id, Movement::Deposit { account, asset: usd(), amount: whole(1) }))
            .collect();
        for orders in orders.chunks(LARGEST_BATCH) {
            self.ask(OPERATOR, Request::Batch { sequence: 0, orders: orders.into() });
        }
        keys
    }

    /// One order from a key that has no connection of its own.
    fn order_by(&mut self, key: PublicKey, order: Order) {
        self.deliver(NetEvent::Up(Conn(99), key));
        self.order(99, order).unwrap();
        self.deliver(NetEvent::Down(Conn(99)));
    }

    fn deliver(&mut self, event: NetEvent<'_>) {
        self.0.on_net(event);
        self.0.end_round();
    }

    fn wait(&mut self, span: Duration) {
        self.0.advance(span);
        self.0.end_round();
    }

    fn ledger(&self) -> &Ledger {
        self.0.machine.ledger()
    }

    /// Alice, Bob and Carol have 1,000 each.
    fn opened() -> Self {
        let mut hub = Self(Bench::new(new_hub()));
        hub.connect();
        for who in [ALICE, BOB, CAROL] {
            hub.order(OPERATOR, once(1000 + u128::from(who), deposit(who, whole(1000)))).unwrap();
        }
        hub
    }

    fn send(&mut self, who: u8, request: Request) {
        self.deliver(NetEvent::Frame(Conn(who.into()), &ToHub { id: 7, request }.to_bytes()));
    }

    fn heard(&mut self, who: u8) -> Vec<FromHub> {
        let frames = self.0.net.sent.extract_if(.., |(conn, _)| conn.0 == u64::from(who));
        frames.map(|(_, bytes)| FromHub::from_bytes(&bytes).unwrap()).collect()
    }

    fn ask(&mut self, who: u8, request: Request) -> Reply {
        self.send(who, request);
        self.0.settle();
        match self.heard(who).pop() {
            Some(FromHub::Answer { id: 7, reply }) => reply,
            other => panic!("expected an answer, got {other:?}"),
        }
    }

    fn order(&mut self, who: u8, order: Order) -> Outcome {
        match self.ask(who, Request::Batch { sequence: 0, orders: vec![order] }) {
            Reply::Batch(outcomes) => outcomes[0],
            Reply::Refused(refusal) => Err(refusal),
            other => panic!("expected outcomes, got {other:?}"),
        }
    }

    fn available(&self, who: u8) -> Total {
        self.ledger().balance(key(who), usd()).available
    }
}

#[test]
fn a_repeated_or_late_order_on_a_hold_changes_nothing() {
    let mut hub = Rig::opened();
    assert_eq!(hub.order(ALICE, fund(BOB, 100)), Ok(whole(100)));
    assert_eq!(hub.order(BOB, capture(ALICE, 60)), Ok(whole(60)));
    assert_eq!(hub.order(BOB, release(ALICE, 30)), Ok(whole(30)));
    for (who, order) in [(ALICE, fund(BOB, 100)), (ALICE, fund(BOB, 1)), (BOB, capture(ALICE, 60))] {
        assert_eq!(hub.order(who, order), Ok(Total::ZERO));
    }
    assert_eq!(hub.order(BOB, capture(ALICE, 71)), Err(Refusal::OverHold { locked: whole(10) }));
    assert_eq!((hub.available(ALICE), hub.available(BOB)), (whole(930), whole(1060)));
}

#[test]
fn only_an_owner_moves_its_money_and_only_a_payee_captures_or_releases() {
    let mut hub = Rig::opened();
    hub.order(ALICE, fund(BOB, 100)).unwrap();
    for who in [ALICE, CAROL, OPERATOR] {
        for order in [capture(ALICE, 1), release(ALICE, 1), capture(BOB, 1), release(BOB, 1)] {
            assert!(hub.order(who, order).is_err(), "{who}: {order:?}");
        }
    }
    assert_eq!(hub.order(BOB, once(1, withdraw(ALICE, 1))), Err(Refusal::NotAllowed));
    assert_eq!(hub.order(BOB, once(1, deposit(BOB, whole(1)))), Err(Refusal::NotAllowed));
    assert_eq!(
        hub.order(ALICE, once(1, withdraw(ALICE, 901))),
        Err(Refusal::Short { available: whole(900) })
    );
    for request in [
        Request::Balances { account: None, after: None },
        Request::Holds { account: Some(key(ALICE)), after: None },
        Request::Statement { account: key(ALICE), after: 0 },
    ] {
        assert_eq!(hub.ask(CAROL, request), Reply::Refused(Refusal::NotAllowed));
    }
    assert_eq!([ALICE, BOB, CAROL].map(|who| hub.available(who)), [900, 1000, 1000].map(whole));
}

#[test]
fn amounts_that_the_hub_cannot_keep_exactly_are_refused() {
    let mut hub = Rig::opened();
    assert_eq!(hub.order(OPERATOR, once(1, deposit(BOB, Total(1)))), Err(Refusal::TooFine { decimals: 2 }));
    let most = Total::MAX.round_to(2, tallow_money::Round::Down);
    assert_eq!(hub.order(OPERATOR, once(1, deposit(BOB, most))), Err(Refusal::TooLarge));
    assert_eq!(hub.order(ALICE, once(1, transfer(BOB, 0))), Err(Refusal::Zero));
    assert_eq!(hub.order(ALICE, once(1, transfer(ALICE, 1))), Err(Refusal::SameAccount));
    let euros = Order::Fund { payee: key(BOB), asset: "EUR".parse().unwrap(), total: whole(1) };
    assert_eq!(hub.order(ALICE, euros), Err(Refusal::UnknownAsset));
}

#[test]
fn p6_a_movement_happens_once_across_checkpoints_and_restarts() {
    let mut hub = Rig::opened();
    assert_eq!(hub.order(ALICE, once(1, transfer(BOB, 100))), Ok(whole(100)));
    hub.0.checkpoint();
    let mut hub = hub.recovered();
    assert_eq!(hub.order(ALICE, once(1, transfer(BOB, 100))), Ok(whole(100)));
    assert_eq!(hub.order(ALICE, once(1, transfer(BOB, 101))), Err(Refusal::KeyReused));
    assert_eq!(hub.order(CAROL, once(1, transfer(BOB, 5))), Ok(whole(5)), "each caller has its own keys");
    assert_eq!((hub.available(ALICE), hub.available(BOB)), (whole(900), whole(1105)));
}

#[test]
fn a_sweep_takes_what_is_spare_and_its_repeat_takes_no_more() {
    let mut hub = Rig::opened();
    let sweep = Movement::Sweep { account: key(ALICE), asset: usd(), most: Total::MAX, leave: whole(40) };
    assert_eq!(hub.order(OPERATOR, once(1, sweep)), Ok(whole(960)));
    assert_eq!(hub.order(OPERATOR, once(2, sweep)), Ok(Total::ZERO));
    hub.order(BOB, once(1, transfer(ALICE, 10))).unwrap();
    assert_eq!(hub.order(OPERATOR, once(2, sweep)), Ok(Total::ZERO));
    let balance = Balance { available: whole(50), deposited: whole(1000), withdrawn: whole(960) };
    assert_eq!(hub.ledger().balance(key(ALICE), usd()), balance);
}

#[test]
fn p7_nothing_is_answered_pushed_or_shown_before_it_is_durable() {
    let mut hub = Rig::opened();
    hub.ask(BOB, SUBSCRIBE);
    hub.send(ALICE, Request::Batch { sequence: 0, orders: vec![fund(BOB, 100), once(1, transfer(BOB, 1))] });
    hub.send(ALICE, Request::Batch { sequence: 0, orders: vec![once(1, transfer(BOB, 1))] });
    hub.send(OPERATOR, Request::Holds { account: None, after: None });
    hub.wait(LAZY_PUSH);
    assert!(hub.0.net.sent.is_empty());
    assert_eq!(hub.recovered().available(ALICE), whole(1000));
    hub.0.settle();
    assert_eq!([ALICE, BOB, OPERATOR].map(|who| hub.heard(who).len()), [2, 1, 1]);
}

#[test]
fn funding_is_pushed_at_once_and_captures_lazily_together() {
    let mut hub = Rig::opened();
    hub.ask(ALICE, SUBSCRIBE);
    hub.ask(BOB, SUBSCRIBE);
    let holds = |frames: Vec<FromHub>| match &frames[..] {
        [FromHub::Update(update)] => update.holds.iter().map(|(_, hold)| *hold).collect::<Vec<_>>(),
        other => panic!("expected one update, got {other:?}"),
    };
    hub.order(ALICE, fund(BOB, 100)).unwrap();
    let funded = Hold { funded: whole(100), ..Hold::default() };
    assert_eq!(holds(hub.heard(BOB)), [funded]);

    (1..=3).for_each(|total| assert!(hub.order(BOB, capture(ALICE, total)).is_ok()));
    assert!(hub.heard(ALICE).is_empty());
    hub.wait(LAZY_PUSH);
    assert_eq!(holds(hub.heard(ALICE)), [Hold { captured: whole(3), ..funded }]);
    assert_eq!(hub.0.machine.deadline(), None, "an idle hub sleeps");
}

#[test]
fn strangers_grow_neither_memory_nor_disk() {
    let mut hub = Rig::opened();
    let written = hub.0.journal.flush();
    let batch = Request::Batch { sequence: 9, orders: vec![fund(BOB, 1)] };
    assert_eq!(hub.ask(STRANGER, batch), Reply::Refused(Refusal::NoAccount));
    assert_eq!(hub.order(ALICE, fund(STRANGER, 1)), Err(Refusal::NoCounterparty));
    assert_eq!(hub.order(ALICE, once(1, transfer(STRANGER, 1))), Err(Refusal::NoCounterparty));
    assert_eq!(hub.order(ALICE, fund(BOB, 0)), Ok(Total::ZERO));
    assert_eq!(hub.0.journal.flush(), written);
    assert_eq!((hub.ledger().balances().count(), hub.ledger().holds().count()), (3, 0));
}

#[test]
fn p5_a_caller_over_its_budget_is_refused_at_once_and_alone() {
    let mut hub = Rig::opened();
    let batch = |size| Request::Batch { sequence: 0, orders: vec![fund(BOB, 1); size] };
    assert_eq!(hub.ask(ALICE, batch(LARGEST_BATCH + 1)), Reply::Refused(Refusal::BatchTooLarge));
    let busy = Reply::Refused(Refusal::Busy);
    assert!((0..100).any(|_| hub.ask(ALICE, batch(LARGEST_BATCH)) == busy));
    hub.deliver(NetEvent::Down(Conn(ALICE.into())));
    hub.deliver(NetEvent::Up(Conn(ALICE.into()), key(ALICE)));
    assert_eq!(hub.ask(ALICE, batch(LARGEST_BATCH)), busy, "dialling again earns nothing");
    assert_ne!(hub.ask(CAROL, batch(LARGEST_BATCH)), busy);
    hub.wait(Duration::from_secs(1));
    assert_ne!(hub.ask(ALICE, batch(LARGEST_BATCH)), busy);
}

#[test]
fn a_malformed_frame_is_named_and_closes_the_connection() {
    let mut hub = Rig::opened();
    for bytes in [&[][..], &[9, 0, 2], &[1, 0, 2], &[2, 200]] {
        hub.connect();
        hub.deliver(NetEvent::Frame(Conn(ALICE.into()), bytes));
        assert!(matches!(hub.heard(ALICE)[..], [FromHub::Unreadable(_)]), "{bytes:?}");
        assert_eq!(hub.0.net.closed.pop(), Some(Conn(ALICE.into())));
    }
}

#[test]
fn pages_list_every_row_once() {
    let mut hub = Rig::opened();
    hub.open_many(PAGE as u16);
    let mut rows = Vec::new();
    for length in [PAGE, 3] {
        let after = rows.last().map(|(id, _)| *id);
        let Reply::Balances(page) = hub.ask(OPERATOR, Request::Balances { account: None, after }) else {
            panic!()
        };
        assert_eq!(page.len(), length);
        rows.extend(page);
    }
    assert_eq!(rows, hub.ledger().balances().collect::<Vec<_>>());

    (0..PAGE as u128)
        .for_each(|id| assert!(hub.order(OPERATOR, once(5000 + id, deposit(BOB, whole(1)))).is_ok()));
    let mut numbers = |after| match hub.ask(BOB, Request::Statement { account: key(BOB), after }) {
        Reply::Statement(lines) => lines.iter().map(|line| line.number).collect::<Vec<_>>(),
        other => panic!("{other:?}"),
    };
    assert_eq!(numbers(0), (1..=1024).collect::<Vec<_>>());
    assert_eq!(numbers(1024), [1025]);
    assert!(numbers(u64::MAX).is_empty());
}

#[test]
fn money_is_conserved_and_the_log_and_a_checkpoint_rebuild_the_same_ledger() {
    for seed in 0..20 {
        let (mut hub, mut random, mut moved) = (Rig::opened(), ChaCha8Rng::seed_from_u64(seed), 0);
        for step in 0..300 {
            let [who, other] = [(); 2].map(|()| random.random_range(OPERATOR..=STRANGER));
            let (total, id) = (random.random_range(0..=step * 3), random.random_range(0..200));
            let order = match random.random_range(0..6) {
                0 => fund(other, total),
                1 => capture(other, total / 2),
                2 => release(other, total / 4),
                3 => once(id, transfer(other, total)),
                4 => once(id, withdraw(other, total / 8)),
                _ => once(id, deposit(other, whole(total))),
            };
            moved += usize::from(hub.order(who, order).is_ok_and(|moved| moved > Total::ZERO));
            assert_eq!(hub.ledger().unbalanced_asset(), None, "seed {seed}");
        }
        assert!(moved > 30, "seed {seed}: only {moved} orders moved money");
        assert_eq!(hub.replayed().ledger(), hub.ledger(), "seed {seed}");
        hub.0.checkpoint();
        assert_eq!(hub.replayed().ledger(), hub.ledger(), "seed {seed}");
    }
}

#[test]
fn a_checkpoint_that_does_not_add_up_stops_the_hub() {
    let mut hub = Rig::opened();
    hub.order(ALICE, fund(BOB, 100)).unwrap();
    let mut records = Vec::new();
    hub.0.machine.checkpoint(&mut |record| records.push(record.to_vec()));
    records.remove(records.len() - 2); // The hold.
    let mut restarted = new_hub();
    let error = records.iter().try_for_each(|record| restarted.replay(record)).unwrap_err();
    assert!(error.0.contains("USD does not add up"), "{error}");
}

#[test]
fn settings_that_would_strand_money_stop_the_hub() {
    let mut hub = Rig::opened();
    hub.order(ALICE, Order::Fund { payee: key(BOB), asset: usd(), total: "0.25".parse().unwrap() }).unwrap();
    for (asset, decimals, stops) in [("USD", 1, true), ("EUR", 2, true), ("USD", 6, false)] {
        let assets = [(asset.parse().unwrap(), decimals)].into();
        hub.0.restart(Hub::new(Settings { operator: key(OPERATOR), assets }).unwrap());
        assert_eq!(hub.0.machine.halted().is_some(), stops, "{asset} to {decimals} decimals");
    }
}
