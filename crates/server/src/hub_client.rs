//! A blocking client of a hub, for its operator and for tools.
//!
//! Every request may be repeated, so one whose connection drops is sent again until the time is up.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{io, iter, thread};

use tallow_journal::JournalStatus;
use tallow_ledger::{
    Balance, CustomerDeposit, Fate, Frame, FromHub, Hold, HoldId, LARGEST_BATCH, Line, Movement, MovementKey,
    Order, Outcome, PAGE, Refusal, Reply, Request, Summary, ToHub,
};
use tallow_money::{Name, Total};
use tallow_net::Client;
use tallow_wire::{Endpoint, Malformed, PublicKey, SecretKey};

use crate::config::random_bytes;

const BUSY_PAUSE: Duration = Duration::from_millis(100);

type Balances = Vec<((PublicKey, Name), Balance)>;
type Holds = Vec<(HoldId, Hold)>;

#[derive(Debug, thiserror::Error)]
pub enum HubError {
    /// The request may or may not have taken effect.
    #[error("cannot reach the hub at {0}")]
    Unreachable(#[from] io::Error),
    #[error(transparent)]
    Refused(Refusal),
    #[error(transparent)]
    Declined(tallow_oversight::Refusal),
    #[error("the hub has no such token")]
    UnknownToken,
    #[error("the hub's answer makes no sense: {0}")]
    Malformed(String),
}

impl From<Refusal> for HubError {
    fn from(refusal: Refusal) -> Self {
        refusal.of_oversight().map_or(Self::Refused(refusal), Self::Declined)
    }
}

impl From<Malformed> for HubError {
    fn from(error: Malformed) -> Self {
        Self::Malformed(error.to_string())
    }
}

/// Puts a request to a hub's office, and gives what the named kind of reply holds.
#[macro_export]
macro_rules! office {
    ($hub:expr, $request:expr => $kind:ident) => {
        $hub.request(tallow_ledger::Request::Office($request)).and_then(|reply| match reply {
            tallow_ledger::Reply::Office(tallow_ledger::office::Reply::$kind(value)) => Ok(value),
            _ => Err($crate::HubError::Malformed("it does not fit the request".into())),
        })
    };
}

/// It dials with a key of its own and acts for the account, so it pushes no other connection of the account's off.
pub struct HubClient {
    client: Client,
    /// Goes before every request, since any of them may be the first on a new connection.
    introduction: Vec<u8>,
    timeout: Duration,
    last_id: u64,
}

impl HubClient {
    /// `timeout` is for each request, connecting included.
    pub fn new(key: &SecretKey, hub: Endpoint, timeout: Duration) -> io::Result<Self> {
        let proxy = SecretKey::from_seed(random_bytes());
        let introduction = ToHub { id: 0, request: Request::act_for(key, proxy.public()) }.to_bytes();
        Ok(Self { client: Client::new(&proxy, hub)?.acting_for(key), introduction, timeout, last_id: 0 })
    }

    /// It acts for the operator, within the token's roles.
    pub fn with_token(token: String, hub: Endpoint, timeout: Duration) -> io::Result<Self> {
        let introduction = ToHub { id: 0, request: Request::SignIn { token } }.to_bytes();
        Ok(Self {
            client: Client::new(&SecretKey::from_seed(random_bytes()), hub)?,
            introduction,
            timeout,
            last_id: 0,
        })
    }

    pub fn oversee(
        &mut self,
        request: tallow_oversight::Request,
    ) -> Result<tallow_oversight::Reply, HubError> {
        match self.request(Request::Oversight(request))? {
            Reply::Oversight(reply) => Ok(reply),
            _ => Err(mismatch()),
        }
    }

    pub fn make(&mut self, key: MovementKey, movement: Movement) -> Result<Total, HubError> {
        self.order(Order::Move { key, movement })
    }

    pub fn order(&mut self, order: Order) -> Result<Total, HubError> {
        let deadline = Instant::now() + self.timeout;
        loop {
            match self.orders(&[order])?[0] {
                Err(Refusal::Busy) if has_time(deadline) => thread::sleep(BUSY_PAUSE),
                outcome => return Ok(outcome?),
            }
        }
    }

    pub fn deposit_for(&mut self, deposit: CustomerDeposit) -> Result<Fate, HubError> {
        match self.request(Request::DepositFor(deposit))? {
            Reply::Deposited(fate) => Ok(fate),
            _ => Err(mismatch()),
        }
    }

    /// Takes any number of orders, and gives one outcome for each.
    pub fn orders(&mut self, orders: &[Order]) -> Result<Vec<Outcome>, HubError> {
        let mut outcomes = Vec::new();
        for batch in orders.chunks(LARGEST_BATCH) {
            match self.request(Request::Batch { sequence: 0, orders: batch.to_vec() })? {
                Reply::Batch(more) if more.len() == batch.len() => outcomes.extend(more),
                _ => return Err(mismatch()),
            }
        }
        Ok(outcomes)
    }

    pub fn balances(&mut self, account: Option<PublicKey>) -> Result<Balances, HubError> {
        joined(self.balance_pages(account))
    }

    pub fn holds(&mut self, account: Option<PublicKey>) -> Result<Holds, HubError> {
        joined(self.hold_pages(account))
    }

