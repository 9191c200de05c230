"""`erase` exits with 0 at a primary that names a store which the backup has left, and a restore brings the details back.

The control names the new store at the standby too. Needs `cc`.
"""

import signal
from datetime import UTC, datetime

from frame import run
from operators import Clock, Network, need
from pairs import Pair
from restores import destroy

PAYMENTS = "/v1/accounts/main/payments"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    to, clock = a.open_account("shop", "USD"), Clock(a)
    a.stop(signal.SIGTERM)
    clock.set_ahead(-2 * 86_400)
    a.start()
    order = {"key": "old", "to": to, "amount": "10", "payer": {"name": "Payer One"}}
    need("the payment", lambda: a.insist("POST", PAYMENTS, order)[1].get("state") == "complete")
    a.stop(signal.SIGTERM)
    clock.set_ahead(0)
    a.start()
    a.must("backup", "set", net.folder / "old")
    pair = Pair(a)
    first = pair.primary()
    for config in pair.configs if control else [pair.configs[first]]:
        net.must("backup", "set", net.folder / "new", "--config", config)
    a.must("handover")
    pair.await_standby()
    serving = pair.configs[1 - first]
    erased = net.run("erase", "--before", f"{datetime.now(UTC):%F}", "--yes", "--config", serving)
    if erased.code:
        return not control, f"erase exited with {erased.code}: {erased.last_line}"
    pair.stop(0)
    pair.stop(1)
    destroy(a)
    a.must("backup", "set", net.folder / "new")
    a.must("restore")
    a.start()
    need("the payment's row", lambda: a.get(f"{PAYMENTS}/old"), 60)
    name = a.get(f"{PAYMENTS}/old")["order"]["payer"]["name"]
    return name == "(erased)", (
        f"expected erase to exit with 4, as a revocation does there, or to last; saw exit 0 with {erased.last_line!r}, "
        f"and after a restore the payer {name!r}"
    )


run(case)
