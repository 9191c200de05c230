//! How other threads put requests to the thread that runs the logic.

mod queue;

use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use tokio::sync::{Notify, oneshot};
use tokio::task::coop::unconstrained;

use self::queue::FairQueue;
pub(crate) use self::queue::{FromParty, Party};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    #[error("too many of your requests are waiting: try again shortly")]
    Busy,
    #[error("the node is still starting: try again shortly")]
    Starting,
    /// The request may or may not have taken effect.
    #[error("the node is stopping: ask again, with the same idempotency key, once it is back")]
    Stopping,
}

/// A request, and where its reply goes if anyone waits for one.
pub(crate) type Letter<Q, R> = (Q, Option<oneshot::Sender<R>>);

struct Queue<Q, R> {
    letters: FairQueue<Letter<Q, R>>,
    closed: Option<Unavailable>,
}

impl<Q, R> Queue<Q, R> {
    fn closed(why: Unavailable) -> Self {
        Self { letters: FairQueue::new(), closed: Some(why) }
    }
}

struct Shared<Q, R> {
    queue: Mutex<Queue<Q, R>>,
    waker: Waker,
    opened: Notify,
    /// Each copy stands for a reply that has yet to be passed on.
    lingering: Arc<()>,
}

impl<Q, R> Shared<Q, R> {
    fn queue(&self) -> MutexGuard<'_, Queue<Q, R>> {
        self.queue.lock().expect("nothing panics while it holds the queue")
    }
}

/// Cheap to clone. Each party's requests reach the logic in the order that they were sent.
pub struct Handle<Q, R>(Arc<Shared<Q, R>>);

impl<Q, R> Clone for Handle<Q, R> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// A reply on its way.
pub struct Pending<R>(oneshot::Receiver<R>);

impl<R> Future for Pending<R> {
    type Output = Result<R, Unavailable>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(cx).map_err(|_| Unavailable::Stopping)
    }
}

/// A reply on its way, with its caller's name for it.
pub struct Labelled<L, R>(L, Pending<R>);

impl<R> Pending<R> {
    pub fn labelled<L>(self, label: L) -> Labelled<L, R> {
        Labelled(label, self)
    }
}

impl<L: Copy, R> Labelled<L, R> {
    pub fn label(&self) -> L {
        self.0
    }
}

impl<L: Copy + Unpin, R> Future for Labelled<L, R> {
    type Output = (L, Result<R, Unavailable>);

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        // Thousands of these share one task. Once its budget for a turn was spent, every ready one would be polled
        // in vain and woken again, on every turn.
        pin!(unconstrained(&mut self.1)).poll(cx).map(|reply| (self.0, reply))
    }
}

impl<Q: FromParty, R> Handle<Q, R> {
    pub async fn ask(&self, request: Q) -> Result<R, Unavailable> {
        self.ask_for(request.party(), request).await
    }

    /// For a request that does not say whose it is.
    pub async fn ask_for(&self, party: Party, request: Q) -> Result<R, Unavailable> {
        let (sender, receiver) = oneshot::channel();
        self.post(|queue| queue.push(Instant::now(), party, [(request, Some(sender))].into_iter()))?;
        Pending(receiver).await
    }

    /// The replies come in the order of the requests.
    pub async fn ask_all(&self, requests: Vec<Q>) -> Result<Vec<R>, Unavailable> {
        let mut replies = Vec::with_capacity(requests.len());
        for pending in self.submit(requests)? {
            replies.push(pending.await?);
        }
        Ok(replies)
    }

    /// Queues all of one party's requests or none, for a caller that takes each reply as it comes.
    pub fn submit(&self, requests: Vec<Q>) -> Result<Vec<Pending<R>>, Unavailable> {
        let party = requests.first().map_or(Party::Operator, Q::party);
        let (letters, pending): (Vec<_>, _) = (requests.into_iter())
            .map(|request| {
                let (sender, receiver) = oneshot::channel();
                ((request, Some(sender)), Pending(receiver))
            })
            .unzip();
        self.post(|queue| queue.push(Instant::now(), party, letters.into_iter())).map(|()| pending)
    }

