//! Orders that are signed with a process's own key. They need no token and no journal, so they reach a process
//! that waits, and an operator who is locked out.
//!
//! They go over an abstract Unix socket, so a backup of the data folder meets no special file. The process sends a
//! random challenge, the command signs that with its order, and one answer follows. Each is a line of JSON.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;
use std::task::Waker;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::{StreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tallow_engine::PendingCursor;
use tallow_engine::business::{Id, Role};
use tallow_wire::{PublicKey, SecretKey, Signature, hmac};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::config::{BackupConfig, ProcessConfig, Token, random_bytes, read_key};
use crate::handle::{FromParty, Handle, Inbox, Party};

const PURPOSE: &str = "signed order";
const MAX_ORDER_BYTES: u64 = 64 * 1024;
const MAX_CALLERS: usize = 64;
const ORDER_TIMEOUT: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// After a connection could not be accepted, as when the process is out of files.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Answers a [`tallow_journal::JournalStatus`].
    Journal,
    /// The operator says that no disk went back.
    Vouch,
    /// For a hub, whose roll calls then wait for this member no more.
    StrikeOff(PublicKey),
    /// Answers the [`tallow_journal::MirrorLists`] that the command is to write to the config.
    Mirrors(Option<tallow_journal::MirrorChange>),
    /// Answers the journal's [`tallow_journal::MirrorLists`], and has a standby read the log again.
    MirrorLists,
    /// As SIGHUP. It answers once that is done, with what could not be put in force.
    Reload,
    /// Answers, in sentences, what the config asks for that is not in force.
    ConfigProblems,
    /// For a node. A role that is not listed keeps its token.
    ResetTokens(Vec<(Role, Option<Token>)>),
    /// Ends the policy, with no second person.
    ResetPolicy,
    /// For a hub. A key that was replaced returns only if it is `reinstated`.
    SetOperator { key: PublicKey, is_reinstated: bool },
    /// The store to use from now on. With none, the journal is to have no backup.
    Backup(Option<BackupConfig>),
    /// Old history that this store lacks is gone for good.
    AcceptLostStore,
    /// Answers the [`Reliance`](crate::backup::Reliance), also if the config names no store.
    Reliance,
    /// Answers the [`tallow_journal::LostWindow`], if there was a restore to finish.
    FinishRestore,
    /// Answers a page of [those payments](tallow_engine::Request::Undecided), and the cursor of the next.
    Undecided(Option<PendingCursor>),
    /// Answers how many of them it has decided, and why each was refused that still waits.
    Decide { lines: Vec<(Id, tallow_engine::Paid)>, was_paid: bool },
    /// Answers the place at which [that check](tallow_engine::Request::CheckDecided) goes on.
    CheckDecided(tallow_wire::WallTime, u64),
    /// Answers the time before which all personal details are erased, if any are.
    Erase(tallow_wire::WallTime),
    /// For how many days history stays on the disks. With none, for good.
    Retain(Option<u32>),
    /// Answers that problem of the node's status, if it has it.
    LostExits,
    /// See [`tallow_engine::Request::AllRepeated`].
    AllRepeated,
}

impl Order {
    /// What its event calls it, if it changes something and the logic does not raise that event by itself.
    pub(crate) fn to_note(&self) -> Option<&'static str> {
        match self {
            Self::Vouch => Some("vouch"),
            Self::StrikeOff(_) => Some("ledger strike-off"),
            Self::Mirrors(Some(_)) => Some("mirrors"),
            Self::Backup(_) => Some("backup"),
            Self::AcceptLostStore => Some("backup set --old-store-is-lost"),
            Self::Retain(_) => Some("backup retain"),
            Self::Erase(_) => Some("erase"),
            Self::FinishRestore => Some("restore --finish"),
            Self::Decide { was_paid: true, .. } => Some("restore --charge"),
            Self::Decide { was_paid: false, .. } => Some("restore --send"),
            Self::AllRepeated => Some("restore --all-repeated"),
            Self::Journal
            | Self::LostExits
            | Self::Reliance
            | Self::CheckDecided(..)
            | Self::Mirrors(None)
            | Self::MirrorLists
            | Self::Reload
            | Self::ConfigProblems => None,
            Self::ResetTokens(_) | Self::ResetPolicy | Self::SetOperator { .. } | Self::Undecided(_) => None,
        }
    }
}

