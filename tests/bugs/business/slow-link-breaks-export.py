"""`tallow export history` stops partway with `busy` over a link of 8 Mbit/s, though nobody else uses the node.

The command asks for six pages at once. The node now holds one of four turns until a page has been *sent*, and refuses a
request that has waited 10 s for one. --control lifts the link's limit. The second release passes with the limit.
"""

import socket
import threading
import time
import tomllib

from firm import CONTROL, run
from operators import HOST, listen

ROWS, BYTES_PER_S = 60_000, 1_000_000
PAYER = {"name": "Acme Trading Ltd", "address": "14 Moi Avenue, Nairobi", "country": "KE", "identifier": "P051234567X"}


def slow_link(net, target):
    """A proxy whose connections share one rate towards the client, and that loses nothing."""
    server, wire = net.cleanup.enter_context(listen(net.ports())), threading.Lock()
    free_at = [0.0]

    def copy(source, sink, is_slow):
        try:
            while data := source.recv(16384):
                if is_slow:
                    with wire:
                        free_at[0] = until = max(free_at[0], time.monotonic()) + len(data) / BYTES_PER_S
                    time.sleep(max(0, until - time.monotonic()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def accept():
        while True:
            client, _ = server.accept()
            node = socket.socket()
            # Loopback would otherwise buffer megabytes, which no such link does.
            node.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
            node.connect(target)
            for ends in ((client, node, False), (node, client, not CONTROL)):
                threading.Thread(target=copy, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://{HOST}:{server.getsockname()[1]}"


def case(net):
    a, b = net.line(2)
    made = 0
    while made < ROWS:
        order = {"to": b.address, "amount": "0.01", "memo": "Wages for May 2027, Nairobi office", "payer": PAYER}
        outcomes = a.pay_batch([order | {"key": f"wage-{made}-{n}-{time.time_ns()}"} for n in range(2000)])
        made += sum("payment" in outcome for outcome in outcomes)
    api = tomllib.loads(a.config.read_text())["api"]
    url = slow_link(net, (HOST, int(api["listen"].split(":")[1])))
    began = time.monotonic()
    output = net.run("export", "history", "--api", url, "--token", api["admin_token"])
    rows = output.out.count(",sent,")
    return (
        output.code == 0 and rows == made,
        f"exit 0 and {made} payments",
        f"exit {output.code} after {time.monotonic() - began:.0f} s, {rows} payments. {output.err.strip()}",
    )


run(case)
