"""A customer sends worthless packets to itself on 3 BTP connections that it does not read, and rejects each on a fourth.

Each 41 KB Reject waits in the node, up to 16,384 for each connection. As many again stay after all are closed.
With --control the customer reads its answers.
"""

import os
import socket
import sys
import threading
import time
from contextlib import suppress

from customer import Customer
from floods import honest_payments
from operators import FLOOD, HOST, SetupError, network, within
from rawlink import oer, oer_uint, resident_mib

CONTROL = "--control" in sys.argv
UPGRADE = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
REJECT = b"\x0e" + oer(b"F99" + oer(b"") + oer(b"x" * 8191) + oer(bytes(32767)))


def message(kind, id, *entries):
    packet = (
        bytes([kind])
        + id
        + oer(oer_uint(len(entries)) + b"".join(oer(name) + b"\0" + oer(data) for name, data in entries))
    )
    return b"\x82\xfe" + len(packet).to_bytes(2, "big") + bytes(4) + packet


def connect(eve):
    line = socket.create_connection((HOST, eve.port))
    line.sendall(eve.head("GET", "/btp", UPGRADE))
    line.recv(999)
    line.sendall(message(6, bytes(4), (b"auth", b""), (b"auth_token", eve.token.encode())))
    line.recv(99)
    return line


def reject_all(line, rejected):
    file = line.makefile("rb")
    while len(head := file.read(2)) == 2:
        packet = file.read(head[1] if head[1] < 126 else int.from_bytes(file.read(2), "big"))
        if head[0] == 0x82 and packet[0] == 6:
            line.sendall(message(1, packet[1:5], (b"ilp", REJECT)))
            rejected.append(None)


def read_all(line):
    while line.recv(1 << 20):
        pass


def main():
    with network() as net:
        node = net.node("a", net.hub("york", "USD:2"), "100 USD")
        eve, before, rejected, sent = Customer(node, "eve", "1 USD"), resident_mib(node.process), [], 0
        *senders, newest = lines = [connect(eve) for _ in range(3 * FLOOD + 1)]
        threading.Thread(target=reject_all, args=(newest, rejected), daemon=True).start()
        for line in senders if CONTROL else ():
            threading.Thread(target=read_all, args=(line,), daemon=True).start()
        prepare, until = (
            b"\x0c" + oer(bytes(8) + b"20991231235959999" + bytes(32) + oer(eve.address.encode()) + b"\0"),
            time.monotonic() + 8 * FLOOD,
        )
        with honest_payments(node):
            while sent < 48_000 * FLOOD and time.monotonic() < until:
                for line in senders:
                    # So many connections leave enough unread to be closed.
                    with suppress(ConnectionError if FLOOD > 1 else ()):
                        line.sendall(b"".join(message(6, os.urandom(4), (b"ilp", prepare)) for _ in range(250)))
                        sent += 250
                within(2, lambda: len(rejected) >= sent)
        if len(rejected) < 750:  # So many fill what an account may leave unread.
            raise SetupError(f"only {len(rejected)} packets went round")
        peak = resident_mib(node.process)
        for line in lines:
            with suppress(OSError):
                line.shutdown(socket.SHUT_RDWR)
            line.close()
        time.sleep(45)  # A kept answer is worth nothing after 35 s.
        after = resident_mib(node.process)
        print(
            f"expected memory to stay flat; saw {before} MiB before, {peak} after {len(rejected)} packets, and {after} 45 s after the last connection closed"
        )
        return int(max(peak, after) > before + 400)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
