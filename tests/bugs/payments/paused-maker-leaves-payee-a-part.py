"""A payment of 50,000 USD over three lanes of 1,000 leaves a part with the payee if its maker pauses.

It is made five times: the maker pauses at the start, early, midway and late, and then not at all.
With --firm each pays a firm quote. With --old-receiver the receiver runs 0873548.
"""

import sys
import time
from decimal import Decimal
from typing import Any

from firm import must, run
from operators import Feed, Network, Node, link, need, within
from programs import PREVIOUS_RELEASE, THIRD_RELEASE

FIRM, OLD_RECEIVER = "--firm" in sys.argv, "--old-receiver" in sys.argv
AMOUNT, FUNDS, PAYMENTS = "50000", Decimal(60_000), "/v1/accounts/amina/payments"


def corridor(net: Network) -> tuple[Node, Node, Node]:
    york, nairobi = net.hub("york", "USD:2"), net.hub("nairobi", "KES:0")
    sender, newest = net.maker("sender", york, "100000 USD"), net.binary
    relays = [net.node(f"relay{number}", york, "10000 USD") for number in range(3)]
    # Only a maker of the previous release talks to both.
    net.binary = PREVIOUS_RELEASE if OLD_RECEIVER else newest
    maker = net.maker("maker", york, "100000 USD")
    Feed(maker, '{"KES": "0.00775"}')
    maker.restart()
    net.binary = newest
    maker.must("join", nairobi.invite)
    nairobi.must("ledger", "deposit", maker.invite, "20000000", "KES")
    limits = {"USD": "200000", "KES": "20000000"}
    terms = {"unit": "USD", "methods": ["USD@york", "KES@nairobi"], "depth": "100000", "loss_budget": "10000"}
    maker.put("/v1/maker", terms | {"position_limits": limits})
    sender.put("/v1/trusted-makers", {"makers": [maker.get("/v1/status")["id"]]})
    for relay in relays:
        link(sender, relay, "1000 USD")
        link(relay, maker, "1000 USD@york")
    sender.open_account("amina", "USD")
    sender.must("deposit", str(FUNDS), "USD", "--account", "amina")
    sender.must("account", "fee", "amina", "--fixed", "2 USD", "--share", "0.5%")
    sender.must("budget", "set", "10000", "USD")
    net.binary = THIRD_RELEASE if OLD_RECEIVER else newest
    receiver = net.node("receiver", nairobi, "2000000 KES")
    net.binary = newest
    link(maker, receiver, "500000 KES@nairobi")
    return sender, maker, receiver


def order(sender: Node, key: str, to: str, amount: str = AMOUNT) -> dict[str, Any]:
    need("a price", lambda: sender.quote(to, "1"))
    terms = {"key": key, "to": to, "amount": amount}
    quote = {"quote": must(sender, "POST", "/v1/accounts/amina/quotes", terms)["id"]} if FIRM else {"mode": "atomic"}
    return terms | quote | {"timeout_s": 300}


def stop_at(sender: Node, maker: Node, receiver: Node, to: str, sent: int) -> str:
    """What was wrong, if anything."""
    new, path = order(sender, f"stop-{sent}", to), f"{PAYMENTS}/stop-{sent}"
    must(sender, "POST", f"{PAYMENTS}?wait_s=0", new)
    while Decimal((payment := sender.get(path))["sent"]) < sent and payment["state"] == "pending":
        time.sleep(0.002)
    must(maker, "POST", "/v1/maker/adjustments", "pause")
    time.sleep(0.3)
    if receiver.balance("juma"):
        return f"the payee has {receiver.balance('juma')} of {sender.get(path)}"
    payment = must(sender, "POST", f"{path}/cancel?cover=true")
    if payment["state"] != "returning" or new["key"] not in sender.must("returns").out:
        return f"it is not listed as returning: {payment}"
    must(maker, "POST", "/v1/maker/adjustments", "resume")
    within(120, lambda: sender.get(path)["state"] == "returned")
    balances = (sender.balance("amina"), sender.balance(), receiver.balance("juma"))
    return "" if balances == (FUNDS, 100_000, 0) else f"balances of {balances} after {sender.get(path)}"


def case(net: Network) -> tuple[bool, str, str]:
    sender, maker, receiver = corridor(net)
    to = receiver.open_account("juma", "KES")
    if OLD_RECEIVER:
        small, large = (must(sender, "POST", PAYMENTS, order(sender, it, to, it)) for it in ("200", AMOUNT))
        quotes = [{"key": "q", "to": to, "amount": it} for it in ("200", AMOUNT)]
        says_why = all("earlier release" in str(sender.api("POST", "/v1/accounts/amina/quotes", it)) for it in quotes)
        seen = (small["state"], large["state"], large["attempts"], says_why, sender.balance("amina"))
        return seen == ("complete", "failed", 0, True, FUNDS - 200), "only what fits one bundle to move", str(seen)

    expected = "all or nothing, and every cent back"
    for sent in (1, 5_000, 25_000, 44_000):
        if wrong := stop_at(sender, maker, receiver, to, sent):
            return False, expected, wrong
    payment = must(sender, "POST", f"{PAYMENTS}?wait_s=90", order(sender, "whole", to))
    lines = [
        node.get(f"/v1/accounts/{name}/statement")["lines"]
        for node, name in ((sender, "amina"), (receiver, "juma"), (sender, "main"))
    ]
    kinds = [[line["kind"] for line in it] for it in lines]
    [income], [budget] = sender.get("/v1/income")["methods"], sender.get("/v1/budgets")
    held = (
        (payment["state"], sender.balance("amina")) == ("complete", FUNDS - Decimal(AMOUNT))
        and receiver.balance("juma") == Decimal(payment["delivered"])
        and (not FIRM or receiver.balance("juma") % 1 == 0)
        and kinds
        == [
            ["sent"] + ["return", "sent"] * 4 + ["credit"],
            ["received"],
            ["fee"] + ["reversal", "fee"] * 4 + ["credit"],
        ]
        and Decimal(income["customer_fees"]) == Decimal(payment["fee"])
        and Decimal(budget["lost"]) == max(-Decimal(income["underwriting"]), 0)
    )
    return held, expected, f"{payment['state']}, {payment['delivered']} delivered, lines {kinds}, {budget}"


run(case)
