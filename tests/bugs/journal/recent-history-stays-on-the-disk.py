"""The days that retention keeps need no store, also after a start on an empty disk. They leave once they are old.

No disk drops anything before some row is old. A review that is still held, and the node's own notes, stay for good. Needs `cc`.
"""

import shutil

from frame import run
from long_history import PAYMENTS, pay_all, share_on_disk
from operators import Clock, Network, need, within

COUNT, DAY_S = 18_000, 86_400


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a, store, away = net.node("a", net.hub("york", "USD:2"), "1000 USD"), net.folder / "store", net.folder / "away"
    to, data, clock = a.open_account("shop", "USD"), a.folder / "data", Clock(a)
    screened = a.open_account("held", "USD")
    a.must("account", "screen", "held")
    held = a.insist("POST", PAYMENTS, {"key": "held", "to": screened, "amount": "1"})[1]["id"]
    clock.set_ahead(20 * DAY_S)
    a.restart()
    pay_all(a, to, range(COUNT))
    a.must("backup", "set", store)
    a.must("backup", "retain", "30")
    seen = {"nothing is old": not within(20, lambda: a.get("/v1/status")["journal"]["backup"]["needs_store"])}
    clock.set_ahead(31 * DAY_S)
    need("a point with an edition", lambda: a.get("/v1/status")["journal"]["backup"]["stock"], 120)
    seen["stays"] = share_on_disk(data / "history/rows") >= 1

    a.stop()
    shutil.rmtree(data)
    a.start()
    need("the rows to come back", lambda: share_on_disk(data / "history/rows") >= 1, 120)
    store.rename(away)
    pay_all(a, to, range(-100, 0))
    need("a recent key without the store", lambda: a.get(f"{PAYMENTS}/key-1."))

    a.stop()
    clock.set_ahead(62 * DAY_S)
    a.start()
    seen["last copy stays"] = not within(3, lambda: share_on_disk(data / "history/rows") < 1)
    away.rename(store)
    need("the rows to leave", lambda: share_on_disk(data / "history/rows") < 0.5, 120)
    store.rename(away)
    pay_all(a, to, range(COUNT, COUNT + 100))
    a.restart()
    since = a.get(f"{PAYMENTS}/key-{COUNT}.")["at"]
    seen["is listed"] = a.api("GET", f"/v1/accounts/main/history?since={since}")[0] == 200
    seen["is old"] = a.api("GET", f"{PAYMENTS}/key-2.")[0] == 503
    seen["is new"] = a.pay(to, "1", 30).complete and held in a.must("review", "list").out
    return all(seen.values()), f"expected all to hold; saw {seen}"


run(case)
