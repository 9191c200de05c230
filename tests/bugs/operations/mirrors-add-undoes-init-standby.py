"""`mirrors add` between `init-standby` and its restart drops the third mirror from the config, so the node does not start.

With --control the spare is added after the restart.
"""

import signal

from frame import run
from operators import HOST, Network, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "100 USD")
    folder = net.folder / "spare"
    made = net.must("init-mirror", "--address", f"{HOST}:{net.ports()}", "--client", a.key, "--dir", folder).out
    spare = next(line.split()[-1] for line in made.splitlines() if line.startswith("Mirror"))
    net.spawn("mirror", folder / "tallow.toml", folder / "log", {})
    a.must("init-standby", "--address", f"{HOST}:{net.ports()}", "--dir", a.folder / "standby")
    a.start_mirrors()
    is_added = not control and a.run("mirrors", "add", spare, "--spare").code == 0
    a.stop(signal.SIGTERM)
    a.launch()
    is_up = within(15, a.ready)
    if is_up and not is_added:
        a.must("mirrors", "add", spare, "--spare")
    return is_up, f"expected the node to start; saw exit {a.process.poll()}: {a.log.read_text().splitlines()[-1][:130]}"


run(case)
