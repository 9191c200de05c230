"""After the hub's operator key is rotated, the old key still takes what lies in its account at the hub.

A member pays the hub's operator 500 (say its fees). The key is rotated as rotating-keys.md says. The old key is then the
`secret.key` of an ordinary node, which funds a hold with the 500 and pays it to another member.
With --control that node is not started, and the old key only tries `tallow ledger withdraw`.
"""

import shutil
import time
import tomllib
from decimal import Decimal

from firm import CONTROL, run
from operators import Node, within


def case(net):
    hub = net.hub("york", "USD:2")
    member, friend = net.node("member", hub, "1000 USD"), net.node("friend", hub, "1 USD")
    old = tomllib.loads(hub.config.read_text())["hub"]["operator"]
    member.must("payout", old, "500", "USD", "--key", "fees")
    leaked = net.folder / "leaked"
    leaked.mkdir()
    for name in ("tallow.toml", "secret.key", "operator.key"):
        shutil.copy(hub.folder / name, leaked)

    hub.replace_operator()

    def left():
        return sum(Decimal(row[1]["available"]) for row in hub.must("ledger", "balances", old, "--json").json())

    refused = net.run("ledger", "withdraw", old, "500", "USD", "--config", leaked / "tallow.toml")
    print(f"the old key's withdrawal: exit {refused.code}, {refused.last_line}")
    if not CONTROL:
        (net.folder / "old").mkdir()
        shutil.copy(leaked / "operator.key", net.folder / "old" / "secret.key")
        node = Node(net, "old", "init", "old", "--hub", hub.invite)
        node.start()
        node.must("deposit", "500", "USD")
        node.add_peer(friend, "500 USD")
        friend.add_peer(node, "500 USD")
        if within(10, lambda: node.quote(friend.address, "1")):
            print(node.run("pay", friend.address, "500", "USD", "--auto", "--timeout", "10").out.splitlines()[:1])
    time.sleep(2)
    seen = (left(), friend.balance() - 1)
    return seen == (500, 0), "500 left under the old key, and 0 paid away", f"{seen[0]} left, and {seen[1]} paid away"


run(case)
