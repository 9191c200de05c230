"""A hub is restored twice while its members pay out in a ring and withdraw. Its operator does only what the guide says.

In the end the hub owes just what its bank has, each withdrawal was handed out or given back once, and nothing waits.
With --old-hub or --old-nodes that side runs the previous release. With --control the hub is only restarted.
"""

import random
import sys
import threading
import time
from contextlib import suppress
from decimal import Decimal

from frame import run
from operators import Network, Node, need, within
from programs import PREVIOUS_RELEASE
from restores import back_up_once, has_hub, listed, restore_site

IS_HUB_OLD, ARE_NODES_OLD = "--old-hub" in sys.argv, "--old-nodes" in sys.argv
IS_MIXED = IS_HUB_OLD or ARE_NODES_OLD
MONEY = 100


def case(net: Network, control: bool) -> tuple[bool, str]:
    old = PREVIOUS_RELEASE if IS_MIXED else net.binary
    hubs, nodes_program = (old if is_old else net.binary for is_old in (IS_HUB_OLD, ARE_NODES_OLD))
    net.binary = hubs
    hub = net.hub("york", "USD:2")
    net.binary = nodes_program
    nodes = [net.node(name, hub, f"{MONEY} USD") for name in "abc"]
    net.binary = hubs
    orders: list[tuple[Node, str, dict[str, str]]] = []
    deposits: list[tuple[str, ...]] = []
    handled: dict[str, tuple[str, Decimal]] = {}  # By each withdrawal's key: how it ended, and what the bank paid.
    twice: list[str] = []
    ended, dice = threading.Event(), random.Random(1)

    def send(node: Node, kind: str, order: dict[str, str]) -> object:
        return node.api("POST", f"/v1/accounts/main/{kind}", order)[1].get("state")

    def customers() -> None:
        while not ended.wait(0.02):
            turn = len(orders)
            payer, payee = nodes[turn % 3], nodes[(turn + 1) % 3]
            payout = {"key": f"k{turn}", "amount": str(dice.randint(40, 90)), "to": payee.key, "memo": "main"}
            is_cash = dice.random() < 0.1
            orders.append(
                (payer, "withdrawals", {"key": f"k{turn}", "amount": "1"}) if is_cash else (payer, "payouts", payout)
            )
            with suppress(Exception):  # Its node may be down.
                send(*orders[-1])

    def pay_withdrawals() -> None:
        for it in hub.must("ledger", "withdrawals", "--json").json():
            twice.extend([it["key"]] * (it["key"] in handled and not it["note"]))
            is_paid = it["returns"] is not None or it["number"] % 3 > 0
            name = it["returns"] or it["key"]
            verb, _ = handled.setdefault(name, ("confirm", Decimal(it["amount"])) if is_paid else ("fail", Decimal(0)))
            hub.must("ledger", verb, str(it["number"]), "--reference" if verb == "confirm" else "--reason", name)

    load = threading.Thread(target=customers, daemon=True)
    load.start()
    for node in nodes[:2]:
        back_up_once(hub)
        for customer in ("main", "nobody", "main"):
            key = f"wire-{len(deposits)}"
            deposits.append(("ledger", "deposit", node.invite, "30", "USD", "--customer", customer, "--key", key))
            hub.run(*deposits[-1])
            time.sleep(1)
            pay_withdrawals()
        time.sleep(1)
        node.stop()
        hub.restart() if control else restore_site(hub)
        net.binary = nodes_program
        node.start()
        net.binary = hubs
        need("the nodes", lambda: has_hub(*nodes), 90)
        for deposit in deposits:
            hub.run(*deposit)
        hub.run("restore", "--finish")
    ended.set()
    load.join()

    def faults() -> list[str]:
        pay_withdrawals()
        bank = 3 * MONEY + 30 * len(deposits) - sum(paid for _, paid in handled.values())
        at_hub = sum(Decimal(row["available"]) for _, row in hub.must("ledger", "balances", "--json").json())
        found = [f"the bank has {bank} and the hub {at_hub}"] * (bank != at_hub)
        for node in nodes:
            books = node.get("/v1/books")[0]
            errors = [Decimal(books["owed_in_payouts"]), Decimal(books["equity"]), listed(node)]
            found += [f"{node.name} owes, has and lists {', '.join(map(str, errors))}"] * any(errors)
        return found + [f"{key} was listed again with no warning" for key in twice]

    return within(60, lambda: not faults()), (
        f"expected the books to match the bank after {len(orders)} orders and {len(handled)} withdrawals; saw "
        f"{'; '.join(faults()) or 'that'}"
    )


run(case)
