"""`tallow reload` at a hub's standby says "Reloaded" of a config whose `hub.operator` is not the key in office.

With --control the primary's config is edited and reloaded.
"""

from firm import CONTROL, run
from journal_rig import Instance, Process
from operators import HOST, Network, need, within


def case(net: Network) -> tuple[bool, str, object]:
    folder = net.folder / "york"
    places = [f"--{option}={HOST}:{net.ports()}" for option in ("address", "standby", "mirror")]
    net.must("init-hub", "york", "--asset=USD:2", *places, "--dir", folder)
    for config in folder.glob("mirror-*/tallow.toml"):
        Process(net, "mirror", config).start()
    primary, standby = (Instance(net, "hub", it / "tallow.toml").start() for it in (folder, folder / "standby"))
    need("a takeover to be possible", lambda: "takeover is possible" in primary.run("status").out, 60)
    edited, key = primary if CONTROL else standby, net.must("keygen", folder / "new.key").out.split()[-1]
    edited.set("operator", f'"{key}"', "hub")
    is_refused = within(10, lambda: edited.run("reload").code == 3)
    return is_refused, "the reload to be refused", edited.run("reload").last_line


run(case)
