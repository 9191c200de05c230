//! Runs a process's keeper on a thread of its own, so that a store or a disk that hangs holds up nothing else.

use std::io;
use std::sync::{Arc, mpsc};
use std::task::Waker;
use std::thread;

use tallow_journal::backup::{
    BackupError, Ends, HURRIED_PERIOD, Keeper, News, PERIOD, Snapshot, Source, Stored,
};
use tallow_journal::{FileId, History, Machine, Process, Service, Sizes, index_more};
use tallow_wire::{Now, SecretKey, Time};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{Library, Store};
use crate::config::BackupConfig;
use crate::storage::{DataFolder, Device, Files};

/// Calls to a folder that hangs take one each.
const MAX_BLOCKED_THREADS: usize = 4;

/// The logic's end.
pub struct Keeping {
    key: SecretKey,
    files: Arc<Files>,
    waker: Waker,
    config: Option<BackupConfig>,
    link: Option<Link>,
    pub library: Arc<Library>,
}

/// The thread ends when this is dropped.
struct Link {
    messages: mpsc::Receiver<Message>,
    /// Each word on it asks for a point.
    serves: watch::Sender<bool>,
    has_hurried: bool,
    uncommitted: Option<(Snapshot, oneshot::Sender<Snapshot>)>,
}

enum Message {
    Snapshot(Stored, oneshot::Sender<Snapshot>),
    News(News),
}

struct ToLogic {
    messages: mpsc::Sender<Message>,
    waker: Waker,
    files: Arc<Files>,
    archive: FileId,
}

impl Keeping {
    pub fn start(key: &SecretKey, data: &DataFolder, waker: Waker, config: Option<BackupConfig>) -> Self {
        let mut keeping = Self {
            key: key.clone(),
            files: Arc::new(data.files()),
            waker,
            config,
            link: None,
            library: Arc::default(),
        };
        keeping.relink();
        keeping
    }

    /// For [`Surroundings::index_more`](crate::storage::Surroundings::index_more).
    pub fn archive_indexer(&self) -> impl Fn(&mut dyn History) -> io::Result<()> + use<> {
        let (key, files, archive) =
            (self.key.clone(), self.files.clone(), FileId::Archive(self.key.public()));
        move |history| index_more(&key, |offset, length| files.read(archive, offset, length), history)
    }

    /// [`Keeping::set`] for an edited config. Only a command checks that another store is a whole copy.
    pub fn reload<M: Machine>(
        &mut self,
        process: &mut Process<M>,
        now: Time,
        config: Option<BackupConfig>,
    ) -> Result<bool, String> {
        let is_left = |own: &&BackupConfig| !config.as_ref().is_some_and(|it| it.is_same_store(own));
        if let Some(BackupConfig { store, .. }) =
            self.config.as_ref().filter(is_left).filter(|_| process.needs_store())
        {
            return Err(format!(
                "old history is in {store}, so that stays the store: only `tallow backup set` can name another"
            ));
        }
        Ok(self.set(process, now, config))
    }

    /// Goes on with another store, or with none. Returns whether that is a change.
    pub fn set<M: Machine>(
        &mut self,
        process: &mut Process<M>,
        now: Time,
        config: Option<BackupConfig>,
    ) -> bool {
        if config.is_none() && self.config.is_some() && process.needs_store() {
            tracing::error!(
                "the config names no backup, but old history is in its store: going on with that"
            );
        } else if std::mem::replace(&mut self.config, config) != self.config {
            process.set_keeper(now, self.config.is_some());
            self.config.iter().for_each(|it| process.set_store(it.store_number()));
            self.relink();
            return true;
        }
        false
    }

    /// The same by a command, which alone can say that the journal has left a store, or is to have no backup.
    pub fn obey<M: Machine>(
        &mut self,
        process: &mut Process<M>,
        now: Time,
        config: Option<BackupConfig>,
    ) -> Result<(), String> {
        let from = self.config.as_ref().map(BackupConfig::store_number);
        self.set(process, now, config);
        match self.config {
            _ if !process.is_ready() => Ok(()),
            Some(_) => process.move_store(from),
            None => process.give_up_backup(from),
        }
    }

