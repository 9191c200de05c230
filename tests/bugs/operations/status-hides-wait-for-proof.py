"""While commits wait for proof, `tallow status` does not say what will end the wait, at a node with a standby or at a hub.

One of three mirrors is lost, and another restarts. With --control the node's status is asked of its primary alone.
"""

import sys

from firm import CONTROL, run
from journal_rig import Instance, Process
from operators import HOST, Network, need, within


def case(net: Network) -> tuple[bool, str, object]:
    role, folder = "hub" if "--hub" in sys.argv and not CONTROL else "node", net.folder / "site"
    init = ["init-hub", "--asset=USD:2"] if role == "hub" else ["init", "--hub", net.hub("york", "USD:2").invite]
    places = [f"--{option}={HOST}:{net.ports()}" for option in ("address", "standby", "mirror")]
    net.must(*init, "site", *places, "--dir", folder)
    mirrors = [Process(net, "mirror", config).start() for config in sorted(folder.glob("mirror-*/tallow.toml"))]
    primary = Instance(net, role, folder / "tallow.toml").start()
    Instance(net, role, folder / "standby/tallow.toml").start()
    need("a takeover to be possible", lambda: "takeover is possible" in primary.run("status").out, 60)
    mirrors[2].kill()
    mirrors[1].kill()
    mirrors[1].start()
    said = []

    def names_the_cure() -> bool:
        api = primary.settings.get("api")
        alone = ["--api", f"http://{api['listen']}", "--token", api["admin_token"]] if CONTROL else []
        status = net.run("status", *(alone or ["--config", primary.config]))
        said.append(status.out + status.err)
        return "tallow vouch" in said[-1]

    return within(20, names_the_cure), "`tallow vouch` to be named", repr(said[-1])


run(case)
