//! What has happened, in order, for streams and webhooks.
//!
//! Events that move money are read from the history, so they are durable and need no store of their own. The
//! rest are [`Notices`]. A follower pulls at its own pace and holds one batch, so a slow one holds nothing up,
//! and a node with no follower does no work for either.

mod cursor;
mod notices;
mod veil;
mod webhooks;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use data_encoding::HEXLOWER;
use serde::Serialize;
use tallow_engine::business::{Action, Invoice, InvoiceState, Personal, Review};
use tallow_engine::prices::{Hedge, Trade};
use tallow_engine::{Activity, Credit, HistoryRow, News, Payment, Payout, PayoutState, Receipt};
use tallow_journal::Entry;
use tallow_money::{Name, Total};
use tallow_oversight::{self as oversight, Approval, KeyUse};
use tallow_wire::{SecretKey, WallTime};
use tokio::task::spawn_blocking;
use utoipa::ToSchema;

pub use cursor::Cursor;
pub use notices::{Notice, Notices};
use veil::Shuffle;
pub use veil::Veil;
pub use webhooks::{Hooks, WebhookView, Webhooks};

use crate::fetch::budget::read_apart;
use crate::storage::{HistoryReader, Stretch};

/// A follower that has caught up rests this long, so that a busy node gives it batches and is seldom interrupted.
const GATHER: Duration = Duration::from_millis(50);

#[derive(Debug, Serialize, ToSchema)]
pub struct Event {
    /// The same in every stream and every retry.
    pub id: String,
    /// When the payment began, or the notice was given.
    pub at: WallTime,
    /// The same in all events of one payment or payout.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub subject: Option<String>,
    #[serde(flatten)]
    pub body: Body,
    /// Resumes after this event.
    #[serde(skip)]
    pub cursor: Cursor,
    /// Where it is in the history. A notice is nowhere.
    #[serde(skip)]
    pub row: Option<u64>,
}

#[derive(Debug, Serialize, ToSchema)]
#[schema(as = EventBody)]
#[serde(tag = "type", content = "data", rename_all = "snake_case")]
pub enum Body {
    PaymentFinished(Box<Payment>),
    PaymentReturned(Box<Payment>),
    PaymentStatus(Box<Payment>),
    /// The node in `order.to` has fulfilled both copies of a late piece.
    PaymentTakenTwice(Box<Payment>),
    PaymentReceived(Receipt),
    Credit(Credit),
    CreditReversed(Credit),
    Fee(Credit),
    InvoiceCreated(Box<Invoice>),
    InvoicePartlyPaid(Box<Invoice>),
    InvoicePaid(Box<Invoice>),
    InvoiceClosed(Box<Invoice>),
    InvoiceVoided(Box<Invoice>),
    Review(Box<Review>),
    Remittance(Box<Review>),
    Trade(Trade),
    Hedge(Box<Hedge>),
    Payout(Payout),
    Approval(Box<Approval>),
    SecretKeyUsed(KeyUse),
    #[serde(untagged)]
    Notice(tallow_engine::Event),
}

#[derive(Clone)]
pub struct Events {
    history: HistoryReader,
    shuffle: Shuffle,
    pub notices: Arc<Notices>,
    pub webhooks: Arc<Hooks>,
}

#[derive(Clone)]
pub struct Follower {
    events: Events,
    /// Without one, it gets every account's events and the notices.
    account: Option<Name>,
    /// How far it has read, through everyone's rows. Without one, the first read starts from now.
    position: Option<Cursor>,
    /// The same in the history, once it has read.
    place: u64,
    /// After the last event that it gave. Other accounts' business does not move it.
    cursor: Cursor,
    caught_up: bool,
}

impl Events {
    pub fn new(history: HistoryReader, key: &SecretKey) -> Self {
        Self { history, shuffle: Shuffle::new(key), notices: Arc::default(), webhooks: Arc::default() }
    }

    pub async fn veil(&self) -> io::Result<Veil> {
        let (history, shuffle) = (self.history.clone(), self.shuffle);
        spawn_blocking(move || Veil::of(&history, shuffle)).await?
    }

    /// Starts from now, unless it is given a cursor.
    pub fn follow(&self, account: Option<Name>, after: Option<Cursor>) -> Follower {
        Follower {
            events: self.clone(),
            account,
            position: after,
            place: 0,
            cursor: after.unwrap_or_default(),
            caught_up: false,
        }
    }