/// The process has read the order, and has not carried it out.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub struct Refused(pub String);

#[derive(Debug, thiserror::Error)]
#[error(
    "the process did not answer, and may or may not have acted: run the command again once `tallow status` answers"
)]
pub struct Unanswered;

/// Begins a [`Refused`] that is none: the process has acted, but that may not last.
const UNCONFIRMED: &str = "it is in force, but may be undone, so run the command again later: ";

impl Refused {
    pub fn is_only_unconfirmed(&self) -> bool {
        self.0.starts_with(UNCONFIRMED)
    }
}

type Answer = Result<Value, Refused>;

#[derive(Serialize, Deserialize)]
struct Envelope {
    order: String,
    signature: Signature,
}

/// Gives the order to the process that runs from this config, on this machine.
pub fn send<T: DeserializeOwned>(process: &ProcessConfig, order: &Order) -> anyhow::Result<T> {
    send_to(&process.key_file, &process.data, order)
}

pub fn send_to<T: DeserializeOwned>(key_file: &Path, data: &Path, order: &Order) -> anyhow::Result<T> {
    let key = read_key(key_file)?;
    let stream = address(&key, data).and_then(|address| UnixStream::connect_addr(&address));
    let stream = stream
        .with_context(|| format!("no process of this machine and release runs on {}", data.display()))?;
    exchange(&stream, &key, order)
}

fn exchange<T: DeserializeOwned>(
    mut stream: &UnixStream,
    key: &SecretKey,
    order: &Order,
) -> anyhow::Result<T> {
    stream.set_read_timeout(Some(ANSWER_TIMEOUT))?;
    let mut lines = BufReader::new(stream).lines();
    let mut read = || match lines.next() {
        Some(Ok(line)) => Ok(line),
        _ => Err(Unanswered),
    };
    let order = serde_json::to_string(order)?;
    let signature = key.sign(PURPOSE, (read()? + &order).as_bytes());
    stream.write_all(line(&Envelope { order, signature }).as_bytes())?;
    Ok(serde_json::from_value(serde_json::from_str::<Answer>(&read()?)??)?)
}

/// Nobody who lacks the key can take the name first, since each run has another.
fn address(key: &SecretKey, data: &Path) -> std::io::Result<SocketAddr> {
    let lock = data.join("lock");
    let run = format!("{} {}", fs::metadata(&lock)?.ino(), fs::read_to_string(&lock)?);
    SocketAddr::from_abstract_name(hmac(&key.derive(PURPOSE), run.as_bytes()))
}

fn line(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("it has only string keys") + "\n"
}

impl FromParty for Order {
    fn party(&self) -> Party {
        Party::Operator
    }
}

/// The logic's end.
pub(crate) struct Orders(Inbox<Order, Answer>);

/// Where the answer to one order goes.
pub(crate) struct Caller(oneshot::Sender<Answer>);

impl Caller {
    pub fn leave_unconfirmed(self, cause: impl std::fmt::Display) {
        self.answer::<()>(Err(format!("{UNCONFIRMED}{cause}")));
    }

    pub fn answer<T: Serialize>(self, answer: Result<T, String>) {
        self.0.send(answer.map(|value| serde_json::json!(value)).map_err(Refused)).ok();
    }

    pub fn has_left(&self) -> bool {
        self.0.is_closed()
    }
}

