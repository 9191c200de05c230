"""A customer with its own token asks for one page of its history on 300 connections, and reads the answers slowly.

The node builds and keeps every page in full. With --control the customer reads each answer, and closes its connection.
"""

import http.client
import socket
import sys
import time
from contextlib import suppress

from customer import Customer
from floods import honest_payments
from operators import FLOOD, HOST, SetupError, network
from rawlink import resident_mib

CONTROL, CONNECTIONS = "--control" in sys.argv, 300 * FLOOD


def main():
    with network() as net:
        node = net.node("a", net.hub("york", "USD:2"), "100 USD")
        eve, words = Customer(node, "eve", "1 USD"), "\x01" * 200  # Six bytes each in JSON.
        payer = dict.fromkeys(("name", "address", "country", "date_of_birth", "identifier"), words)
        order = {"to": eve.address, "amount": "0.0001", "memo": words, "payer": payer}
        if not all("payment" in it for it in eve.batch([order | {"key": f"k{index}"} for index in range(500)])):
            raise SetupError("the customer could not pay itself")
        before, lines, peak = resident_mib(node.process), [], 0
        with honest_payments(node):
            for _ in range(CONNECTIONS):
                line = net.cleanup.enter_context(socket.socket())
                if not CONTROL:
                    line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                    lines.append(line)
                line.connect((HOST, eve.port))
                line.sendall(eve.head("GET", "/history?limit=1000"))
                if CONTROL:
                    response = http.client.HTTPResponse(line)
                    response.begin()
                    response.read()
                    line.close()
            heard = dict.fromkeys(lines, b"")
            for _ in range(
                1 if CONTROL else 13
            ):  # Past the 30 s after which a connection that reads nothing is closed.
                time.sleep(3)
                for line in lines:
                    with suppress(BlockingIOError):  # Its page may be waiting for a turn.
                        heard[line] += line.recv(8192, socket.MSG_DONTWAIT)
                peak = max(peak, resident_mib(node.process))
        after = resident_mib(node.process)
        print(
            f"expected memory to stay flat; saw {before} MiB before, {peak} at most, and {after} at the end, for {CONNECTIONS} requests"
        )
        pages = sum(answer.startswith(b"HTTP/1.1 200") for answer in heard.values())
        busy = sum(answer.startswith(b"HTTP/1.1 429") and b'"busy"' in answer for answer in heard.values())
        print(f"expected a page for some, and busy for the rest; saw {pages} pages and {busy} busy, of {len(lines)}")
        return int(after > before + 500 or not (CONTROL or 0 < pages == len(lines) - busy))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
