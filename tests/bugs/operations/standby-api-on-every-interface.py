"""`init-standby` writes `api.listen = "0.0.0.0:..."`, with no TLS and no warning, if the primary's API is on a private interface.

Only the written config is read. No node is started, and the example addresses are never dialled.
With --control the primary's API is on loopback.
"""

import re
import tomllib

from firm import CONTROL, run
from operators import HOST, Hub, Node


def case(net):
    hub = Hub(net, "york", "init-hub", "york", "--asset=USD:2")
    hub.start()
    a = Node(net, "a", "init", "a", "--hub", hub.invite, "--asset", "USD")
    for number in (2, 3):
        a.edit_config(f"{HOST}:{a.port + number}", f"192.0.2.{number}:7702")
    a.edit_config(f'public_address = "{HOST}:{a.port}"', 'public_address = "198.51.100.1:7700"')
    if not CONTROL:
        a.edit_config(f"{HOST}:{a.port + 1}", "10.0.0.5:7701")
    made = a.must("init-standby", "--address", "198.51.100.2:7700", "--dir", net.folder / "standby")
    print(re.sub(r"\n+", "\n", made.out + made.err))
    primary, standby = (
        tomllib.loads(path.read_text())["api"] for path in (a.config, net.folder / "standby/tallow.toml")
    )
    seen = f"the primary listens on {primary['listen']}, the standby on {standby['listen']}, and the admin token would go to {primary.get('other_urls')}"
    return not standby["listen"].startswith("0.0.0.0"), "the standby's API to be no wider than the primary's", seen


run(case)
