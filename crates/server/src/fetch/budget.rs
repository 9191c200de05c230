//! The sockets and threads that the node's own requests may take, so that no server can use up what its books need.
//!
//! Each kind of request has a part of its own, and together they have a quarter of the open files. The backup is not
//! among them, since the books need it.

use std::io;
use std::sync::LazyLock;

use tallow_net::{Crew, FileLimit, Lookups};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

/// How a webhook's server answered its last post. Each has its own part, so that those which hang hold up no other.
#[derive(Clone, Copy)]
pub enum Standing {
    Untried,
    Sound,
    Ailing,
}

static FOR_WEBHOOKS: LazyLock<[Semaphore; 3]> =
    LazyLock::new(|| std::array::from_fn(|_| Semaphore::new(for_webhooks())));
/// Posts to ILP clients.
pub static FOR_PACKETS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(FileLimit::of_process().share(8, 8_192)));

pub(super) static LOOKUPS: Lookups = Lookups::new(2, 4);
static READERS: Crew = Crew::new("webhooks", 4);

pub fn for_webhooks() -> usize {
    FileLimit::of_process().share(48, 64)
}

pub async fn webhooks_turn(standing: Standing) -> SemaphorePermit<'static> {
    FOR_WEBHOOKS[standing as usize].acquire().await.expect("it is never closed")
}

/// Queries of payment pointers and wallet addresses.
pub fn for_queries() -> usize {
    FileLimit::of_process().share(16, 512)
}

/// Reads from the history what is to be posted.
pub async fn read_apart<T: Send + 'static>(
    read: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (sender, answer) = oneshot::channel();
    READERS.run(move || _ = sender.send(read()))?;
    answer.await.map_err(io::Error::other)?
}
