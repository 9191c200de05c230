"""While its store is down, a hub refuses to list a withdrawal, but shows it in the day's statement.

The control asks for the plain statement.
"""

from datetime import UTC, datetime

from frame import run
from operators import Network, need
from restores import withdraw_cash


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub, store, day = net.hub("york", "USD:2"), net.folder / "store", f"{datetime.now(UTC):%F}"
    a = net.node("a", hub, "1000 USD")
    hub.must("backup", "set", store)
    store.rename(net.folder / "away")
    withdraw_cash(a, "300")
    need("the list to be refused", lambda: "not_backed_up" in hub.run("ledger", "withdrawals").err)
    hub.run("ledger", "close", day)
    statement = hub.run("ledger", "statement", a.invite, *([] if control else ["--day", day]))
    shown = [" ".join(line.split()) for line in statement.out.splitlines() if "withdrawal 1" in line]
    return not shown, f"expected no withdrawal that the backup lacks; saw exit {statement.code} and {shown}"


run(case)