    /// Queues requests that end work in flight, however long the queue is. That work bounds them.
    pub fn insist(&self, party: Party, requests: impl IntoIterator<Item = Q>) {
        let letters: Vec<_> = requests.into_iter().map(|request| (request, None)).collect();
        // It fails only once the node has stopped, and its work with it.
        self.post(|queue| {
            queue.push_urgent(party, letters.into_iter());
            true
        })
        .ok();
    }

    /// The same for one request, whose reply is wanted.
    pub async fn insist_on(&self, party: Party, request: Q) -> Result<R, Unavailable> {
        let (sender, receiver) = oneshot::channel();
        self.post(|queue| {
            queue.push_urgent(party, [(request, Some(sender))].into_iter());
            true
        })?;
        Pending(receiver).await
    }

    /// A clean stop waits until this is dropped.
    pub(crate) fn linger(&self) -> Arc<()> {
        self.0.lingering.clone()
    }

    pub(crate) fn is_lingering(&self) -> bool {
        Arc::strong_count(&self.0.lingering) > 1
    }

    /// Ends the start, and with it the refusals.
    pub(crate) fn open(&self) {
        self.0.queue().closed.take_if(|why| *why == Unavailable::Starting);
        self.0.opened.notify_waiters();
    }

    /// Returns once it is no longer [`Unavailable::Starting`].
    pub(crate) async fn started(&self) {
        let opened = self.0.opened.notified();
        if self.ready() == Err(Unavailable::Starting) {
            opened.await;
        }
    }

    /// Whether the node is taking requests.
    pub fn ready(&self) -> Result<(), Unavailable> {
        self.0.queue().closed.map_or(Ok(()), Err)
    }

    /// `push` says whether there was room.
    fn post(&self, push: impl FnOnce(&mut FairQueue<Letter<Q, R>>) -> bool) -> Result<(), Unavailable> {
        let mut queue = self.0.queue();
        queue.closed.map_or(Ok(()), Err)?;
        let was_empty = queue.letters.is_empty();
        push(&mut queue.letters).then_some(()).ok_or(Unavailable::Busy)?;
        let is_first = was_empty && !queue.letters.is_empty();
        drop(queue);
        if is_first {
            self.0.waker.wake_by_ref();
        }
        Ok(())
    }
}

/// The logic thread's end. Requests are refused until a handle is opened, and again once this is dropped.
pub struct Inbox<Q, R>(Arc<Shared<Q, R>>);

impl<Q, R> Inbox<Q, R> {
    pub fn new(waker: Waker) -> Self {
        let queue = Queue::closed(Unavailable::Starting);
        Self(Arc::new(Shared {
            queue: Mutex::new(queue),
            waker,
            opened: Notify::new(),
            lingering: Arc::default(),
        }))
    }

    pub fn handle(&self) -> Handle<Q, R> {
        Handle(self.0.clone())
    }

    pub fn take(&self) -> Vec<Letter<Q, R>> {
        self.take_about(usize::MAX)
    }

    /// Nothing wakes the logic for those that are left, so it must come back until it gets none.
    pub fn take_about(&self, wanted: usize) -> Vec<Letter<Q, R>> {
        self.0.queue().letters.take(wanted)
    }
}

impl<Q, R> Drop for Inbox<Q, R> {
    fn drop(&mut self) {
        *self.0.queue() = Queue::closed(Unavailable::Stopping);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_that_does_not_fit_is_refused_whole() {
        let inbox = Inbox::<(), ()>::new(Waker::noop().clone());
        let handle = inbox.handle();
        assert_eq!(handle.submit(vec![()]).err(), Some(Unavailable::Starting));
        handle.open();
        handle.submit(vec![()]).unwrap();
        assert_eq!(handle.submit(vec![(); queue::MAX_QUEUED / 2]).err(), Some(Unavailable::Busy));
        assert_eq!(inbox.take().len(), 1);
        drop(inbox);
        assert_eq!(handle.submit(vec![()]).err(), Some(Unavailable::Stopping));
    }
}
