//! The operator of every hub, as a client on the simulated network.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tallow_journal::{Io, Service};
use tallow_ledger::{Frame, FromHub, LARGEST_BATCH, Order, Refusal, Reply, Request, ToHub};
use tallow_wire::{Conn, Endpoint, NetEvent, PublicKey, Time};

/// A batch with no answer by then is sent again, which also finds a connection that has died silently.
const PATIENCE: Duration = Duration::from_millis(500);

/// Carries out orders in turn, sending each until the hub has answered it.
#[derive(Default)]
pub struct Operator {
    desks: BTreeMap<PublicKey, Desk>,
    /// An operator's orders are all meant to succeed.
    pub refused: Vec<(Order, Refusal)>,
}

struct Desk {
    hub: Endpoint,
    conn: Option<Conn>,
    orders: VecDeque<Order>,
    /// Orders that have been answered. A batch's id is the number of its first order.
    answered: u64,
    send_at: Time,
}

impl Operator {
    pub fn new(hubs: impl IntoIterator<Item = Endpoint>) -> Self {
        let desk = |hub| Desk { hub, conn: None, orders: VecDeque::new(), answered: 0, send_at: Time(0) };
        Self { desks: hubs.into_iter().map(|hub| (hub.key, desk(hub))).collect(), refused: Vec::new() }
    }

    pub fn order(&mut self, hub: PublicKey, orders: impl IntoIterator<Item = Order>) {
        self.desks.get_mut(&hub).expect("it operates every hub").orders.extend(orders);
    }

    pub fn is_done_at(&self, hub: PublicKey) -> bool {
        self.desks[&hub].orders.is_empty()
    }

    pub fn is_done(&self) -> bool {
        self.desks.values().all(|desk| desk.orders.is_empty())
    }

    fn desk_on(&mut self, conn: Conn) -> Option<&mut Desk> {
        self.desks.values_mut().find(|desk| desk.conn == Some(conn))
    }

    fn on_frame(&mut self, conn: Conn, frame: &[u8]) {
        let Ok(FromHub::Answer { id, reply: Reply::Batch(outcomes) }) = FromHub::from_bytes(frame) else {
            return;
        };
        let Some(desk) = self.desk_on(conn).filter(|desk| desk.answered == id) else { return };
        desk.answered += outcomes.len() as u64;
        desk.send_at = Time(0);
        let answered = desk.orders.drain(..outcomes.len()).zip(outcomes);
        let refused: Vec<_> = answered.filter_map(|(order, outcome)| Some((order, outcome.err()?))).collect();
        self.refused.extend(refused);
    }
}

impl Desk {
    fn deadline(&self) -> Option<Time> {
        (self.conn.is_some() && !self.orders.is_empty()).then_some(self.send_at)
    }
}

impl Service for Operator {
    fn start(&mut self, io: &mut Io<'_>) {
        self.desks.values().for_each(|desk| io.net.keep(&desk.hub));
    }

    fn on_net(&mut self, _: &mut Io<'_>, event: NetEvent<'_>) {
        match event {
            NetEvent::Up(conn, key) => {
                if let Some(desk) = self.desks.get_mut(&key) {
                    (desk.conn, desk.send_at) = (Some(conn), Time(0));
                }
            }
            NetEvent::Frame(conn, frame) => self.on_frame(conn, frame),
            NetEvent::Down(conn) => self.desk_on(conn).into_iter().for_each(|desk| desk.conn = None),
        }
    }

    fn end_round(&mut self, io: &mut Io<'_>) {
        for desk in self.desks.values_mut() {
            let Some(conn) = desk.conn.filter(|_| desk.deadline().is_some_and(|due| due <= io.now.time))
            else {
                continue;
            };
            let orders = desk.orders.iter().take(LARGEST_BATCH).copied().collect();
            let request = Request::Batch { sequence: 0, orders };
            io.net.send(conn, &ToHub { id: desk.answered, request }.to_bytes());
            desk.send_at = io.now.time + PATIENCE;
        }
    }

    fn deadline(&self) -> Option<Time> {
        self.desks.values().filter_map(Desk::deadline).min()
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn halted(&self) -> Option<&str> {
        None
    }
}
