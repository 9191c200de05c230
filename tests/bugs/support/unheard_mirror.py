"""A node and two of its three mirrors start from a snapshot. The other mirror, which has the latest books, comes later."""

import shutil
import time

from journal_rig import Site
from operators import Network, need, within


def start_without_latest(net: Network, control: bool, credits: int) -> Site:
    hub = net.hub("york", "USD:2")
    site = Site(net, hub, mirrors=3).start()
    node, (latest, *others) = site.primary, site.mirrors
    need("a credit", node.credit)
    time.sleep(2.5)
    hub.stop()
    if not control:
        others[1].kill()
    for it in (node, *others):
        shutil.copytree(it.data, it.data.with_name("snapshot"))
    for _ in range(credits):
        need("a credit", node.credit)
        time.sleep(1)
    for it in (node, *site.mirrors):
        it.kill()
    for it in (node, *others):
        shutil.rmtree(it.data)
        it.data.with_name("snapshot").rename(it.data)
        it.start()
    need("the start on the snapshot", node.is_ready)
    latest.start()
    return site


def bring_back_unheard(net: Network, control: bool, credits: int) -> tuple[bool, str]:
    site = start_without_latest(net, control, credits)
    node, (_, *others) = site.primary, site.mirrors
    is_kept = within(10, lambda: "so it is left as it is" in node.log.read_text())

    for it in (node, *site.mirrors):
        it.kill()
    for it in (node, *others):
        shutil.rmtree(it.data)
    node.accept_loss()
    for it in (*site.mirrors, node):
        it.start()
    need("a start from that mirror", node.is_ready)
    return (
        node.balance() == 1 + credits,
        f"expected a balance of {1 + credits} from that mirror: {node.balance()}; it was left alone: {is_kept}",
    )
