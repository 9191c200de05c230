//! Serves a light batch on the logic's own thread, inside the rounds that its payments need anyway.
//!
//! On the API's thread, a payment costs two more wake-ups, each with cold caches. So a connection's future can move
//! between the two threads. It is served inline only while it is within a batch of an admitted customer, and only
//! while all such connections together keep to a budget. Whatever is slow or busy stays on the API's threads.

mod socket;
mod task;

use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};
use std::{io, mem};

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustc_hash::FxHashMap;
use tallow_net::{FIRST_SHARED_TOKEN, Sockets};
use tallow_wire::{Budget, Time};

pub use socket::Socket;
pub use task::Task;

/// A unit of work is a poll, a line, an outcome or [`socket::BYTES_PER_UNIT`] read. This allows about 2,000 payments
/// a second. A busier sender's logic may be what binds, and the API's thread seals most of its packets.
const WORK: Budget = Budget::new(6_000, MAX_WORK_AT_ONCE);
const MAX_WORK_AT_ONCE: u32 = 1024;
/// Once the budget has run out, nothing is served inline for this long.
const BACKOFF: Duration = Duration::from_secs(1);
/// HTTP hands a request's body to its handler by waking its own task, so each chunk takes a poll or two. The
/// budget must end the passes before this does: a batch that is left with lines to read waits a whole round for each few.
const MAX_PASSES: u32 = MAX_WORK_AT_ONCE;

/// The logic's end. Once it is dropped, connections go back to the API's threads.
pub struct Inline {
    host: Arc<Host>,
    /// Empty between passes, and kept for its room.
    serving: Vec<Arc<Task>>,
}

/// The API's end.
pub struct Host {
    state: Mutex<State>,
    /// Of the logic's poll.
    registry: OnceLock<Registry>,
    /// Causes a round.
    waker: Waker,
    takes_requests_next: AtomicBool,
    started: Instant,
}

struct State {
    due: Vec<Arc<Task>>,
    /// Those whose sockets the logic's poll watches.
    watched: FxHashMap<Token, Arc<Task>>,
    /// The logic will look at `due` before it sleeps.
    is_awake: bool,
    is_closed: bool,
    work: Budget,
    busy_until: Time,
}

impl Inline {
    pub fn new(sockets: &mut Sockets) -> io::Result<Self> {
        let (due, watched, is_awake, is_closed, busy_until) = Default::default();
        let host = Arc::new(Host {
            state: Mutex::new(State { due, watched, is_awake, is_closed, work: WORK, busy_until }),
            registry: OnceLock::new(),
            waker: sockets.waker(),
            takes_requests_next: false.into(),
            started: Instant::now(),
        });
        let told = host.clone();
        host.registry.set(sockets.share_poll(move |event| told.on_event(event))?).ok();
        Ok(Self { host, serving: Vec::new() })
    }

    pub fn host(&self) -> Arc<Host> {
        self.host.clone()
    }

    /// For the requests' inbox. It causes no round for what [`Inline::read`] puts there.
    pub fn requests_waker(&self) -> Waker {
        self.host.clone().into()
    }

    /// Serves the connections that are due. The caller must take in requests next.
    pub fn read(&mut self) {
        if !self.host.state().due.is_empty() {
            self.host.takes_requests_next.store(true, Ordering::SeqCst);
            self.write(|| ());
            self.host.takes_requests_next.store(false, Ordering::SeqCst);
        }
    }

    /// Serves the connections that `reply` wakes.
    pub fn write(&mut self, reply: impl FnOnce()) {
        self.host.state().is_awake = true;
        reply();
        for pass in 0.. {
            let mut state = self.host.state();
            if state.due.is_empty() || pass == MAX_PASSES {
                state.is_awake = false;
                if !state.due.is_empty() {
                    self.host.waker.wake_by_ref();
                }
                return;
            }
            mem::swap(&mut state.due, &mut self.serving);
            drop(state);
            self.serving.drain(..).for_each(|task| task.poll_inline());
        }
    }

    pub fn has_connections(&self) -> bool {
        !self.host.state().watched.is_empty()
    }
}

impl Drop for Inline {
    fn drop(&mut self) {
        let mut state = self.host.state();
        state.is_closed = true;
        let (due, watched) = (mem::take(&mut state.due), mem::take(&mut state.watched));
        drop(state);
        due.into_iter().chain(watched.into_values()).for_each(|task| task.go_back());
    }
}

impl Host {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }

    /// Counts `work` wherever it was done, and says whether more like it may be done inline.
    fn has_room_after(&self, work: u32) -> bool {
        let (now, mut state) = (Time(0) + self.started.elapsed(), self.state());
        if !state.work.take(now, work) {
            state.busy_until = now + BACKOFF;
        }
        now >= state.busy_until && !state.is_closed
    }

    fn queue(&self, task: Arc<Task>) {
        let mut state = self.state();
        if state.is_closed {
            drop(state);
            return task.go_back();
        }
        state.due.push(task);
        let causes_round = state.due.len() == 1 && !state.is_awake;
        drop(state);
        if causes_round {
            self.waker.wake_by_ref();
        }
    }

    /// Called within the logic's wait, which a full round follows.
    fn on_event(&self, event: &Event) {
        let State { due, watched, .. } = &mut *self.state();
        due.extend(watched.get(&event.token()).filter(|task| task.on_event(event)).cloned());
    }

    fn watch(&self, socket: RawFd, task: Arc<Task>) -> io::Result<()> {
        self.registry().register(
            &mut SourceFd(&socket),
            token(socket),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        self.state().watched.insert(token(socket), task);
        Ok(())
    }

    fn unwatch(&self, socket: RawFd) -> io::Result<()> {
        let _task = self.state().watched.remove(&token(socket));
        self.registry().deregister(&mut SourceFd(&socket))
    }

    fn registry(&self) -> &Registry {
        self.registry.get().expect("set in `Inline::new`")
    }
}

impl Wake for Host {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.takes_requests_next.load(Ordering::SeqCst) {
            self.waker.wake_by_ref();
        }
    }
}

fn token(socket: RawFd) -> Token {
    Token(FIRST_SHARED_TOKEN.0 + socket as usize)
}
