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
use tokio::task::spawn_blocking;

use crate::config::{Config, Fixed};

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
    Reload(C),
}

pub struct Side<C>(mpsc::Receiver<anyhow::Result<Signal<C>>>);

impl<C: Config + Send + 'static> Side<C> {
    /// If `work` ends, the process must too.
    pub fn spawn<F: Future<Output = anyhow::Result<()>>>(
        path: &Path,
        fixed: Fixed,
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
        let tell = move |signal| sender.send(signal).map(|()| waker.wake_by_ref()).is_ok();

        let run = move || {
            runtime.block_on(async {
                let mut work = std::pin::pin!(work());
                // A large config takes seconds to parse, and this thread serves the API.
                let rereads =
                    stream::unfold((hang_up, Arc::new((path, fixed))), async |(mut hang_up, file)| {
                        hang_up.recv().await?;
                        let shared = file.clone();
                        let config = spawn_blocking(move || reread(&shared.0, &shared.1)).await.ok()?;
                        Some((config, (hang_up, file)))
                    });
                let mut rereads = std::pin::pin!(rereads);
                loop {
                    let signal = tokio::select! {
                        _ = terminate.recv() => Signal::Stop,
                        _ = interrupt.recv() => Signal::Stop,
                        Some(config) = rereads.next() => match config {
                            Some(config) => Signal::Reload(config),
                            None => continue,
                        },
                        ended = &mut work => return tell(ended.map(|()| Signal::Stop)),
                    };
                    tell(Ok(signal));
                }
            })
        };
        thread::Builder::new().name("side".into()).spawn(run).context("cannot start a thread")?;
        Ok(Self(receiver))
    }

    /// Of signals that came together the last counts, unless one says to stop.
    pub fn signal(&self) -> anyhow::Result<Option<Signal<C>>> {
        let mut last = None;
        while !matches!(last, Some(Signal::Stop))
            && let Ok(signal) = self.0.try_recv()
        {
            last = Some(signal?);
        }
        Ok(last)
    }
}

fn reread<C: Config>(path: &Path, fixed: &Fixed) -> Option<C> {
    tracing::info!("reading the config again");
    let config =
        C::read(path).inspect_err(|error| tracing::error!("the config stays as it was: {error:#}")).ok()?;
    let edited = fixed.edited_in(&config.fixed());
    if !edited.is_empty() {
        tracing::warn!("these edits need a restart: {}", edited.join(", "));
    }
    Some(config)
}
