//! A node's loop: the common rounds, with requests going in and outputs coming out.

use std::net::TcpListener;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use tallow_engine::{Engine, Node};
use tallow_journal::Service;
use tallow_wire::Time;
use tokio::sync::oneshot;

use super::desk::{Answer, Desk, NodeHandle};
use super::driver::Driver;
use super::side::{Side, Signal};
use super::{Harness, journalled, set_mirrors};
use crate::config::{Config, NodeConfig, read_key};
use crate::events::Webhooks;
use crate::storage::DataFolder;

/// A node that is told to stop waits no longer than this for its packets. It resumes the rest when it is back.
const LONGEST_DRAIN: Duration = Duration::from_secs(10);
/// For the side thread to write the last replies.
const LAST_REPLIES: Duration = Duration::from_millis(50);

/// Returns once the node has drained after SIGTERM or SIGINT, or at a second one. SIGHUP applies what was edited
/// in the file's settings and mirrors. `wrap` may put something around the node's logic; `Ok` does not.
pub fn run_node<E: Engine>(
    path: &Path,
    harness: &dyn Harness,
    wrap: impl FnOnce(Node) -> anyhow::Result<E>,
) -> anyhow::Result<()> {
    let NodeConfig { process: config, api, feed, webhooks, node } = NodeConfig::read(path)?;
    let (key, data) = (read_key(&config.key_file)?, DataFolder::lock(&config.data)?);
    let engine = wrap(Node::new(key.clone(), node).map_err(anyhow::Error::msg)?)?;
    let mut driver = Driver::new(&key, config.listen, &data, config.longest_round(), harness)?;
    let listener =
        TcpListener::bind(api.listen).with_context(|| format!("cannot listen on {}", api.listen))?;
    let history = data.history()?;
    let (mut desk, access) = Desk::new(&driver, history.reader(), &key);
    let webhooks = Webhooks::open(webhooks, data.webhooks(), access.events.clone())?;
    let mut process = journalled(engine, key.clone(), &config, history);
    let first_answer = desk.started();
    let side = Side::<NodeConfig>::spawn(path, driver.waker(), move || async move {
        let feed = crate::feed::poll(feed, access.node.clone());
        let open = open_after(first_answer, access.node.clone(), webhooks);
        tokio::try_join!(open, feed, crate::api::serve(listener, api, key, access)).map(drop)
    })?;

    let mut drain: Option<(Time, oneshot::Receiver<Answer>)> = None;
    driver.start(&mut process)?;
    loop {
        desk.hand_out(&mut process);
        if let Some((deadline, drained)) = &mut drain
            && (drained.try_recv().is_ok() || driver.now().time >= *deadline)
        {
            break;
        }
        let at_once = desk.wants_round(&process).then_some(Time(0));
        driver.receive(&mut process, at_once.or(drain.as_ref().map(|(deadline, _)| *deadline)))?;
        match side.signal()? {
            Some(Signal::Stop) if drain.is_some() || !process.is_ready() => break,
            Some(Signal::Stop) => {
                tracing::info!("draining");
                drain = Some((driver.now().time + LONGEST_DRAIN, desk.drain()));
            }
            Some(Signal::Reload(config)) => {
                set_mirrors(&mut process, &mut driver, config.process);
                desk.reload(config.node);
            }
            None => {}
        }
        desk.take_in(&mut process, &mut driver);
        driver.finish(&mut process)?;
    }
    drop(desk);
    thread::sleep(LAST_REPLIES);
    tracing::info!("stopped");
    Ok(())
}

/// Outputs come in order, so the accounts that a node starts with come before its first answer. The API passes
/// that answer on, and therefore knows every account before it serves a request.
async fn open_after(
    first_answer: oneshot::Receiver<Answer>,
    node: NodeHandle,
    webhooks: Webhooks,
) -> anyhow::Result<()> {
    if first_answer.await.is_ok() {
        node.open();
        webhooks.start();
    }
    Ok(())
}
