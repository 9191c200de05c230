"""The primary moves the backup to a new store, and its standby misses that and takes over. It shows the problem, and the
operator ends it by `backup set` of the old store there. The first instance then takes over, goes to the new store with no
problem shown, and confirms a revocation. A restore from the store that was named last lets the revoked token in.

In the control the operator names the old store at both instances.
"""

import time

from frame import run
from operators import Network, need
from pairs import Pair, call
from restores import destroy


def case(net: Network, control: bool) -> tuple[bool, str]:
    node = net.node("a", net.hub("york", "USD:2"), "100 USD")
    token = node.must("token", "add", "carol", "--json").json()["token"]
    old, new = net.folder / "old", net.folder / "new"
    node.must("backup", "set", old)
    pair = Pair(node)
    first = pair.primary()
    second = 1 - first

    def hand_over(leaver: int) -> None:
        pair.stop(leaver)
        time.sleep(3)
        pair.start(leaver)
        pair.await_standby()
        need("the takeover", lambda: pair.primary() == 1 - leaver, 30)

    net.must("backup", "set", new, "--config", pair.configs[first])
    hand_over(first)
    for instance in (second, first) if control else (second,):
        net.must("backup", "set", old, "--config", pair.configs[instance])
    hand_over(second)
    here = ("--config", pair.configs[first])
    revoked = net.run("token", "revoke", "carol", *here).code
    time.sleep(7)
    problems = [it for it in net.must("status", "--json", *here).json()["problems"] if "backup" in it]
    pair.stop(second)
    pair.stop(first)
    destroy(node)
    node.must("backup", "set", old)
    node.must("restore")
    node.start()
    node.must("restore", "--finish")
    status = call(node.config, "GET", "/v1/accounts/main", token)[0]
    return bool(problems) or revoked != 0 or status == 401, (
        f"expected a problem, an unconfirmed revocation, or 401 after the restore; saw {problems}, exit {revoked}, {status}"
    )


run(case)
