"""Three nodes pay each other out while their hub goes back three times, and one of them is killed each time.

Some payouts name no account, and some are held and returned. In the end each was credited once or came back, and no
node lacks anything at the hub. With --control the hub keeps its latest data.
"""

import random
import threading
import time
from contextlib import suppress
from decimal import Decimal

from operators import Network, Node, need, within
from restores import has_hub, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    nodes = [net.node(name, hub, "100000 USD") for name in "abc"]
    for node in nodes:
        node.open_account("bob", "USD")
        node.open_account("eve", "USD")
        node.must("account", "screen", "eve")
    orders: list[tuple[Node, Node, dict[str, str]]] = []
    ended, dice = threading.Event(), random.Random(1)

    def pay() -> None:
        while not ended.wait(0.01):
            payer, payee = dice.sample(nodes, 2)
            memo = dice.choices(["bob", "nobody", "eve"], [20, 4, 1])[0]
            order = {"key": f"k{len(orders)}", "amount": str(dice.randint(1, 9)), "to": payee.key, "memo": memo}
            orders.append((payer, payee, order))
            with suppress(Exception):  # Its node may be down.
                payer.api("POST", "/v1/accounts/main/payouts", order)

    def return_reviews() -> None:
        for node in nodes:
            for review in node.must("review", "list", "--json").json():
                node.run("review", "return", review["id"], "--account", "eve")

    payer = threading.Thread(target=pay, daemon=True)
    payer.start()
    for number, node in enumerate(nodes):
        save(hub, f"old{number}")
        hub.start()
        time.sleep(3)
        return_reviews()
        node.stop()
        time.sleep(0.3)
        save(hub, f"latest{number}")
        restore(hub, f"latest{number}" if CONTROL else f"old{number}")
        start_accepting_loss(hub)
        node.start()
        need("the nodes to rejoin", lambda: has_hub(*nodes))
    ended.set()
    payer.join()
    wanted = {
        (node.name, account): Decimal(100000 * (account == "main")) for node in nodes for account in ("main", "bob")
    }
    for node, payee, order in orders:
        need("the order", lambda node=node, order=order: node.api("POST", "/v1/accounts/main/payouts", order)[0] < 300)
        if order["memo"] == "bob":
            wanted[node.name, "main"] -= Decimal(order["amount"])
            wanted[payee.name, "bob"] += Decimal(order["amount"])

    def faults() -> list[str]:
        return_reviews()
        found = []
        for node in nodes:
            errors = [node.balance(account) - wanted[node.name, account] for account in ("main", "bob")]
            books, account = node.get("/v1/books")[0], node.get("/v1/status")["hub_accounts"][0]
            errors += [Decimal(sum) for sum in (books["equity"], books["unbacked"], account.get("to_make_good", 0))]
            found += [f"{node.name} is off by {' '.join(map(str, errors))}"] * any(errors)
        return found

    is_right = within(20, lambda: not faults())
    return is_right, f"each of {len(orders)} payouts to be credited once or come back", "; ".join(faults()) or "that"


run(case)