    pub fn statement(&mut self, account: PublicKey, after: u64) -> Result<Vec<Line>, HubError> {
        joined(self.statement_pages(account, after))
    }

    /// One account's, or everyone's. Pages are read one after another, so the hub may change between them.
    pub fn balance_pages(
        &mut self,
        account: Option<PublicKey>,
    ) -> impl Iterator<Item = Result<Balances, HubError>> {
        pages(move |last| match self.request(Request::Balances { account, after: key_of(last) })? {
            Reply::Balances(page) => Ok(page),
            _ => Err(mismatch()),
        })
    }

    pub fn hold_pages(
        &mut self,
        account: Option<PublicKey>,
    ) -> impl Iterator<Item = Result<Holds, HubError>> {
        pages(move |last| match self.request(Request::Holds { account, after: key_of(last) })? {
            Reply::Holds(page) => Ok(page),
            _ => Err(mismatch()),
        })
    }

    /// The lines that follow line number `after`.
    pub fn statement_pages(
        &mut self,
        account: PublicKey,
        after: u64,
    ) -> impl Iterator<Item = Result<Vec<Line>, HubError>> {
        pages(move |last: Option<Line>| {
            match self
                .request(Request::Statement { account, after: last.map_or(after, |line| line.number) })?
            {
                Reply::Statement(page) => Ok(page),
                _ => Err(mismatch()),
            }
        })
    }

    /// `None` from a hub of the release before, which cannot say.
    pub fn summary(&mut self, account: PublicKey) -> Result<Option<Summary>, HubError> {
        match self.request(Request::Summary { account }) {
            Ok(Reply::Summary(summary)) => Ok(Some(summary)),
            Ok(_) => Err(mismatch()),
            Err(HubError::Refused(Refusal::Unsupported)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Those of one page of a statement, by line. A hub of the release before has none.
    pub fn references(&mut self, account: PublicKey, after: u64) -> Result<BTreeMap<u64, String>, HubError> {
        match office!(self, tallow_ledger::office::Request::References { account, after } => References) {
            Err(HubError::Refused(Refusal::Unsupported)) => Ok(BTreeMap::new()),
            references => references,
        }
    }

    pub fn status(&mut self) -> Result<JournalStatus, HubError> {
        match self.request(Request::Status)? {
            Reply::Status(status) => Ok(status),
            _ => Err(mismatch()),
        }
    }

    pub fn request(&mut self, request: Request) -> Result<Reply, HubError> {
        self.last_id += 1;
        let (frame, deadline) =
            (ToHub { id: self.last_id, request }.to_bytes(), Instant::now() + self.timeout);
        loop {
            self.client.send(&self.introduction, deadline)?;
            self.client.send(&frame, deadline)?;
            match self.answer(deadline)? {
                Some(Reply::Refused(Refusal::Busy)) if has_time(deadline) => thread::sleep(BUSY_PAUSE),
                Some(Reply::Refused(refusal)) => return Err(refusal.into()),
                Some(reply) => return Ok(reply),
                None => {}
            }
        }
    }

    /// The answer to the last request, unless the connection ends first.
    fn answer(&mut self, deadline: Instant) -> Result<Option<Reply>, HubError> {
        while let Some(frame) = self.client.receive(deadline)? {
            match FromHub::from_bytes(&frame)? {
                FromHub::Answer { reply: Reply::UnknownToken, .. } => return Err(HubError::UnknownToken),
                FromHub::Answer { id, reply: Reply::Declined(cause) } if id == self.last_id => {
                    return Err(HubError::Declined(cause));
                }
                FromHub::Answer { id, reply } if id == self.last_id => return Ok(Some(reply)),
                FromHub::Unreadable(cause) => return Err(HubError::Malformed(cause)),
                FromHub::Answer { .. }
                | FromHub::Update(_)
                | FromHub::Mark(..)
                | FromHub::Proven
                | FromHub::Operators(_)
                | FromHub::Unknown => {}
            }
        }
        Ok(None)
    }
}

/// A try that had no time for its answer would make a hub that is busy look unreachable.
fn has_time(deadline: Instant) -> bool {
    Instant::now() + 5 * BUSY_PAUSE < deadline
}

fn mismatch() -> HubError {
    HubError::Malformed("it does not fit the request".into())
}

fn key_of<K, V>(row: Option<(K, V)>) -> Option<K> {
    row.map(|(key, _)| key)
}

/// Ends after a short page or an error.
fn pages<T: Copy>(
    mut page_after: impl FnMut(Option<T>) -> Result<Vec<T>, HubError>,
) -> impl Iterator<Item = Result<Vec<T>, HubError>> {
    let mut next = Some(None);
    iter::from_fn(move || {
        let page = page_after(next.take()?);
        next = page.as_ref().ok().filter(|rows| rows.len() >= PAGE).map(|rows| rows.last().copied());
        Some(page)
    })
}

fn joined<T>(mut pages: impl Iterator<Item = Result<Vec<T>, HubError>>) -> Result<Vec<T>, HubError> {
    pages.try_fold(Vec::new(), |mut rows, page| {
        rows.extend(page?);
        Ok(rows)
    })
}
