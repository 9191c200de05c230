"""After `accept_loss`, deposits that the lost books had sent back reach their customers too.

amina's 600 are held for review at the snapshot, and then returned. The old books start while the hub is down, and their operator
releases them. carol is closed after the snapshot, so her 70 go back. The old books credit them until they read the refund.
With --control both went back before the snapshot.
"""

import time

from frame import run
from operators import Network, need
from restores import restore, save, start_accepting_loss


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "2000 USD")
    for name in ("amina", "carol"):
        a.open_account(name, "USD")
    a.must("account", "screen", "amina")

    def deposit(amount: str, name: str) -> int:
        return hub.run("ledger", "deposit", a.invite, amount, "USD", "--customer", name, "--key", name).code

    def snapshot() -> None:
        save(a, "old")
        a.start()

    deposit("600", "amina")
    need("the review", lambda: a.get("/v1/reviews")["reviews"])
    review = (a.get("/v1/reviews")["reviews"][0]["id"], "--account", "amina")
    if not control:
        snapshot()
    a.must("review", "return", *review)
    a.must("account", "remove", "carol")
    need("the returns", lambda: deposit("600", "amina") == deposit("70", "carol") == 3)
    if control:
        a.must("account", "add", "carol", "USD", "--reopen")
        snapshot()
    hub.stop()
    restore(a, "old")
    start_accepting_loss(a)
    a.run("review", "release", *review)
    a.api("POST", "/v1/accounts/amina/withdrawals", {"key": "cash", "amount": "600"})
    hub.start()
    need("the hub", lambda: a.get("/v1/books")[0]["reconciled"])
    time.sleep(2)
    histories = {name: a.get(f"/v1/accounts/{name}/history")["entries"] for name in ("amina", "carol")}
    credited = [name for name, entries in histories.items() if any("credit" in entry for entry in entries)]
    at_hub, held = a.get("/v1/books")[0]["at_hub"], a.get("/v1/reviews")["reviews"]
    return (credited, float(at_hub), held) == ([], 2000, []), (
        f"expected no credit, no review, and main's 2000 at the hub; saw credits for {credited}, {len(held)} held, and {at_hub}"
    )


run(case)
