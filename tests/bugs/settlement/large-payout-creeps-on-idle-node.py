"""A funded payout stays pending on an idle node that is short, even once all of its money is back in the hub account.

A node has 600 USD, all its customer's, and three idle peers with holds of up to 1,000. The customer withdraws 400,
590 or all 600 (one node for each). There is no fault. With --control each node also has 3,000 of its own.
"""

import sys
import time

from operators import SetupError, network, within

PATIENCE_S = 60

try:
    with network() as net:
        hub = net.hub("york", "USD:2")
        peers = [net.node(name, hub, "9000 USD") for name in "bcd"]
        nodes = {amount: net.node(f"a{amount}", hub, "600 USD") for amount in ("400", "590", "600")}
        for node in nodes.values():
            if "--control" in sys.argv:
                hub.must("ledger", "deposit", node.invite, "3000", "USD")
            for peer in peers:
                node.add_peer(peer, "1000 USD")
            for peer in peers:
                peer.add_peer(node, "1000 USD")
        time.sleep(17)  # Nodes release nothing in their first 15 s.

        def pending():
            time.sleep(0.3)
            path = "/v1/accounts/main/withdrawals"
            answers = {
                amount: node.api("POST", path, {"key": "w", "amount": amount})[1] for amount, node in nodes.items()
            }
            return {amount: answer for amount, answer in answers.items() if answer["state"] != "paid"}

        began = time.monotonic()
        within(PATIENCE_S, lambda: not pending())
        stuck = [
            f"{amount} is {answer['state']} (waits_for {answer['waits_for']}) with {books['at_hub']} at the hub and {books['in_holds']} in holds"
            for amount, answer in pending().items()
            for books in nodes[amount].get("/v1/books")
        ]
        print(
            f"expected: all paid within seconds; after {time.monotonic() - began:.0f} s: {'; '.join(stuck) or 'all paid'}"
        )
        sys.exit(1 if stuck else 0)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