    /// The cursor after the latest event that such a follower would have had, and its place. It may read the disk.
    fn latest(&self, account: Option<Name>) -> io::Result<(Cursor, u64)> {
        let (place, notice) = match account {
            Some(account) => (self.history.end_of(account.as_str())?, 0),
            None => (self.history.end()?, self.notices.last()),
        };
        Ok((Cursor { place: Veil::of(&self.history, self.shuffle)?.hide(place), notice }, place))
    }

    /// At most `most` events. It may read the disk.
    fn read(
        &self,
        account: Option<Name>,
        mut cursor: Cursor,
        most: usize,
    ) -> io::Result<(Vec<Event>, Cursor, u64)> {
        let mut events = Vec::new();
        for notice in
            account.map_or_else(|| self.notices.after(cursor.notice), |_| Vec::new()).into_iter().take(most)
        {
            cursor.notice = notice.number;
            events.push(Event::of_notice(notice, cursor));
        }
        let from = Veil::of(&self.history, self.shuffle)?.reveal(cursor.place);
        let Stretch { entries, places, mut next } =
            self.history.after(from, account.as_ref().map(Name::as_str))?;
        // A restore's first rows may have come meanwhile.
        let veil = Veil::of(&self.history, self.shuffle)?;
        for ((entry, end), row) in entries.iter().zip(places) {
            if events.len() == most {
                next = row;
                break;
            }
            if !["", Action::OWNER].contains(&entry.owner.as_str()) {
                events.extend(Event::of_entry(
                    &self.history,
                    (row, entry),
                    Cursor { place: veil.hide(*end), ..cursor },
                )?);
            }
        }
        Ok((events, Cursor { place: veil.hide(next), ..cursor }, next))
    }

    /// One that a follower has been given.
    async fn event_at(&self, row: u64) -> io::Result<Event> {
        let Self { history, shuffle, .. } = self.clone();
        read_apart(move || {
            let (entry, end) = history.entry_at(row)?;
            let cursor = Cursor { place: Veil::of(&history, shuffle)?.hide(end), notice: 0 };
            Event::of_entry(&history, (row, &entry), cursor)?
                .ok_or_else(|| io::Error::other("its row has no event"))
        })
        .await
    }
}

/// The history's end before a read, and that read's events, cursor and place.
type Read = (u64, (Vec<Event>, Cursor, u64));

impl Follower {
    /// Resumes after all that has been read.
    pub fn cursor(&self) -> Cursor {
        if self.account.is_some() { self.cursor } else { self.position() }
    }

    /// Resumes as the cursor does, with less to read. It moves with every account's events, so no customer sees it.
    fn position(&self) -> Cursor {
        self.position.unwrap_or_default()
    }

    /// The next batch, which may be empty. A cursor that the history never gave is
    /// [`io::ErrorKind::InvalidInput`]. Nothing is skipped if the call is dropped or fails.
    pub async fn read(&mut self) -> io::Result<Vec<Event>> {
        let (source, account) = (self.events.clone(), self.account);
        let Some(position) = self.position else {
            (self.cursor, self.place) = spawn_blocking(move || source.latest(account)).await??;
            self.position = Some(self.cursor);
            return Ok(Vec::new());
        };
        let read = spawn_blocking(self.reading(position, usize::MAX)).await??;
        Ok(self.advance(read))
    }

    /// The same for a webhook, which has a cursor, and whose reads count towards the budget for requests.
    async fn read_up_to(&mut self, most: usize) -> io::Result<Vec<Event>> {
        let read = read_apart(self.reading(self.position(), most)).await?;
        Ok(self.advance(read))
    }

    fn reading(&self, from: Cursor, most: usize) -> impl FnOnce() -> io::Result<Read> + use<> {
        let (source, account) = (self.events.clone(), self.account);
        move || Ok((source.history.end()?, source.read(account, from, most)?))
    }

    fn advance(&mut self, (end, (events, position, place)): Read) -> Vec<Event> {
        (self.position, self.place) = (Some(position), place);
        self.cursor = events.last().map_or(self.cursor, |last| last.cursor);
        self.caught_up = self.place >= end;
        events
    }

    /// Returns when there may be more to read.
    pub async fn wait(&self) {
        if self.caught_up {
            tokio::time::sleep(GATHER).await;
        }
        tokio::select! {
            () = self.events.history.grown_past(self.place) => {}
            () = self.events.notices.given_after(self.position().notice), if self.account.is_none() => {}
        }
    }
}

