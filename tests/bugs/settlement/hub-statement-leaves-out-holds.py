"""A hub's statement leaves out what holds have moved, so it does not add up to the balance.

Payments go on while it is read.
"""

from decimal import Decimal
from typing import Any

from firm import run
from operators import Network, link, need


def balance(totals: Any) -> Decimal:
    lines, funded, released, captured = (Decimal(totals[it]) for it in ("lines", "funded", "released", "captured"))
    return lines - funded + released + captured


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "10000 USD"), net.node("b", hub, "10000 USD")
    link(a, b, "1000 USD")
    need("a payment", lambda: a.pay(b.address, "3000", mode="auto").complete)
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
