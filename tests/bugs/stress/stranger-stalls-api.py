"""A stranger with no token asks for /v1/openapi.json over and over, on 8 connections, for at most 20 s.

The node builds the document anew each time, on the thread that answers everyone. With --control it asks for /health.
"""

import selectors
import socket
import sys
import threading
import time

from operators import FLOOD, HOST, SetupError, network

PATH, CONNECTIONS = "/health" if "--control" in sys.argv else "/v1/openapi.json", 8 * FLOOD


def flood(port, until):
    requests, ready = f"GET {PATH} HTTP/1.1\r\nHost: node\r\n\r\n".encode() * 1000, selectors.DefaultSelector()
    lines = [socket.create_connection((HOST, port)) for _ in range(CONNECTIONS)]
    for line in lines:
        line.sendall(requests)
        ready.register(line, selectors.EVENT_READ)
    while time.monotonic() < until:
        for key, _ in ready.select(0.1):
            key.fileobj.recv(1 << 20)
    for line in lines:
        line.close()


def main():
    with network() as net:
        node = net.node("a", net.hub("york", "USD:2"), "100 USD")
        shop, until, waits = node.open_account("shop", "USD"), time.monotonic() + 20, []
        stranger = threading.Thread(target=flood, args=(node.port + 1, until))
        stranger.start()
        while time.monotonic() < until:
            waits.append(node.pay(shop, "0.01").seconds)
            time.sleep(0.05)
        stranger.join()
        print(
            f"expected every payment to be answered within 1 s; saw {len(waits)} answered in 20 s, the slowest after {max(waits):.1f} s"
        )
        return int(max(waits) > 3)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
