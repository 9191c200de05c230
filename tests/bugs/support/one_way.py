"""A line whose way back can be held up."""

import socket
import threading

from operators import HOST, Network, listen


def one_way_line(net: Network, target: int, passes: threading.Event) -> int:
    """A port that leads to `target`. What comes back waits for `passes`."""
    port = net.ports()
    server = net.cleanup.enter_context(listen(port))

    def pump(source, sink, wait):
        try:
            while data := source.recv(1 << 16):
                wait()
                sink.sendall(data)
        except OSError:
            pass

    def accept():
        while True:
            try:
                near = server.accept()[0]
                far = socket.create_connection((HOST, target))
            except OSError:
                return
            for arguments in ((near, far, int), (far, near, passes.wait)):
                threading.Thread(target=pump, args=arguments, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return port
