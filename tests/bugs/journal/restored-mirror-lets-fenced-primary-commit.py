"""A mirror that is put back forgets its promise, so a replaced primary confirms a payment again: the money is spent twice.

The primary is cut off, and the standby takes over and pays out all of bob's 100. Mirror 1 is then put back to a moment
before that. The old primary then reaches that mirror besides its own, which the new primary cannot reach just then.
With --control the mirror keeps its disk.
"""

import shutil
import time

from journal_rig import Proxy, Site, run
from operators import HOST, need, within


def case(net, control):
    site = Site(net, net.hub("york", "USD:2"), standbys=1)
    old, new, (first, second, beside) = site.primary, site.standbys[0], site.mirrors
    proxies = {pair: Proxy(net, pair[1].port) for pair in ((old, first), (old, second), (new, first), (new, beside))}
    for (instance, mirror), proxy in proxies.items():
        instance.config.write_text(instance.config.read_text().replace(f"{HOST}:{mirror.port}", f"{HOST}:{proxy.port}"))
    site.start()
    bob, snapshot = "/v1/accounts/bob", net.folder / "snapshot"
    old.api("PUT", bob, {"method": "USD@york"})
    need("a credit", lambda: old.api("POST", f"{bob}/credits", {"key": "in", "amount": "100"})[0] == 200)

    def pays(instance, key):
        status, body = instance.api(
            "POST", f"{bob}/payments", {"key": key, "to": site.node.address, "amount": "100"}, 3
        )
        return status == 200 and body["state"] == "complete"

    time.sleep(2)
    proxies[old, first].is_cut = proxies[old, second].is_cut = proxies[new, beside].is_cut = True
    first.pause()
    shutil.copytree(first.data, snapshot)
    first.resume()
    need("the takeover", lambda: pays(new, "rent"))
    proxies[new, first].is_cut = True
    first.kill()
    if not control:
        shutil.rmtree(first.data)
        snapshot.rename(first.data)
    first.start()
    time.sleep(0.5)
    proxies[old, first].is_cut = False
    is_twice = within(15, lambda: pays(old, "car"))
    for proxy in proxies.values():
        proxy.is_cut = False
    need(
        "one primary and one standby",
        lambda: old.can_take_over() != new.can_take_over() or old.is_ready() != new.is_ready(),
        40,
    )
    time.sleep(3)
    serving = new if new.is_ready() else old
    kept = [key for key in ("rent", "car") if serving.api("GET", f"{bob}/payments/{key}")[0] == 200]
    return (
        is_twice,
        f"expected one payment of bob's 100; seen: {1 + is_twice} confirmed, and the history later has {kept}",
    )


run(case)
