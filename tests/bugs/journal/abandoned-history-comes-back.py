"""After `accept_loss`, a mirror that returns keeps the abandoned history, and spoils the next restore.

Mirror 2 is down during 6,000 payments. The node's disk is lost and mirror 1 is out of reach, so the operator starts
from mirror 2 with a new mirror and accept_loss, and 20,000 other payments are made. Mirror 1 is put back by a command,
and shows as caught up. Then the node's folder is lost again. With --control mirror 1 is emptied before it returns.
"""

import shutil
import time

from journal_rig import Mirror, Proxy, Site, endpoints, run
from operators import need, within


def case(net, control):
    site = Site(net, net.hub("york", "USD:2")).start()
    node, to, (one, two) = site.primary, site.node.open_account("bob", "USD"), site.mirrors
    pay = lambda name, count: site.node.pay_batch(
        [{"key": f"{name}{n}", "to": to, "amount": "1"} for n in range(count)]
    )
    need("a credit", lambda: node.credit("1000000"))
    pay("early", 40_000)  # So that the scrub needs a while to get to the end.
    time.sleep(1.5)
    two.kill()
    pay("old", 6_000)
    time.sleep(2.5)
    node.kill()
    one.kill()
    shutil.rmtree(node.data)

    new = Mirror(net, net.folder / "new", site.node.key).start()
    two.start()
    node.set("mirrors", endpoints([new, two]))
    node.accept_loss()
    node.start()
    need("the start from mirror 2", node.is_mirrored)
    pay("new", 20_000)
    time.sleep(2.5)

    if control:
        shutil.rmtree(one.data)
    one.start()
    node.use_mirrors([one, two])
    need("mirror 1 to catch up", lambda: one.key in str(node.journal()) and node.is_mirrored())
    time.sleep(2)
    need("a credit", lambda: node.credit("7") and node.is_mirrored())
    further = Proxy(net, two.port)  # A restore reads from the nearer mirror.
    node.set("mirrors", f"[{one.endpoint()}, {two.endpoint(further.port)}]")
    seen = []
    for _ in range(2):
        node.kill()
        shutil.rmtree(node.data)
        node.start()
        within(20, lambda: node.process.poll() is not None or node.is_ready())
        if node.is_ready():
            found = {key: node.api("GET", f"/v1/accounts/main/payments/{key}")[0] for key in ("old5", "new5")}
            return found != {"old5": 404, "new5": 200}, f"expected the new history; seen: {seen} {found}"
        seen.append(node.log.read_text().splitlines()[-1])
    return True, f"expected a restore from two mirrors that had caught up; seen: {seen}"


run(case)
