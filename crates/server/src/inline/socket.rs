//! A socket that follows its task: only the thread that polls the task is woken for it.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::Task;

pub const BYTES_PER_UNIT: usize = 256;
/// A read's buffer is zeroed first, and most reads bring a line or two.
const SHORT_READ: usize = 2048;

pub struct Socket {
    task: Arc<Task>,
    /// None after a move that failed.
    stream: Option<Stream>,
}

enum Stream {
    InRuntime(TcpStream),
    Inline(std::net::TcpStream),
}

impl Socket {
    pub fn new(stream: TcpStream, task: Arc<Task>) -> Self {
        Self { task, stream: Some(Stream::InRuntime(stream)) }
    }

    fn follow_task(&mut self) -> io::Result<&mut Stream> {
        let is_inline = self.task.is_inline();
        if let Some(host) = &self.task.host
            && let Some(stream) =
                self.stream.take_if(|stream| matches!(stream, Stream::Inline(_)) != is_inline)
        {
            self.stream = Some(match stream {
                Stream::InRuntime(stream) => {
                    let stream = stream.into_std()?;
                    host.watch(stream.as_raw_fd(), self.task.clone())?;
                    Stream::Inline(stream)
                }
                Stream::Inline(stream) => {
                    host.unwatch(stream.as_raw_fd())?;
                    Stream::InRuntime(TcpStream::from_std(stream)?)
                }
            });
        }
        self.stream.as_mut().ok_or(ErrorKind::NotConnected.into())
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if let (Some(host), Some(Stream::Inline(stream))) = (&self.task.host, &self.stream) {
            host.unwatch(stream.as_raw_fd()).ok();
        }
    }
}

/// The logic's poll wakes the task at each change, so there is no waker to keep.
fn pending_if_blocked<T>(result: io::Result<T>) -> Poll<io::Result<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Poll::Pending,
        result => Poll::Ready(result),
    }
}

fn read_inline(
    mut stream: &std::net::TcpStream,
    task: &Task,
    into: &mut ReadBuf<'_>,
) -> Poll<io::Result<()>> {
    ready!(task.pace());
    if !task.is_readable.swap(false, Relaxed) {
        return Poll::Pending;
    }
    let room = into.remaining().min(SHORT_READ);
    let length = ready!(pending_if_blocked(stream.read(into.initialize_unfilled_to(room))))?;
    into.advance(length);
    // A short read has emptied the socket, but no event will tell of the end of the stream a second time.
    task.is_readable.store(length == room || task.has_hung_up.load(Relaxed), Relaxed);
    Poll::Ready(Ok(()))
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        self.follow_task()?;
        let Self { task, stream } = &mut *self;
        ready!(match stream.as_mut().expect("it has just followed") {
            Stream::InRuntime(stream) => Pin::new(stream).poll_read(cx, into),
            Stream::Inline(stream) => read_inline(stream, task, into),
        })?;
        task.count((into.filled().len() - before) / BYTES_PER_UNIT);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        match self.follow_task()? {
            Stream::InRuntime(stream) => Pin::new(stream).poll_write(cx, bytes),
            Stream::Inline(stream) => pending_if_blocked(stream.write(bytes)),
        }
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match self.follow_task()? {
            Stream::InRuntime(stream) => Pin::new(stream).poll_write_vectored(cx, pieces),
            Stream::Inline(stream) => pending_if_blocked(stream.write_vectored(pieces)),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.follow_task()? {
            Stream::InRuntime(stream) => Pin::new(stream).poll_shutdown(cx),
            Stream::Inline(stream) => Poll::Ready(stream.shutdown(Shutdown::Write)),
        }
    }
}