impl Personal for Event {
    fn each_detail(&mut self, visit: &mut impl FnMut(&mut String)) {
        match &mut self.body {
            Body::PaymentFinished(payment)
            | Body::PaymentReturned(payment)
            | Body::PaymentStatus(payment)
            | Body::PaymentTakenTwice(payment) => payment.each_detail(visit),
            Body::PaymentReceived(receipt) => receipt.each_detail(visit),
            Body::Review(review) | Body::Remittance(review) => review.each_detail(visit),
            Body::Credit(_)
            | Body::CreditReversed(_)
            | Body::Fee(_)
            | Body::InvoiceCreated(_)
            | Body::InvoicePartlyPaid(_)
            | Body::InvoicePaid(_)
            | Body::InvoiceClosed(_)
            | Body::InvoiceVoided(_)
            | Body::Trade(_)
            | Body::Hedge(_)
            | Body::Payout(_)
            | Body::Approval(_)
            | Body::SecretKeyUsed(_)
            | Body::Notice(_) => {}
        }
    }
}

impl Event {
    pub fn of_notice(Notice { number, at, event }: Notice, cursor: Cursor) -> Self {
        Self { id: format!("n{number}"), at, subject: None, body: Body::Notice(event), cursor, row: None }
    }

    fn of_entry(
        history: &HistoryReader,
        (row, entry): (u64, &Entry),
        cursor: Cursor,
    ) -> io::Result<Option<Self>> {
        let HistoryRow { activity, booking, .. } =
            HistoryRow::open(&entry.value, &history.day_keys()).map_err(io::Error::other)?;
        let at = activity.at().unwrap_or(entry.at);
        let body = match activity.into_owned() {
            Activity::Sent(payment) => match payment.news {
                News::Ended => Body::PaymentFinished(payment),
                News::Returned => Body::PaymentReturned(payment),
                News::Status => Body::PaymentStatus(payment),
                News::TakenTwice => Body::PaymentTakenTwice(payment),
                News::Cancelled => return Ok(None),
            },
            // It added only to what screening holds, and the review has an event of its own.
            Activity::Received(receipt) if receipt.withheld > Total::ZERO && !receipt.closed => {
                return Ok(None);
            }
            Activity::Received(receipt) => Body::PaymentReceived(receipt.credited()),
            Activity::Credit(credit) => Body::Credit(credit),
            Activity::Reversal(credit) => Body::CreditReversed(credit),
            Activity::Fee(credit) => Body::Fee(credit),
            Activity::Trade(trade) => Body::Trade(trade),
            Activity::Hedge(hedge) => Body::Hedge(hedge),
            // Its payment or its review has the event.
            Activity::Return(_) => return Ok(None),
            Activity::Oversight(notice) => match *notice {
                oversight::Notice::Approval(approval) => Body::Approval(approval.into()),
                oversight::Notice::KeyUse(order) => Body::SecretKeyUsed(order),
            },
            Activity::Action(_) | Activity::Packets(..) => return Ok(None),
            Activity::Invoice(invoice) if invoice.state == InvoiceState::Paid => Body::InvoicePaid(invoice),
            Activity::Invoice(invoice) if invoice.state == InvoiceState::Void => Body::InvoiceVoided(invoice),
            // The review has an event of its own, and its decision says what a closed invoice keeps.
            Activity::Invoice(invoice) if invoice.withheld > Total::ZERO => return Ok(None),
            Activity::Invoice(invoice) if invoice.state == InvoiceState::Closed => {
                Body::InvoiceClosed(invoice)
            }
            Activity::Invoice(invoice) if invoice.received > Total::ZERO => Body::InvoicePartlyPaid(invoice),
            Activity::Invoice(invoice) if invoice.at == entry.at => Body::InvoiceCreated(invoice),
            // All that it had received has been returned.
            Activity::Invoice(_) => return Ok(None),
            Activity::Review(review) if review.payout.as_ref().is_some_and(|it| !it.screened) => {
                Body::Remittance(review)
            }
            Activity::Review(review) => Body::Review(review),
            // It came back to a closed or full account, and was told then. This row only books its release.
            Activity::Payout(Payout { account, state: PayoutState::Returned(_), .. })
                if booking.is_some() && history.find(&Review::entry_key(account, entry.key))?.is_some() =>
            {
                return Ok(None);
            }
            Activity::Payout(payout) => Body::Payout(payout),
        };
        let subject = Some(HEXLOWER.encode(&entry.key));
        Ok(Some(Self { id: format!("h{}", cursor.place), at, subject, body, cursor, row: Some(row) }))
    }
}
