//! One connection's future, which the API's thread or the logic's polls.
//!
//! It moves only between two polls, and only the thread that has it moves it.

use std::future::poll_fn;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;
use mio::event::Event;
use tokio::runtime::Handle;

use super::{Host, MAX_WORK_AT_ONCE};

pub struct Task {
    /// A listener that serves no batches has none.
    pub(super) host: Option<Arc<Host>>,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    runtime: Handle,
    /// Of the runtime's task that owns this one.
    owner: AtomicWaker,
    is_allowed_inline: AtomicBool,
    is_inline: AtomicBool,
    /// It is in the host's list.
    is_due: AtomicBool,
    /// Of the poll under way.
    work: AtomicU32,
    /// These two are what the logic's poll has said of the socket.
    pub(super) is_readable: AtomicBool,
    pub(super) has_hung_up: AtomicBool,
}

/// The future holds its own task, so something else must drop it.
struct Owned(Arc<Task>);

impl Drop for Owned {
    fn drop(&mut self) {
        let _future = self.0.future().take();
    }
}

impl Task {
    /// Runs what `start` returns. Dropping this ends it, on whichever thread it is.
    pub async fn run<F: Future<Output = ()> + Send + 'static>(
        host: Option<Arc<Host>>,
        start: impl FnOnce(Arc<Self>) -> F,
    ) {
        let (future, owner, is_allowed_inline, is_inline, is_due, work, is_readable, has_hung_up) =
            Default::default();
        let runtime = Handle::current();
        let owned = Owned(Arc::new(Self {
            host,
            future,
            runtime,
            owner,
            is_allowed_inline,
            is_inline,
            is_due,
            work,
            is_readable,
            has_hung_up,
        }));
        let (task, waker) = (&owned.0, Waker::from(owned.0.clone()));
        *task.future() = Some(Box::pin(start(task.clone())));
        poll_fn(|cx| {
            task.owner.register(cx.waker());
            if task.is_inline() {
                return Poll::Pending;
            }
            let polled = task.poll(&waker);
            if polled.is_pending() && task.belongs_inline() {
                task.is_inline.store(true, SeqCst);
                waker.wake_by_ref();
            }
            polled
        })
        .await
    }

    /// Within the future, whether the logic's thread is polling it.
    pub fn is_inline(&self) -> bool {
        self.is_inline.load(SeqCst)
    }

    /// While this is set, the future must never block, and must count its work and call [`Task::pace`].
    pub fn allow_inline(&self, is_allowed: bool) {
        self.is_allowed_inline.store(is_allowed, Relaxed);
    }

    pub fn count(&self, work: usize) {
        self.work.store(self.work.load(Relaxed).saturating_add(work as u32), Relaxed);
    }

    /// Pending if the future must leave the logic's thread before it goes on. The move wakes it.
    pub fn pace(&self) -> Poll<()> {
        let may_stay = || self.is_allowed_inline.load(Relaxed) && self.work.load(Relaxed) <= MAX_WORK_AT_ONCE;
        if self.is_inline() && !may_stay() { Poll::Pending } else { Poll::Ready(()) }
    }

    pub(super) fn poll_inline(self: Arc<Self>) {
        self.is_due.store(false, SeqCst);
        if self.is_inline() {
            // For the timers of a connection that fails.
            let _runtime = self.runtime.enter();
            if self.poll(&self.clone().into()).is_ready() || !self.belongs_inline() {
                self.go_back();
            }
        }
    }

    pub(super) fn go_back(&self) {
        self.is_inline.store(false, SeqCst);
        self.owner.wake();
    }

    /// Returns whether the host must add it to those that are due.
    pub(super) fn on_event(&self, event: &Event) -> bool {
        let has_hung_up = event.is_read_closed() || event.is_error();
        self.has_hung_up.fetch_or(has_hung_up, Relaxed);
        self.is_readable.fetch_or(has_hung_up || event.is_readable(), Relaxed);
        self.becomes_due()
    }

    /// Wakes the owner instead, unless it is inline.
    fn becomes_due(&self) -> bool {
        let is_inline = self.is_inline();
        if !is_inline {
            self.owner.wake();
        }
        is_inline && !self.is_due.swap(true, SeqCst)
    }

    fn poll(&self, waker: &Waker) -> Poll<()> {
        let mut future = self.future();
        future.take_if(|future| future.as_mut().poll(&mut Context::from_waker(waker)).is_ready());
        if future.is_some() { Poll::Pending } else { Poll::Ready(()) }
    }

    fn belongs_inline(&self) -> bool {
        let work = self.work.swap(0, Relaxed).saturating_add(1);
        self.is_allowed_inline.load(Relaxed)
            && self.host.as_ref().is_some_and(|host| host.has_room_after(work))
    }

    fn future(&self) -> MutexGuard<'_, Option<BoxFuture<'static, ()>>> {
        self.future.lock().expect("a panic ends the process")
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if let Some(host) = self.becomes_due().then_some(&self.host).and_then(Option::as_ref) {
            host.queue(self.clone());
        }
    }
}
