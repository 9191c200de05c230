"""Once a lost standby has been replaced by `init-standby`, a mirror's restart while another is down stops all commits.

A node has four mirrors and a standby. The standby's machine is lost, and a new standby is added as the guide says.
`status` shows no problem. One mirror is lost, and 2 s later another restarts with its disk.
With --three it has three mirrors. With --control the first standby is not lost.
"""

import re
import signal
import sys
import time

from frame import run
from operators import HOST, Network, need, within
from pairs import Pair, new_mirror

MIRRORS = 3 if "--three" in sys.argv and "--control" not in sys.argv else 4
LIST = r"(?ms)^mirrors = \[.*?^\]"


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "100 USD")
    pair = Pair(a)
    if MIRRORS == 4:
        a.edit_config("mirrors = [", f"mirrors = [{new_mirror(a, 2)[0]},")
        pair.configs[1].write_text(re.sub(LIST, re.search(LIST, a.config.read_text())[0], pair.configs[1].read_text()))
        net.must("mirrors", "apply", "--config", pair.configs[pair.primary()])
        net.must("mirrors", "save", "--config", pair.configs[1 - pair.primary()])
    need("the mirrors", lambda: [m["caught_up"] for m in pair.journal()["mirrors"]] == [True] * MIRRORS)
    time.sleep(2)
    if not control:
        pair.stop(1)
        folder = a.folder / "new-standby"
        a.must("init-standby", "--address", f"{HOST}:{net.ports()}", "--dir", folder)
        pair.configs[1] = folder / "tallow.toml"
        pair.start(1)
        pair.stop(0, signal.SIGTERM)
        pair.start(0)
        pair.await_standby()
    time.sleep(2)
    need("a status with no problem", lambda: a.must("status", "--json").json()["problems"] == [])

    a.mirrors[0].kill()
    time.sleep(2)
    a.must("deposit", "1", "USD")
    a.mirrors[1].kill()
    a.mirrors[1].wait()
    net.spawn("mirror", a.folder / "mirror-2/tallow.toml", a.log.with_suffix(".mirrors"), {})
    time.sleep(3)
    held = within(25, lambda: a.run("deposit", "1", "USD", "--key", "after").code == 0)
    return (
        held,
        f"expected commits to go on, with the primary, the standby and {MIRRORS - 1} mirrors up; a credit went through: {held}",
    )


run(case)
