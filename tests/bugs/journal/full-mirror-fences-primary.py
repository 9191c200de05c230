"""With one mirror's disk full, a 3 s break in the primary's connections takes both instances down.

The primary goes on committing with the mirror on its machine and the other one, and says that no takeover is possible. When its
connections are closed, the full mirror stops saying that it is full. So the standby fences the primary, and then cannot
start. With --control the disk is not filled. The disk is a tmpfs that only the mirror sees, so this needs `unshare`.
With --spare a spare stands by, and the break comes before it has replaced the mirror.
"""

import os
import subprocess
import sys
import time
import uuid

from journal_rig import Proxy, Site, run
from operators import need, within


def case(net, control):
    site = Site(net, net.hub("york", "USD:2"), standbys=1, spares=int("--spare" in sys.argv))
    node, standby, full = site.primary, site.standbys[0], site.mirrors[0]
    proxies = [Proxy(net, mirror.port) for mirror in site.mirrors]
    node.set(
        "mirrors", "[" + ", ".join(it.endpoint(by.port) for it, by in zip(site.mirrors, proxies, strict=True)) + "]"
    )

    beside = Proxy(net, site.mirrors[2].port)
    standby.config.write_text(standby.config.read_text().replace(f":{beside.target}", f":{beside.port}"))

    def start_on_small_disk():
        full.data.mkdir(exist_ok=True)
        small = 'mount -t tmpfs -o size=48m,mode=700 small "$0" || exit 99; exec "$1" mirror --config "$2"'
        command = ["unshare", "-rm", "sh", "-c", small, full.data, net.binary, full.config]
        with full.log.open("wb") as log:
            full.process = subprocess.Popen(command, env=net.environment, stdout=log, stderr=log)
        net.cleanup.callback(full.process.wait)
        net.cleanup.callback(full.process.kill)

    full.start = start_on_small_disk
    site.start()
    to = site.node.open_account("bob", "USD")
    need("a credit", lambda: node.credit("1000000"))

    def pay():
        return site.node.pay_batch([{"key": uuid.uuid4().hex, "to": to, "amount": "1"} for _ in range(50)])

    if not control:
        disk = f"/proc/{full.process.pid}/root{full.data}"
        free = os.statvfs(disk)
        with open(f"{disk}/other-files", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, free.f_bavail * free.f_frsize - 1_500_000)
        need("the mirror to refuse", lambda: pay() and any(it["refusal"] for it in node.journal()["mirrors"]))
        beside.has_ended = True  # Or the standby could do without the full mirror.
        need("the primary to rule a takeover out", lambda: not node.can_take_over())
    need("the primary to go on", node.credit)

    for proxy in proxies:
        proxy.has_ended = True
    time.sleep(3)
    for proxy in proxies:
        proxy.has_ended = False
    serves = within(25, lambda: node.credit(timeout=1) or standby.credit(timeout=1))
    return not serves, (
        f"expected an instance to serve once the connections were back; seen: one served within 25 s: {serves}; "
        f"the standby's log ends: {standby.log.read_text().splitlines()[-1]}"
    )


run(case)
