"""Without standbys, a mirror that is put back lets a fenced copy of a node confirm a credit, which is then lost.

The hub is down. The node is cut off, and is started again on another machine. One mirror is put back to before that. The
first copy then reaches that mirror alone, while the second is frozen. With --control the mirror keeps its disk.
"""

import shutil
import time

from frame import run
from journal_rig import Instance, Proxy, Site
from operators import HOST, Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    site = Site(net, hub)
    old, mirror, folder = site.primary, site.mirrors[0], net.folder / "elsewhere"
    folder.mkdir()
    for name in ("tallow.toml", "secret.key"):
        shutil.copy(site.node.folder / name, folder)
    new, port = Instance(net, "node", folder / "tallow.toml"), net.ports()
    for offset in (0, 1):
        new.config.write_text(new.config.read_text().replace(f":{site.node.port + offset}", f":{port + offset}"))
    proxies = [Proxy(net, it.port) for it in site.mirrors]
    for proxy in proxies:
        site.node.edit_config(f"{HOST}:{proxy.target}", f"{HOST}:{proxy.port}")
    site.start()
    need("a credit", old.credit)
    time.sleep(2)
    hub.stop()
    for proxy in proxies:
        proxy.is_cut = True
    mirror.pause()
    snapshot = shutil.copytree(mirror.data, net.folder / "snapshot")
    mirror.resume()
    need("the second copy", new.start().credit)
    new.pause()
    mirror.kill()
    if not control:
        shutil.rmtree(mirror.data)
        snapshot.rename(mirror.data)
    mirror.start()
    proxies[0].is_cut = False
    confirms = within(15, old.credit)
    return not confirms, f"expected the fenced copy to confirm nothing; it confirmed a credit: {confirms}"


run(case)
