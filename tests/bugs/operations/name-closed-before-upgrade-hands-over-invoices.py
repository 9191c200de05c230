"""An account that was closed under 4724764 opens without `--reopen` after the upgrade, with its former owner's invoices.

With --control it is closed after the upgrade.
"""

import signal

from frame import run
from operators import Network, carries, need
from programs import SECOND_RELEASE


def case(net: Network, control: bool) -> tuple[bool, str]:
    new, net.binary = net.binary, SECOND_RELEASE
    a, b = net.line(2)
    address = a.open_account("shop", "USD")
    invoice = a.must("invoice", "add", "5", "USD", "--account", "shop", "--json").json()["id"]
    if not control:
        a.must("account", "remove", "shop")
    a.stop(signal.SIGTERM)
    net.binary = new
    a.start()
    b.restart()
    if control:
        a.must("account", "remove", "shop")
    need("the link", lambda: carries(b, a))
    added = a.run("account", "add", "shop", "USD").code
    paid = b.run("pay", address, "6", "USD", "--deliver", "5", "--invoice", invoice, "--timeout", "5").code
    return (
        added != 0 and paid != 0,
        f"expected the name to be refused; `account add` gave {added}, and paying the former owner's invoice {paid}",
    )


run(case)
