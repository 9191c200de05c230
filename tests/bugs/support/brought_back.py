"""A node is started from a snapshot of all its copies, and then its latest data folder is brought back alone."""

import shutil
import signal
import time

from journal_rig import Site
from operators import Network, need, within


def bring_back_latest(
    net: Network, control: bool, is_burst: bool = False, is_hub_down: bool = False
) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    site = Site(net, hub).start()
    node, everyone = site.primary, [site.primary, *site.mirrors]

    def stop() -> None:
        time.sleep(2.5)
        for it in everyone:
            it.process.send_signal(signal.SIGTERM if it is node else signal.SIGKILL)
            it.process.wait()

    hub.deposit(site.node, "500 USD")
    time.sleep(2.5)
    if not (control or is_burst):
        site.mirrors[1].kill()
    for it in everyone:
        shutil.copytree(it.data, it.data.with_name("snapshot"))
    for _ in range(5):
        hub.deposit(site.node, "10 USD")
        need("a credit", node.credit)
        time.sleep(0 if is_burst else 1)
    stop()
    if is_hub_down:
        hub.stop()
    for it in everyone:
        it.data.rename(it.data.with_name("latest"))
        it.data.with_name("snapshot").rename(it.data)
        it.start()
    if not is_hub_down:
        need("the halt", lambda: "books are old" in node.log.read_text())
    stop()
    if is_hub_down:
        hub.start()

    shutil.rmtree(node.data)
    node.data.with_name("latest").rename(node.data)
    for it in everyone:
        it.start()
    time.sleep(2)
    stop()
    # A second try, from what was brought back alone.
    for it in site.mirrors:
        shutil.rmtree(it.data)
    node.accept_loss()
    for it in everyone:
        it.start()
    held = within(8, lambda: node.balance() == 555)
    return held, f"expected a balance of 555 from the folder that was brought back: {node.balance()}"
