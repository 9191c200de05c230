"""The books that each release stored open with the same figures, the equity too.

A sender, a maker and a receiver have capital, fees, swaps, a credit, a payout and a withdrawal, and have lost a packet.
All are killed and upgraded. With --control they start again on the same release.
"""

import signal
import time
from decimal import Decimal
from pathlib import Path
from typing import Any

from firm import must
from frame import run
from operators import Corridor, Network, Node, await_departure, need, network, within
from programs import FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE
from wire import step

RELEASES = [FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE]
Figures = dict[tuple[str, str, str], Decimal | None]


def sheet_from_parts(node: Node, account: Any) -> dict[str, Any]:
    """The first release shows no balance sheet, but all that one is made of."""
    method, at_hub = account["method"], Decimal(account["available"])
    lanes = [it for peer in node.peers().values() for it in peer["lanes"] if it["method"] == method]
    in_holds = uncaptured = stranded = Decimal()
    for counters in (it["counters"] for it in lanes):
        owed, out = Decimal(counters["owed"]), {name: Decimal(it) for name, it in counters["hold_out"].items()}
        in_holds += out["funded"] - out["released"] - max(owed, out["captured"])
        stranded += max(out["captured"] - owed, 0)
        uncaptured += Decimal(counters["earned"]) - Decimal(counters["hold_in"]["captured"])
    customers = node.balance(asset=method)
    sheet = {"at_hub": at_hub, "in_holds": in_holds, "uncaptured": uncaptured, "stranded": stranded}
    return sheet | {
        "method": method,
        "owed_to_customers": customers,
        "equity": at_hub + in_holds + uncaptured - customers,
    }


def figures(nodes: list[Node]) -> Figures:
    found: Figures = {}
    for node in nodes:
        if node.request("GET", "/v1/books", None)[0] == 404:
            sheets = [sheet_from_parts(node, account) for account in node.get("/v1/status")["hub_accounts"]]
        else:
            sheets = node.get("/v1/books")
        for sheet in sheets:
            sums = {name: it and Decimal(it) for name, it in sheet.items() if name not in ("method", "reconciled")}
            # A start tops its holds up and captures, which only moves money among these three.
            sums["backing"] = sum(sums.pop(name) or Decimal() for name in ("at_hub", "in_holds", "uncaptured"))
            found |= {(node.name, sheet["method"], name): it for name, it in sums.items() if it != 0}
    return found


def lose_a_packet(way: Corridor) -> None:
    """The maker is paused with the receiver's Fulfill unread, until its deadline has passed."""
    order = {"key": "late", "to": way.receiver.address, "amount": "17"}
    way.receiver.process.send_signal(signal.SIGSTOP)
    must(way.sender, "POST", "/v1/accounts/main/payments?wait_s=0", order)
    await_departure([way.sender, way.maker, way.receiver])
    time.sleep(0.3)
    step(way.maker, way.receiver)
    time.sleep(10)
    way.maker.process.send_signal(signal.SIGCONT)
    need("a loss", lambda: Decimal(way.maker.lane(way.receiver)["loss"]), 40)
    need("its end", lambda: way.sender.get("/v1/accounts/main/payments/late")["state"] != "pending", 60)


def trade(net: Network) -> list[Node]:
    way = net.corridor("1000 USD", "100000 KES", '{"KES": "0.00775"}')
    hub, sender, maker, receiver = net.hubs[0], way.sender, way.maker, way.receiver
    hub.must("ledger", "deposit", sender.invite, "700", "USD")
    hub.must("ledger", "deposit", receiver.invite, "5000", "KES")
    sender.must("deposit", "250", "USD", "--key", "cash")
    for amount in ("12.34", "99.99", "0.07"):
        need("a payment", lambda amount=amount: way.pay(amount).complete)
    need("a payment", lambda: sender.pay(maker.address, "3.21").complete)
    sender.must("payout", maker.key, "30", "USD", "--key", "wages")
    must(sender, "POST", "/v1/accounts/main/withdrawals", {"key": "cash-out", "amount": "40"})
    lose_a_packet(way)
    time.sleep(4)
    return [sender, maker, receiver]


def changes(release: Path, control: bool) -> list[str]:
    with network() as net:
        new, net.binary = net.binary, release
        nodes = trade(net)
        before = figures(nodes)
        need(
            "equity in every method", lambda: sum(key[2] == "equity" and bool(it) for key, it in before.items()) == 4, 0
        )
        for owner in [*nodes, *net.hubs]:
            owner.stop()
            owner.stop_mirrors()
        net.binary = net.binary if control else new
        for owner in [*net.hubs, *nodes]:
            owner.launch()
        within(40, lambda: figures(nodes) == before)
        after = figures(nodes)
        return [
            f"{release.name} {it}: {after.get(it)} was {before.get(it)}"
            for it in before | after
            if after.get(it) != before.get(it)
        ]


def case(_net: Network, control: bool) -> tuple[bool, str]:
    changed = [line for release in RELEASES for line in changes(release, control)]
    return not changed, f"expected the same books from each of three releases; saw {changed or 'that'}"


run(case)
