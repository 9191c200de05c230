"""With the store down, the approval that replaces a token exits with 4, but its repeat with 0. A restore revives the token.

With --staff it is a staff token, and otherwise a customer's. With --control there is no policy, and both runs exit with 4.
"""

import sys

from frame import run
from operators import Network, need
from restores import has_hub, restore_site
from staffed import Person


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a, thief = net.node("a", hub, "1000 USD"), net.node("thief", hub, "1 USD")
    ann, leaked, fresh = Person(a).hired("ann", "approver"), Person(a), Person(a)
    replace = ("token", "add", "tom", "--role", "payments") if "--staff" in sys.argv else ("account", "token", "main")
    a.must(*replace, "--hash", leaked.hash)
    if not control:
        a.must("policy", "set", "--move", "1000 USD")
    store, away = net.folder / "store", net.folder / "away"
    a.must("backup", "set", store)
    store.rename(away)
    command = (*replace, "--hash", fresh.hash)
    if not control:
        asked = a.run(*command)
        need("the replacement to wait", lambda: asked.code == 7, 0)
        command = ("approve", asked.last_line.split()[-1], "--token", ann.token)
    codes = [a.run(*command).code for _ in range(2)]
    need("the old token to be refused", lambda: leaked.run("balance").code, 0)
    a.stop()
    away.rename(store)
    restore_site(a)
    need("the hub", lambda: has_hub(a), 60)
    theft = leaked.run("payout", thief.key, "1000", "USD", "--memo", "main", "--key", "theft")
    return 0 not in codes or theft.code != 0, (
        f"expected no exit 0 while the store is down; saw {codes}, and after the restore the old token's payout of 1000 "
        f"exit with {theft.code}"
    )


run(case)
