"""A payment to a wallet, made just before the site was lost, is paid again when it is repeated after `restore --finish`.

With --store-down the store is gone, and `backup off` lets it leave. It is then repeated before `--finish`, beside a
new one, and neither may go until the operator has said which is which.
"""

import sys
import time

from frame import run
from operators import Network, need
from outside import wallet_behind_a_peer
from restores import restore_site


def case(net: Network, _control: bool) -> tuple[bool, str]:
    (a, wallet), store, away = wallet_behind_a_peer(net), net.folder / "store", net.folder / "away"
    a.must("backup", "set", store)
    before = a.balance()
    if is_down := "--store-down" in sys.argv:
        store.rename(away)
        a.must("backup", "off")
    first = a.pay(wallet.address, "40", 30, key="rent", mode="auto")
    a.stop()
    if is_down:
        away.rename(store)
    restore_site(a)
    a.edit_config("[api]", "[api]\nprivate_pointers = true")
    a.restart()
    for key, amount, timeout_s in [("rent", "40", 30), ("new", "2", 2)] if is_down else []:
        order = {"key": key, "to": wallet.address, "amount": amount, "mode": "auto", "timeout_s": timeout_s}
        a.insist("POST", "/v1/accounts/main/payments?wait_s=0", order)
    a.must("restore", "--finish")
    a.restart()
    if is_down:
        time.sleep(4)
        if (got := sum(wallet.got.values())) != 40 or "--undecided" not in a.must("status").out:
            return False, f"expected both to wait, and `status` to say so; the wallet got {got} for a payment of 40"
        listed = a.must("restore", "--undecided").out.splitlines()
        for option, key in [("--charge", "rent"), ("--send", "")]:
            (net.folder / "list").write_text("\n".join(line for line in listed if key in line))
            a.must("restore", option, net.folder / "list")
        need("the new one", lambda: a.get("/v1/accounts/main/payments/new")["state"] == "complete")
    again, got, due = (
        a.pay(wallet.address, "40", 30, key="rent", mode="auto"),
        sum(wallet.got.values()),
        40 + 2 * is_down,
    )
    is_charged = not is_down or before - a.balance() == due
    return first.complete and got == due and is_charged, (
        f"expected the wallet to get {due}; it got {got} for {before - a.balance()}: {first}, and then {again}"
    )


run(case)
