"""A hub's statement leaves out what holds have moved, so it does not add up to the balance.

Payments go on while it is read. With --old-hub the hub runs 0873548, and the lines must still be given.
"""

import sys
from decimal import Decimal
from typing import Any

from firm import run
from operators import Network, link, need
from programs import THIRD_RELEASE

OLD_HUB = "--old-hub" in sys.argv


def balance(totals: Any) -> Decimal:
    lines, funded, released, captured = (Decimal(totals[it]) for it in ("lines", "funded", "released", "captured"))
    return lines - funded + released + captured


def case(net: Network) -> tuple[bool, str, str]:
    newest = net.binary
    net.binary = THIRD_RELEASE if OLD_HUB else newest
    hub = net.hub("york", "USD:2")
    net.binary = newest
    a, b = net.node("a", hub, "10000 USD"), net.node("b", hub, "10000 USD")
    link(a, b, "1000 USD")
    need("a payment", lambda: a.pay(b.address, "3000", mode="auto").complete)
    if OLD_HUB:
        page, text = b.get("/v1/hubs/york/statement"), b.must("hub-statement", "york").out
        return len(page["lines"]) == 2 and page["totals"] is None and "upgraded" in text, "lines and a note", text

    b.must("payout", a.key, "250", "USD")
    need("a capture", lambda: any(Decimal(it[1]["captured"]) for it in hub.must("ledger", "holds", "--json").json()))
    net.repeat(0.01, lambda: b.pay(a.address, "7"))
    net.repeat(0.05, lambda: hub.run("ledger", "deposit", b.invite, "1", "USD"))
    wrong = []
    for _ in range(15):
        page = b.get("/v1/hubs/york/statement")
        [totals] = page.get("totals") or [None]
        lines = sum(Decimal(line["amount"]) for line in page["lines"])
        if not totals or (lines, balance(totals)) != (Decimal(totals["lines"]), Decimal(totals["available"])):
            wrong.append(f"lines of {lines} beside {totals}")
    if not wrong:
        [own] = a.must("hub-statement", "york", "--totals", "--json").json()
        [hubs] = hub.must("ledger", "statement", a.invite, "--totals", "--json").json()
        texts = [a.must("hub-statement", "york").out, hub.must("ledger", "statement", a.invite).out]
        wrong += [str(it) for it in (own, hubs) if it["lines"] != "10250.00" or Decimal(it["funded"]) < 3000]
        wrong += [text for text in texts if "INTO HOLDS" not in text]
    return not wrong, "lines and holds that come to the balance", wrong[0] if wrong else "that they do"


run(case)
