//! The operator of every hub, as a client on the simulated network.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures_channel::oneshot;
use tallow_journal::{Io, Service};
use tallow_ledger::{
    Frame, FromHub, LARGEST_BATCH, Line, Movement, Order, PAGE, Refusal, Reply, Request, ToHub, office,
};
use tallow_money::{Name, Total};
use tallow_wire::{Conn, Endpoint, NetEvent, PublicKey, Time};

use crate::audit::CashBook;

/// A batch with no answer by then is sent again, which also finds a connection that has died silently.
const PATIENCE: Duration = Duration::from_millis(500);

type OfficeAnswer = oneshot::Sender<Result<office::Reply, tallow_oversight::Refusal>>;

/// Carries out orders in turn, sending each until the hub has answered it.
#[derive(Default)]
pub struct Operator {
    links: BTreeMap<PublicKey, HubLink>,
    /// An operator's orders are all meant to succeed.
    pub refused: Vec<(Order, Refusal)>,
    /// By account.
    pub statements: BTreeMap<PublicKey, Vec<Line>>,
}

struct HubLink {
    hub: Endpoint,
    conn: Option<Conn>,
    orders: VecDeque<Order>,
    cash: CashBook,
    /// The accounts whose statements are to be read, once the orders are done.
    unread: VecDeque<PublicKey>,
    /// They come last.
    questions: VecDeque<(office::Request, OfficeAnswer)>,
    /// Orders and pages that have been answered. It is the id of the next request.
    answered: u64,
    send_at: Time,
}

impl Operator {
    pub fn new(hubs: impl IntoIterator<Item = Endpoint>) -> Self {
        let link = |hub| HubLink {
            hub,
            conn: None,
            orders: VecDeque::new(),
            cash: CashBook::default(),
            unread: VecDeque::new(),
            questions: VecDeque::new(),
            answered: 0,
            send_at: Time(0),
        };
        Self { links: hubs.into_iter().map(|hub| (hub.key, link(hub))).collect(), ..Self::default() }
    }

    pub fn order(&mut self, hub: PublicKey, orders: impl IntoIterator<Item = Order>) {
        self.links.get_mut(&hub).expect("it operates every hub").orders.extend(orders);
    }

    /// A node has withdrawn this for a customer, who is given it in cash.
    pub fn hand_out(&mut self, hub: PublicKey, account: PublicKey, asset: Name, amount: Total) {
        let order =
            Order::Move { key: Default::default(), movement: Movement::Withdraw { account, asset, amount } };
        self.links.get_mut(&hub).expect("it operates every hub").cash.enter(&order, amount);
    }

    /// The operator has failed such a withdrawal.
    pub fn take_back(&mut self, hub: PublicKey, account: PublicKey, asset: Name, amount: Total) {
        let order =
            Order::Move { key: Default::default(), movement: Movement::Deposit { account, asset, amount } };
        self.links.get_mut(&hub).expect("it operates every hub").cash.enter(&order, amount);
    }

    pub fn ask(&mut self, hub: PublicKey, request: office::Request, answer: OfficeAnswer) {
        self.links.get_mut(&hub).expect("it operates every hub").questions.push_back((request, answer));
    }

    pub fn read_statement(&mut self, hub: PublicKey, account: PublicKey) {
        self.links.get_mut(&hub).expect("it operates every hub").unread.push_back(account);
    }

    /// `None` while the hub may have done more than the operator knows.
    pub fn cash_book(&self, hub: PublicKey) -> Option<&CashBook> {
        Some(&self.links[&hub]).filter(|link| link.orders.is_empty()).map(|link| &link.cash)
    }

    pub fn is_done_at(&self, hub: PublicKey) -> bool {
        self.links[&hub].is_done()
    }

    pub fn is_done(&self) -> bool {
        self.links.values().all(HubLink::is_done)
    }

    fn link_on(&mut self, conn: Conn) -> Option<&mut HubLink> {
        self.links.values_mut().find(|link| link.conn == Some(conn))
    }

    fn on_frame(&mut self, conn: Conn, frame: &[u8]) {
        let Ok(FromHub::Answer { id, reply }) = FromHub::from_bytes(frame) else { return };
        let mut links = self.links.values_mut();
        let Some(link) = links.find(|link| link.conn == Some(conn) && link.answered == id) else { return };
        match reply {
            Reply::Batch(outcomes) => {
                for (order, outcome) in link.orders.drain(..outcomes.len()).zip(outcomes) {
                    match outcome {
                        Ok(moved) => link.cash.enter(&order, moved),
                        Err(refusal) => self.refused.push((order, refusal)),
                    }
                }
            }
            Reply::Statement(lines) => {
                self.statements.entry(link.unread[0]).or_default().extend(&lines);
                link.unread.pop_front_if(|_| lines.len() < PAGE);
            }
            Reply::Office(reply) => link.answer(Ok(reply)),
            Reply::Declined(refusal) => link.answer(Err(refusal)),
            _ => return,
        }
        link.answered += 1;
        link.send_at = Time(0);
    }
}

impl HubLink {
    fn is_done(&self) -> bool {
        self.orders.is_empty() && self.unread.is_empty() && self.questions.is_empty()
    }

    fn answer(&mut self, answer: Result<office::Reply, tallow_oversight::Refusal>) {
        _ = self.questions.pop_front().expect("it was asked").1.send(answer);
    }

    fn deadline(&self) -> Option<Time> {
        (self.conn.is_some() && !self.is_done()).then_some(self.send_at)
    }
}

impl Service for Operator {
    fn start(&mut self, io: &mut Io<'_>) {
        self.links.values().for_each(|link| io.net.keep(&link.hub));
    }

    fn on_net(&mut self, _: &mut Io<'_>, event: NetEvent<'_>) {
        match event {
            NetEvent::Up(conn, key) => {
                if let Some(link) = self.links.get_mut(&key) {
                    (link.conn, link.send_at) = (Some(conn), Time(0));
                }
            }
            NetEvent::Frame(conn, frame) => self.on_frame(conn, frame),
            NetEvent::Down(conn) => self.link_on(conn).into_iter().for_each(|link| link.conn = None),
        }
    }

    fn end_round(&mut self, io: &mut Io<'_>) {
        for link in self.links.values_mut() {
            let Some(conn) = link.conn.filter(|_| link.deadline().is_some_and(|due| due <= io.now.time))
            else {
                continue;
            };
            let request = match link.unread.front() {
                Some(&account) if link.orders.is_empty() => Request::Statement {
                    account,
                    after: self.statements.get(&account).map_or(0, Vec::len) as u64,
                },
                None if let Some((question, _)) =
                    link.questions.front().filter(|_| link.orders.is_empty()) =>
                {
                    Request::Office(question.clone())
                }
                _ => Request::Batch {
                    sequence: 0,
                    orders: link.orders.iter().take(LARGEST_BATCH).copied().collect(),
                },
            };
            io.net.send(conn, &ToHub { id: link.answered, request }.to_bytes());
            link.send_at = io.now.time + PATIENCE;
        }
    }

    fn deadline(&self) -> Option<Time> {
        self.links.values().filter_map(HubLink::deadline).min()
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn halted(&self) -> Option<&str> {
        None
    }
}
