"""A node that is cut off from its mirrors meets damage in its index. It is then started elsewhere.

The old copy has started again in place, and must not fence the newer copy once the cut heals.
With --control its index is sound.
"""

import shutil

from frame import run
from journal_rig import Instance, Proxy, Site
from operators import HOST, Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    site = Site(net, net.hub("york", "USD:2"))
    old, new = site.primary, Instance(net, "node", net.folder / "elsewhere" / "tallow.toml")
    new.config.parent.mkdir()
    shutil.copy(old.config.with_name("secret.key"), new.config.parent)
    text, api = old.config.read_text(), old.settings["api"]["listen"]
    new.config.write_text(
        text.replace(old.settings["process"]["listen"], f"{HOST}:{net.ports()}").replace(api, f"{HOST}:{net.ports()}")
    )
    proxies = [Proxy(net, mirror.port) for mirror in site.mirrors]
    old.set("mirrors", f"[{', '.join(mirror.endpoint(it.port) for mirror, it in zip(site.mirrors, proxies))}]")
    site.start()

    def repeat() -> bool:
        """Only a key that the index has is sure to be looked up on disk."""
        return old.api("POST", "/v1/accounts/main/credits", {"key": "first", "amount": "1"}, 1)[0] == 200

    need("a credit", repeat)
    site.fill_index(old)
    for proxy in proxies:
        proxy.is_cut = True
    if not control:
        old.damage_index()
        need("the damage to be met", lambda: not repeat() and "starting again" in old.log.read_text())
    need("the newer copy", new.start().credit, 30)
    for proxy in proxies:
        proxy.is_cut = False
    within(30, lambda: old.process.poll() is not None or new.process.poll() is not None)
    seen = [old.process.poll(), new.process.poll(), new.credit()]
    return seen == [6, None, True], f"expected the old copy to exit with 6, and the newer to confirm; saw {seen}"


run(case)
