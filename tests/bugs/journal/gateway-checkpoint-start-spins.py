"""A node with a gateway never starts again if it crashes after its own connections to the mirrors stalled for 3 s.

A checkpoint's new base travels only on the direct connections, while later batches reach the mirrors through the
gateway. The next start then fetches the log again and again for ever. With --control nothing stalls.
"""

import re
import threading
import time
import urllib.request
from contextlib import suppress

from journal_rig import Mirror, Proxy, Site, endpoints, run
from operators import DIRECT, HOST, link, need, within

TOKEN = "a-token-for-the-metrics"


def log_bytes(monitor):
    request = urllib.request.Request(f"http://{monitor}/metrics", headers={"Authorization": f"Bearer {TOKEN}"})
    return float(re.search(r"(?m)^tallow_\w*log_bytes (\S+)", DIRECT.open(request).read().decode())[1])


def case(net, control):
    hub = net.hub("york", "USD:2")
    site = Site(net, hub, "b")
    b, gateway = site.primary, Mirror(net, net.folder / "gateway", site.node.key)
    for key, value in (
        ("clients", "[]"),
        ("gateway_for", f'["{site.node.key}"]'),
        ("partners", endpoints(site.mirrors)),
    ):
        gateway.set(key, value, table=None)
    for mirror in site.mirrors:
        mirror.set("partners", endpoints([gateway]), table=None)
    monitor = f"{HOST}:{net.ports()}"
    site.mirrors[0].set("monitor", f'{{ listen = "{monitor}", token = "{TOKEN}" }}', table=None)
    direct = [Proxy(net, mirror.port) for mirror in site.mirrors]
    b.set("mirrors", f"[{', '.join(mirror.endpoint(way.port) for mirror, way in zip(site.mirrors, direct))}]")
    b.set("gateway", gateway.endpoint())
    gateway.start()
    site.start()
    hub.deposit(site.node, "10000 USD")
    a, c = net.node("a", hub, "10000 USD"), net.node("c", hub, "10000 USD")
    link(a, site.node, "1000 USD")
    link(site.node, c, "1000 USD")
    need("a route", lambda: a.quote(c.address, "1"))

    ended, paid = threading.Event(), []
    net.cleanup.callback(ended.set)

    def pay():
        while not ended.is_set():
            with suppress(OSError):
                paid.append(a.pay(c.address, "0.01").complete)

    for _ in range(8):
        threading.Thread(target=pay, daemon=True).start()
    need("a first checkpoint", lambda: any(it.stat().st_size for it in b.data.glob("archive-*")), 40)
    time.sleep(0.5)
    need("the next to be nearly due", lambda: 480_000 < log_bytes(monitor) < 520_000, 40)
    for way in direct:
        way.is_cut = not control
    time.sleep(3)
    b.kill()
    ended.set()
    time.sleep(0.3)
    for way in direct:
        way.is_cut = False

    b.start()
    started = within(30, b.is_ready)
    seen = "it did" if started else f"after 30 s it waits for {b.journal()['waiting_for']}"
    if not started:
        b.kill()
        b.start()
        seen += f"; ready after another restart: {within(10, b.is_ready)}"
    return (
        not started,
        f"expected the relay of {sum(paid)} payments to start, with all three copies sound; seen: {seen}",
    )


run(case)
