"""A paused primary that wakes to over 64 API clients may abort (SIGABRT) instead of becoming the standby.

Each round pauses the primary with 20 requests under way, lets 50 more wait for it once the standby has taken over,
and wakes it. It is a race, so rounds go on for up to 105 s. With --control there are 5 and 50.
"""

import socket
import time
from contextlib import ExitStack

from journal_rig import Site, run
from operators import HOST, need


def ask(api, path):
    connection = socket.create_connection((HOST, int(api["listen"].split(":")[1])))
    connection.sendall(f"GET {path} HTTP/1.0\r\nAuthorization: Bearer {api['admin_token']}\r\n\r\n".encode())
    return connection


def case(net, control):
    site = Site(net, net.hub("york", "USD:2"), standbys=1).start()
    old, new, takeovers, deadline = site.primary, site.standbys[0], 0, time.monotonic() + 105
    while time.monotonic() < deadline:
        api, takeovers = old.settings["api"], takeovers + 1
        with ExitStack() as clients:
            for _ in range(5 if control else 20):
                clients.enter_context(ask(api, "/ready"))
            old.pause()
            need("a takeover", lambda: new.is_ready() and new.credit())
            for _ in range(50):
                clients.enter_context(ask(api, "/v1/accounts/main/history"))
            time.sleep(0.05)
            old.resume()
            need("the woken one to stand by or exit", lambda: old.process.poll() is not None or new.can_take_over())
        if old.process.poll() is not None:
            panic = next((line for line in old.log.read_text().splitlines() if "Cannot drop" in line), "")[:66]
            return (
                True,
                f"expected it to become the standby; seen: exit {old.process.poll()} at takeover {takeovers}: {panic}",
            )
        old, new = new, old
    return False, f"expected the woken primary to become the standby; seen: it did, {takeovers} times"


run(case)
