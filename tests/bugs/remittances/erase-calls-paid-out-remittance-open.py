"""A remittance is paid out while its sender's node is down for over a day, so that the receiver stops telling it.
The sender then erases. In the control it first runs `payment --refresh`. Needs `cc`, and takes over two minutes.
"""

import time
from datetime import UTC, datetime, timedelta

from frame import run
from operators import Clock, Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    clocks, to = [Clock(a), Clock(b)], b.open_account("bureau", "USD")
    b.must("account", "pays-out", "bureau")
    a.restart()
    b.restart()
    read = lambda: a.get("/v1/accounts/main/payments/rent")
    a.must("pay", to, "20", "USD", "--atomic", "--payee-name", "Bruno Otieno", "--key", "rent")
    need("its first status", lambda: read().get("status"))
    id = read()["id"]
    a.stop()
    b.must("remittance", "take", id, "--account", "bureau", "--key", "counter")
    b.must("remittance", "paid-out", id, "--account", "bureau", "--reference", "slip")
    for clock in clocks:
        clock.set_ahead(2 * 86_400)
    time.sleep(135)  # Its seven tries.
    a.start()
    need("the link", lambda: a.pay(b.address, "1").complete, 60)
    if control:
        a.must("payment", "rent", "--refresh")
    erased = a.run("erase", "--before", f"{datetime.now(UTC) + timedelta(days=1):%F}", "--yes")
    return erased.code == 0, f"expected exit 0, as it is paid out; saw {erased.code}: {erased.last_line}"


run(case)