impl Orders {
    /// Comes after the data folder is locked. The future is for the side thread, and ends only if it cannot start.
    pub fn listen(
        key: &SecretKey,
        data: &Path,
        waker: Waker,
    ) -> anyhow::Result<(Self, impl Future<Output = anyhow::Result<()>> + Send + use<>)> {
        let listener = address(key, data).and_then(|address| UnixListener::bind_addr(&address));
        let (listener, inbox) = (listener.context("cannot listen for signed orders")?, Inbox::new(waker));
        inbox.handle().open();
        let serving = serve(listener, key.public(), inbox.handle());
        Ok((Self(inbox), serving))
    }

    pub fn take(&self) -> impl Iterator<Item = (Order, Caller)> + use<> {
        self.0.take().into_iter().filter_map(|(order, caller)| Some((order, Caller(caller?))))
    }
}

async fn serve(listener: UnixListener, key: PublicKey, logic: Handle<Order, Answer>) -> anyhow::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = tokio::net::UnixListener::from_std(listener)?;
    let callers = stream::poll_fn(|cx| listener.poll_accept(cx).map(Some));
    let logic = &logic;
    let attend = |accepted: std::io::Result<_>| async move {
        match accepted {
            Ok((stream, _)) => drop(attend(stream, key, logic).await),
            Err(_) => sleep(ACCEPT_PAUSE).await,
        }
    };
    callers.for_each_concurrent(MAX_CALLERS, attend).await;
    Ok(())
}

async fn attend(
    mut stream: tokio::net::UnixStream,
    key: PublicKey,
    logic: &Handle<Order, Answer>,
) -> anyhow::Result<()> {
    let answer = match timeout(ORDER_TIMEOUT, hear(&mut stream, key)).await? {
        Ok(order) => timeout(ANSWER_TIMEOUT, logic.ask(order)).await??,
        Err(error) => Err(Refused(format!("{error:#}"))),
    };
    Ok(stream.write_all(line(&answer).as_bytes()).await?)
}

async fn hear(stream: &mut tokio::net::UnixStream, key: PublicKey) -> anyhow::Result<Order> {
    let (challenge, mut text) = (line(&random_bytes::<16>()), String::new());
    stream.write_all(challenge.as_bytes()).await?;
    tokio::io::BufReader::new(stream.take(MAX_ORDER_BYTES)).read_line(&mut text).await?;
    let Envelope { order, signature } = serde_json::from_str(&text)?;
    let signed = [challenge.trim_end(), &order].concat();
    ensure!(
        key.verifies(PURPOSE, signed.as_bytes(), &signature),
        "the order is not signed with this process's key"
    );
    serde_json::from_str(&order).context("the running program does not know this order: upgrade it first")
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;
    use crate::storage::DataFolder;

    #[test]
    fn only_the_key_gives_orders_and_none_can_be_repeated() {
        let (folder, key) = (tempfile::tempdir().unwrap(), SecretKey::from_seed([1; 32]));
        let _data = DataFolder::lock(folder.path()).unwrap();
        let (orders, serving) = Orders::listen(&key, folder.path(), Waker::noop().clone()).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        thread::spawn(move || runtime.block_on(serving));
        thread::spawn(move || {
            loop {
                orders.take().for_each(|(_, caller)| caller.answer(Ok(7)));
                thread::sleep(Duration::from_millis(1));
            }
        });
        let connect = || UnixStream::connect_addr(&address(&key, folder.path()).unwrap()).unwrap();
        assert_eq!(exchange::<u8>(&connect(), &key, &Order::Journal).unwrap(), 7);
        let refusal =
            exchange::<u8>(&connect(), &SecretKey::from_seed([2; 32]), &Order::Journal).unwrap_err();
        assert!(refusal.to_string().contains("not signed"), "{refusal}");

        let (first, mut second) = (connect(), connect());
        let challenge = BufReader::new(&first).lines().next().unwrap().unwrap();
        let order = serde_json::to_string(&Order::Journal).unwrap();
        let signature = key.sign(PURPOSE, (challenge + &order).as_bytes());
        second.write_all(line(&Envelope { order, signature }).as_bytes()).unwrap();
        assert!(BufReader::new(&second).lines().nth(1).unwrap().unwrap().contains("not signed"));
    }
}
