//! A batch request that stays open, for callers that each wait for their own line's outcome.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use serde::Serialize;
use tallow_server::api::{Client, ClientError, Outcome};
use tokio::sync::{mpsc, oneshot};

/// After a failure. The lines that come meanwhile fail with it, so that they do not each dial a node that is down.
const PAUSE: Duration = Duration::from_millis(50);

type Asked<L> = (L, oneshot::Sender<Outcome>);

pub struct Pipe<L>(mpsc::UnboundedSender<Asked<L>>);

impl<L: Serialize + Send + 'static> Pipe<L> {
    /// The request begins with the first line, and again with the first after a failure.
    pub fn new(api: Client, path: String) -> Self {
        let (sender, mut asked) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some(first) = asked.recv().await {
                carry(&api, &path, first, &mut asked).await;
                tokio::time::sleep(PAUSE).await;
                while asked.try_recv().is_ok() {}
            }
        });
        Self(sender)
    }

    pub async fn ask(&self, line: L) -> Result<Outcome, ClientError> {
        let (caller, outcome) = oneshot::channel();
        self.0.send((line, caller)).ok();
        let mut outcome = outcome.await.map_err(|_| ClientError::Replaced)?;
        outcome.error.take().map_or(Ok(outcome), |problem| Err(ClientError::Refused(problem)))
    }
}

/// Returns once the request has broken.
async fn carry<L: Serialize + Send + 'static>(
    api: &Client,
    path: &str,
    (line, caller): Asked<L>,
    asked: &mut mpsc::UnboundedReceiver<Asked<L>>,
) -> Option<()> {
    let ((lines, mut to_send), mut callers, mut last) =
        (mpsc::unbounded_channel(), HashMap::from([(0, caller)]), 0);
    lines.send(line).ok()?;
    let mut outcomes =
        api.ask_all(path.into(), stream::poll_fn(move |cx| to_send.poll_recv(cx))).await.ok()?;
    loop {
        tokio::select! {
            next = asked.recv() => {
                let (line, caller) = next?;
                last += 1;
                callers.insert(last, caller);
                lines.send(line).ok()?;
            }
            outcome = outcomes.next() => {
                let outcome = outcome?.ok()?;
                callers.remove(&outcome.line)?.send(outcome).ok();
            }
        }
    }
}
