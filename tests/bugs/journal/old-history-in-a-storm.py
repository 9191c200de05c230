"""History that moves to the store, and is then erased, keeps its sums and keys under faults. Needs `cc`."""

import itertools
import json
import os
import time
from collections import Counter
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Any

from frame import run
from operators import Clock, Network, need
from restores import restore_site
from storm import RECORD, SECONDS, Record, Site, check, draws, note, nudge, repeating, verdict

# Enough for two editions of the index, after which the oldest history leaves the disk.
OLD, NEW = 36_000, 24_000
MAIN = "/v1/accounts/main"


def order(number: int, to: str) -> Any:
    name = ("Amina " if number < OLD else "Chen ") + draws(str(number)).randbytes(120).hex()
    party = {"name": name, "account": name}
    return {"key": str(number), "to": to, "amount": "1", "memo": "m" * 250, "payer": {"name": name}, "payee": party}


def gist(payment: Any) -> Any:
    return {"id": payment.get("id"), "state": payment.get("state"), "has_name": "Amina" in json.dumps(payment)}


@check(lambda record: record["reads"][0].update(status=404))
def an_old_key_gives_its_payment_or_503(record: Record) -> Iterable[object]:
    reads = [it for it in record["reads"] if it["status"] not in (429, 503)]
    return [it for it in reads if (it["status"], it["id"], it["state"]) != (200, record["paid"][it["key"]], "complete")]


@check(lambda record: record["views"][0]["sent"].pop())
def the_history_has_each_payment_once(record: Record) -> Iterable[object]:
    for view, kind in itertools.product(record["views"], ("sent", "received")):
        got, due = Counter(view[kind]), Counter(list(record["paid"].values())[: view["count"]])
        yield from (got - due) + (due - got)


@check(lambda record: nudge(record["views"][-1], "balance"))
def no_key_pays_twice(record: Record) -> Iterable[object]:
    return [(it["balance"], it["count"]) for it in record["views"] if Decimal(it["balance"]) != it["count"]]


@check(lambda record: record["views"][-1].update(old_names=1))
def only_erasure_takes_names_and_for_good(record: Record) -> Iterable[object]:
    began, ended = record["erasure"]
    for it in record["views"]:
        if (it["old_names"], it["new_names"]) != (2 * OLD * (it["t"] < began), 2 * (it["count"] - OLD)):
            yield it["old_names"], it["new_names"], it["count"]
    reads = [it for it in record["reads"] if it["status"] == 200]
    yield from (it for it in reads if (it["asked"] > ended if it["has_name"] else it["t"] < began))


def case(net: Network, control: bool) -> tuple[bool, str]:
    node = net.node("a", net.hub("york", "USD:2"), "1000000 USD")
    to, clock, store = node.open_account("shop", "USD"), Clock(node), net.folder / "store"
    site, rng, numbers = Site(node), draws("clients"), itertools.count()
    node.must("backup", "set", store)
    node.must("backup", "retain", "30")
    RECORD["paid"] = {}

    def pay(count: int) -> None:
        for it in site.batch(f"{MAIN}/batches", [order(number, to) for number in itertools.islice(numbers, count)]):
            RECORD["paid"][it["payment"]["order"]["key"]] = it["payment"]["id"]

    def read() -> None:
        body, asked = order(rng.randrange(OLD), to), time.time()
        request = rng.choice([(f"GET {MAIN}/payments/{body['key']}", None), (f"POST {MAIN}/payments", body)])
        status, answer = site.ask(*request, gives_up=lambda: True)
        note("reads", key=body["key"], status=status, asked=asked, **gist(answer or {}))

    def lose_store() -> None:
        note("faults", fault="store down")
        away = store.rename(net.folder / "away")
        time.sleep(rng.uniform(0.5, 3))
        away.rename(store)
        time.sleep(rng.uniform(3, 9))

    def look() -> None:
        rows = {"sent": site.history("main", "sent"), "received": site.history("shop", "received")}
        texts = [json.dumps(it) for it in itertools.chain(*rows.values())]
        old, new = (sum(name in text for text in texts) for name in ("Amina ", "Chen "))
        ids = {kind: [it["id"] for it in entries] for kind, entries in rows.items()}
        note("views", **ids, old_names=old, new_names=new, count=len(RECORD["paid"]), balance=site.balance("shop"))

    def dropped_mib() -> int:
        files = [os.stat(it) for it in site.instances[0].data.glob("history/rows")]
        return sum(it.st_size - it.st_blocks * 512 for it in files) >> 20

    faults = [] if control else [site.suffer, lose_store]
    for _ in range(OLD // 1000):
        pay(1000)
    clock.set_ahead(40 * 86_400)
    with repeating(read, *faults):
        for _ in range(NEW // 1000):
            pay(1000)
    with repeating(read, lambda: pay(20)):
        need("history to leave the disk", lambda: dropped_mib() > 8, 90)
        dropped = dropped_mib()
        with repeating(*faults):
            time.sleep(SECONDS / 2)
    look()
    with repeating(read, lambda: pay(20), *faults):
        began = time.time()
        erase = ("erase", "--before", f"{datetime.now(UTC) + timedelta(days=20):%F}", "--yes")
        need("the erasure, which a starting node refuses", lambda: site.command(*erase).code == 0, 120)
        RECORD["erasure"] = [began, time.time()]
        time.sleep(SECONDS / 2)
    look()
    now = time.time() + clock.offset
    need("a backup of it all", lambda: site.get("/v1/journal")["backup"]["stored_at"] > now * 1000, 60)
    restore_site(node)
    look()
    node.must("backup", "verify")
    reads = dict(Counter(it["status"] for it in RECORD["reads"]))
    return verdict(f"{len(RECORD['paid'])} payments, {dropped} MiB left the disk, old keys got {reads}")


run(case)