    /// Within a round for which the waker was called.
    pub fn take_in<M: Machine>(&mut self, process: &mut Process<M>, now: Now) {
        let Some(link) = &mut self.link else { return };
        for message in link.messages.try_iter() {
            match message {
                Message::Snapshot(stored, keeper) => {
                    link.has_hurried = false;
                    link.uncommitted = process.snapshot(now, stored).map(|snapshot| (snapshot, keeper));
                }
                Message::News(news) => process.hear_keeper(now.time, news),
            }
        }
    }

    /// After each round.
    pub fn hand_out<M: Machine>(&mut self, process: &Process<M>) {
        let Some(link) = &mut self.link else { return };
        let had_hurried = std::mem::replace(&mut link.has_hurried, process.wants_point());
        if link.has_hurried && !had_hurried || process.has_committed() && !*link.serves.borrow() {
            link.serves.send_replace(true);
        }
        if let Some((snapshot, keeper)) = link.uncommitted.take_if(|(it, _)| process.is_committed(it)) {
            keeper.send(snapshot).ok();
        }
    }

    fn relink(&mut self) {
        self.library.set(&self.key, self.config.as_ref());
        self.link = self.config.as_ref().map(|config| {
            let ((sender, messages), serves) = (mpsc::channel(), watch::Sender::new(false));
            let to_logic = || ToLogic {
                messages: sender.clone(),
                waker: self.waker.clone(),
                files: self.files.clone(),
                archive: FileId::Archive(self.key.public()),
            };
            if let Err(error) = self.spawn(config, to_logic(), serves.subscribe()) {
                to_logic().report(News::Stored(Err(BackupError::Store(io::Error::other(error)))));
            }
            Link { messages, serves, has_hurried: false, uncommitted: None }
        });
    }

    fn spawn(
        &self,
        config: &BackupConfig,
        source: ToLogic,
        serves: watch::Receiver<bool>,
    ) -> anyhow::Result<()> {
        let keeper =
            Keeper::new(&self.key, Sizes::REAL, Store::new(config, self.key.public(), Ends::Marked)?, source);
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime =
            runtime.thread_name("backup").max_blocking_threads(MAX_BLOCKED_THREADS).enable_all().build()?;
        thread::Builder::new()
            .name("backup".into())
            .spawn(move || runtime.block_on(keep(&keeper, serves)))?;
        Ok(())
    }
}

/// A process that has begun to serve gets its first point at once.
async fn keep(keeper: &Keeper<Store, ToLogic>, mut serves: watch::Receiver<bool>) {
    let mut link = serves.clone();
    let store = async {
        loop {
            let began = Instant::now();
            keeper.store().await;
            if let Ok(Err(_)) = timeout_at(began + PERIOD, serves.changed()).await {
                return;
            }
            sleep_until(began + HURRIED_PERIOD).await;
        }
    };
    async fn repeat(chore: impl AsyncFn()) {
        loop {
            sleep(PERIOD).await;
            chore().await;
        }
    }
    tokio::select! {
        _ = link.wait_for(|_| false) => {}
        () = store => {}
        () = repeat(|| keeper.tidy()) => {}
        () = repeat(|| keeper.shelve()) => {}
    }
}

impl ToLogic {
    fn send(&self, message: Message) {
        self.messages.send(message).ok();
        self.waker.wake_by_ref();
    }
}

impl Source for ToLogic {
    async fn snapshot(&self, stored: Stored) -> Option<Snapshot> {
        let (keeper, snapshot) = oneshot::channel();
        self.send(Message::Snapshot(stored, keeper));
        snapshot.await.ok()
    }

    fn read_archive(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.files.read(self.archive, offset, length)
    }

    fn report(&self, news: News) {
        self.send(Message::News(news));
    }
}
