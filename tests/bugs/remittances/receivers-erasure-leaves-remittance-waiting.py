"""A remittance is paid out while its sender's node is down, and the receiver erases old details before that node is back.
The remittance had waited two days for its payee, and the outage lasts seconds. The control erases nothing. Needs `cc`.
"""

from datetime import UTC, datetime, timedelta

from frame import run
from operators import Clock, Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    clocks, to = [Clock(a), Clock(b)], b.open_account("bureau", "USD")
    b.must("account", "pays-out", "bureau")
    a.restart()
    b.restart()
    read = lambda: a.get("/v1/accounts/main/payments/rent")
    a.must("pay", to, "20", "USD", "--atomic", "--payee-name", "Bruno Otieno", "--key", "rent")
    need("its first status", lambda: read().get("status"))
    id, erase = read()["id"], ("erase", "--before", f"{datetime.now(UTC) + timedelta(days=1):%F}", "--yes")
    for clock in clocks:
        clock.set_ahead(2 * 86_400)
    a.stop()
    b.must("remittance", "take", id, "--account", "bureau", "--key", "counter")
    b.must("remittance", "paid-out", id, "--account", "bureau", "--reference", "slip")
    if not control:
        b.must(*erase)
    a.start()
    need("the link", lambda: a.pay(b.address, "1").complete, 60)
    held = within(20, lambda: a.run("payment", "rent", "--refresh") and read()["status"]["state"] == "paid_out")
    cancel, own = a.run("payment", "rent", "--cancel"), a.run(*erase)
    return held, (
        f"expected paid_out after --refresh; saw {read()['status']['state']}. --cancel exits with {cancel.code} "
        f"({cancel.last_line}), and the sender's erase with {own.code} ({own.last_line})"
    )


run(case)
