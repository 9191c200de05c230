"""`tallow erase` takes the payers and payees of earlier days from every view, and nothing else. Needs `cc`."""

import json
import shutil
from datetime import UTC, datetime, timedelta

from approvers import require_approval, waiting
from frame import run
from operators import Clock, Network, Node

PAYMENTS = "/v1/accounts/main/payments"


def names_shown(node: Node) -> set[str]:
    paths = [f"/v1/accounts/{account}/{view}" for account in ("main", "shop") for view in ("history", "statement")]
    shown = json.dumps([node.get(path) for path in [*paths, f"{PAYMENTS}/0", "/v1/actions", "/v1/approvals"]])
    return {name for name in ("Amina", "Bruno", "Chen", "Dora") if name in shown}


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    to, clock = a.open_account("shop", "USD"), Clock(a)
    a.restart()
    old, new = (
        {"key": str(key), "to": to, "amount": "10", "payer": {"name": payer}, "payee": {"name": payee}}
        for key, (payer, payee) in enumerate([("Amina", "Bruno"), ("Chen", "Dora")])
    )
    a.insist("POST", PAYMENTS, old)
    erase = ("erase", "--before", f"{datetime.now(UTC) + timedelta(days=1):%F}")
    seen = {"not today": a.run(*erase, "--yes").code != 0}
    clock.set_ahead(2 * 86_400)
    a.insist("POST", PAYMENTS, new)
    seen["not unasked"] = a.run(*erase).code != 0 and len(names_shown(a)) == 4

    a.must(*erase, "--yes")
    seen["erased"] = names_shown(a) == {"Chen", "Dora"}
    a.stop()
    shutil.rmtree(a.folder / "data")
    a.start()
    seen["at the mirrors"] = names_shown(a) == {"Chen", "Dora"}
    seen["key stays used"] = a.insist("POST", PAYMENTS, old)[1].get("state") == "complete" and a.balance("shop") == 20

    require_approval(a)
    a.insist("POST", PAYMENTS, old | {"key": "waits"})
    clock.set_ahead(4 * 86_400)
    erase = ("erase", "--before", f"{datetime.now(UTC) + timedelta(days=3):%F}", "--yes")
    seen["not past an approval"] = waiting(a) in a.run(*erase).err
    a.must("reject", waiting(a))
    a.must(*erase)
    seen["all erased"] = not names_shown(a)
    return all(seen.values()), f"expected all to hold; saw {seen}"


run(case)
