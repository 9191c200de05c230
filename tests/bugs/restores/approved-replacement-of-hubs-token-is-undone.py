"""Under a policy, a hub confirms the replacement of a staff token before its backup has it, so a restore revives the old one.

The store works throughout. With --store-down it is down, and the approval still exits with 0. With --control there is no
policy, and the replacement waits for the backup.
"""

import sys

from frame import run
from operators import Network, need
from restores import has_hub, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1 USD")
    ann, leaked, fresh = (net.must("token", "new", "--json").json() for _ in range(3))
    hub.must("ledger", "token", "add", "ann", "--role", "approver", "--hash", ann["hash"])
    hub.must("ledger", "token", "add", "tom", "--role", "accounts", "--hash", leaked["hash"])
    if not control:
        hub.must("ledger", "policy", "set", "--credit", "10000 USD")
    store, away = net.folder / "store", net.folder / "away"
    hub.must("backup", "set", store)
    if "--store-down" in sys.argv:
        store.rename(away)

    def steal() -> int:
        deposit = ("deposit", a.invite, "5000", "USD", "--customer", "main", "--key", "theft")
        return hub.run("ledger", *deposit, "--token", leaked["token"]).code

    done = hub.run("ledger", "token", "add", "tom", "--role", "accounts", "--hash", fresh["hash"])
    if not control:
        need("the replacement to wait", lambda: done.code == 7, 0)
        done = hub.run("ledger", "approve", done.last_line.split()[-1], "--token", ann["token"])
    if done.code:
        return True, f"the replacement was not confirmed: {done.last_line}"
    need("the old token to be refused", steal, 0)
    hub.stop()
    if away.exists():
        away.rename(store)
    restore_site(hub)
    need("the node", lambda: has_hub(a), 90)
    code = steal()
    return code != 0, f"expected the replaced token to stay refused; saw exit {code}, and a balance of {a.balance()}"


run(case)
