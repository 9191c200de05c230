"""A token is revoked while the store is down, which exits with 4. It is run again, as advised, once the store is back.

In the control the store stays up, so no repeat is needed.
"""

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, store, away = net.node("a", net.hub("york", "USD:2"), "100 USD"), net.folder / "store", net.folder / "away"
    a.must("token", "add", "carol")
    a.must("backup", "set", store)
    if not control:
        store.rename(away)
        need("exit 4", lambda: a.run("token", "revoke", "carol").code == 4, 0)
        away.rename(store)
        need("the store", lambda: a.run("account", "freeze", "main").code == 0, 60)
    last = a.run("token", "revoke", "carol")
    return last.code == 0, f"expected exit 0; saw {last.code}: {last.last_line}"


run(case)
