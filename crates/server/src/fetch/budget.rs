//! The sockets and threads that the node's own requests may take, so that no server can use up what its books need.
//!
//! Each kind of request has a part of its own, and together they have a quarter of the open files. The backup is not
//! among them, since the books need it.

use std::io;
use std::sync::LazyLock;

use tallow_net::{Crew, FileLimit, Lookups};
use tokio::sync::{Semaphore, oneshot};

/// Posts to webhooks' servers. Those that were slow or down last time have their own, so that they hold up no other.
pub static FOR_WEBHOOKS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(for_webhooks()));
pub static FOR_AILING_WEBHOOKS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(for_webhooks()));
/// Posts to ILP clients.
pub static FOR_PACKETS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(FileLimit::of_process().share(8, 8_192)));

pub(super) static LOOKUPS: Lookups = Lookups::new(2, 4);
static READERS: Crew = Crew::new("webhooks", 4);

pub fn for_webhooks() -> usize {
    FileLimit::of_process().share(32, 64)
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
