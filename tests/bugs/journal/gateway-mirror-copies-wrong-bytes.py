"""With a gateway, a sound mirror writes the wrong bytes into its archive, and confirmed history is lost for good.

The direct connection to mirror 1 stalls during a checkpoint, so the mirrors' logs begin at different batches. The
node is started on a new disk, and adopts mirror 1's. While mirror 1 is then down, payments are confirmed, and
mirror 2 copies them to its archive from the wrong place in its log. The node's disk is lost once more. At no time is
more than one copy empty, old or damaged by a fault. With --control nothing stalls.
"""

import re
import shutil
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
    b, (one, two), gateway = site.primary, site.mirrors, Mirror(net, net.folder / "gateway", site.node.key)
    for key, value in (
        ("clients", "[]"),
        ("gateway_for", f'["{site.node.key}"]'),
        ("partners", endpoints(site.mirrors)),
    ):
        gateway.set(key, value, table=None)
    for mirror in site.mirrors:
        mirror.set("partners", endpoints([gateway]), table=None)
    monitor, direct = f"{HOST}:{net.ports()}", Proxy(net, one.port)
    two.set("monitor", f'{{ listen = "{monitor}", token = "{TOKEN}" }}', table=None)
    b.set("mirrors", f"[{one.endpoint(direct.port)}, {two.endpoint()}]")
    b.set("gateway", gateway.endpoint())
    gateway.start()
    site.start()
    hub.deposit(site.node, "100000 USD")
    to = site.node.open_account("bob", "USD")
    a, c = net.node("a", hub, "10000 USD"), net.node("c", hub, "10000 USD")
    link(a, site.node, "1000 USD")
    link(site.node, c, "1000 USD")
    need("a route", lambda: a.quote(c.address, "1"))

    ended = threading.Event()
    net.cleanup.callback(ended.set)

    def relay():
        while not ended.is_set():
            with suppress(OSError):
                a.pay(c.address, "0.01")

    for _ in range(8):
        threading.Thread(target=relay, daemon=True).start()
    need("the first checkpoint to be nearly due", lambda: 490_000 < log_bytes(monitor), 40)
    direct.is_cut = not control
    need("the checkpoint", lambda: log_bytes(monitor) < 200_000, 5)
    two.kill()
    time.sleep(0.5)
    b.kill()
    ended.set()
    time.sleep(0.3)
    direct.is_cut = False
    shutil.rmtree(b.data)
    two.start()
    b.start()
    need("the start on a new disk", b.is_mirrored)

    one.kill()
    paid, until = [], time.monotonic() + 3.5  # The scrub begins after 5 s.

    def pay(name):
        while time.monotonic() < until:
            with suppress(OSError):
                paid.append(site.node.pay(to, "0.01", key=f"{name}-{time.monotonic()}").complete)

    for name in range(16):
        threading.Thread(target=pay, args=[name], daemon=True).start()
    time.sleep(3.7)
    own, copy = (next(it.data.glob("archive-*")).read_bytes() for it in (b, two))
    wrong = sum(x != y for x, y in zip(own, copy))
    print(f"{wrong} of the {len(copy)} bytes in mirror 2's archive differ; status: {b.journal()['mirrors'][1]}")
    b.kill()
    shutil.rmtree(b.data)
    one.start()
    b.start()
    within(20, lambda: b.process.poll() is not None or b.is_ready())
    seen = f"ready, with {b.balance()}" if b.is_ready() else b.log.read_text().splitlines()[-1]
    return not b.is_ready(), f"expected a restore with {sum(paid)} confirmed payments; seen: {seen}"


run(case)
