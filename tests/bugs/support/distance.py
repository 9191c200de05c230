"""Puts a process far away."""

import queue
import socket
import threading
import time
from contextlib import suppress

from operators import HOST, Network, listen


def slow_proxy(net: Network, target: int, delay: float) -> str:
    """Returns the address of a proxy to the port `target`, which delays each direction."""
    server = net.cleanup.enter_context(listen(net.ports()))
    spawn = lambda work, *arguments: threading.Thread(target=work, args=arguments, daemon=True).start()

    def write(chunks: queue.Queue[tuple[float, bytes]], sink: socket.socket) -> None:
        with suppress(OSError):
            while (chunk := chunks.get())[1]:
                time.sleep(max(0, chunk[0] - time.monotonic()))
                sink.sendall(chunk[1])
            sink.shutdown(socket.SHUT_RDWR)

    def read(source: socket.socket, sink: socket.socket) -> None:
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        spawn(write, chunks := queue.Queue(), sink)
        with suppress(OSError):
            while data := source.recv(65536):
                chunks.put((time.monotonic() + delay, data))
        chunks.put((0, b""))

    def accept() -> None:
        with suppress(OSError):
            while True:
                near, far = server.accept()[0], socket.create_connection((HOST, target))
                spawn(read, near, far)
                spawn(read, far, near)

    spawn(accept)
    return f"{HOST}:{server.getsockname()[1]}"
