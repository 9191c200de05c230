//! The thread beside the logic. It takes signals, reads the config again, and runs whatever is asynchronous.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, mpsc};
use std::task::Waker;
use std::thread;

use anyhow::Context;
use futures_util::{StreamExt, stream};
use nix::sys::signal::{SIGHUP, SigSet};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::spawn_blocking;

use crate::config::Config;
use crate::signed::Caller;

/// The handler itself keeps these, since the side thread and the logic may have ended.
static IS_TOLD_TO_STOP: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static EXITS_AT_STOP: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Whether SIGTERM or SIGINT has come. If not, either ends the process at once from now on.
pub fn stop_or_exit_when_told() -> bool {
    EXITS_AT_STOP.store(true, Ordering::SeqCst);
    IS_TOLD_TO_STOP.load(Ordering::SeqCst)
}

/// Keeps a SIGHUP waiting until there is a [`Side`] to take it. Threads that start later and `exec` inherit that.
pub fn defer_reloads() -> anyhow::Result<()> {
    Ok(SigSet::from(SIGHUP).thread_block()?)
}

pub enum Signal<C> {
    Stop,
    Reload(C, Reloading),
}

/// Those who wait to hear how a reload went.
pub struct Reloading(Vec<Caller>);

impl Reloading {
    pub fn end(self, failures: impl IntoIterator<Item = String>) {
        let failures = Vec::from_iter(failures);
        failures.iter().for_each(|failure| tracing::error!("{failure}"));
        self.0.into_iter().for_each(|caller| caller.answer(Ok(&failures)));
    }
}

pub struct Side<C> {
    signals: mpsc::Receiver<anyhow::Result<Signal<C>>>,
    reloads: UnboundedSender<Caller>,
}

impl<C: Config + Send + 'static> Side<C> {
    /// If `work` ends, the process must too.
    pub fn spawn<F: Future<Output = anyhow::Result<()>>>(
        path: &Path,
        waker: Waker,
        work: impl FnOnce() -> F + Send + 'static,
    ) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listen = |kind| runtime.block_on(async { signal(kind) });
        let mut terminate = listen(SignalKind::terminate())?;
        let mut interrupt = listen(SignalKind::interrupt())?;
        for stop in [SIGTERM, SIGINT] {
            flag::register(stop, IS_TOLD_TO_STOP.clone())?;
            flag::register_conditional_shutdown(stop, 0, EXITS_AT_STOP.clone())?;
        }
        let hang_up = listen(SignalKind::hangup())?;
        SigSet::from(SIGHUP).thread_unblock()?;
        let (path, (sender, receiver)) = (path.to_owned(), mpsc::channel());
        let (reloads, callers) = unbounded_channel();
        let tell = move |signal| sender.send(signal).map(|()| waker.wake_by_ref()).is_ok();

        let run = move || {
            runtime.block_on(async {
                let mut work = std::pin::pin!(work());
                // A large config takes seconds to parse, and this thread serves the API.
                let rereads = stream::unfold((hang_up, callers, path), async |(mut hang_up, mut callers, path)| {
                    let caller = tokio::select! { _ = hang_up.recv() => None, caller = callers.recv() => Some(caller?) };
                    tracing::info!("reading the config again");
                    let file = path.clone();
                    let config = spawn_blocking(move || C::read(&file)).await.ok()?;
                    Some(((config, Reloading(Vec::from_iter(caller))), (hang_up, callers, path)))
                });
                let mut rereads = std::pin::pin!(rereads);
                loop {
                    let signal = tokio::select! {
                        _ = terminate.recv() => Signal::Stop,
                        _ = interrupt.recv() => Signal::Stop,
                        Some((config, reloading)) = rereads.next() => match config {
                            Ok(config) => Signal::Reload(config, reloading),
                            Err(error) => {
                                reloading.end([format!("the config stays as it was: {error:#}")]);
                                continue;
                            }
                        },
                        ended = &mut work => return tell(ended.map(|()| Signal::Stop)),
                    };
                    tell(Ok(signal));
                }
            })
        };
        thread::Builder::new().name("side".into()).spawn(run).context("cannot start a thread")?;
        Ok(Self { signals: receiver, reloads })
    }

    /// As SIGHUP.
    pub fn reload(&self, caller: Caller) {
        self.reloads.send(caller).ok();
    }

    /// Of signals that came together the last counts, unless one says to stop.
    pub fn signal(&self) -> anyhow::Result<Option<Signal<C>>> {
        let mut last = None;
        while !matches!(last, Some(Signal::Stop))
            && let Ok(signal) = self.signals.try_recv()
        {
            let mut signal = signal?;
            if let (Signal::Reload(_, reloading), Some(Signal::Reload(_, earlier))) = (&mut signal, last) {
                reloading.0.extend(earlier.0);
            }
            last = Some(signal);
        }
        Ok(last)
    }
}
