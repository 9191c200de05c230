"""A node two hops away sends worthless probes to an account, each naming a method that does not exist.

The receiver keeps a balance for every one of them, for good. With about 33,000, closing that account, once it has
had money and is empty, kills the node. With --config the account is closed by an edit of the config, and the node
then dies at every start until the edit is undone. With --control the probes name the account's real method.
"""

import sys
import time

from floods import honest_payments
from operators import FLOOD, SetupError, need, network, within
from pairs import without_table
from rawlink import Peer, add_neighbour, last_panic, node_id, raw, seal_part, text

CONTROL, PROBES = "--control" in sys.argv, 34_000 * FLOOD
SHOP = f'[node.accounts.shop]\nmethod = "USD@york"\ntoken_sha256 = "{"a" * 52}"'


def dies(node):
    return within(3, lambda: node.process.poll() is not None)


def main():
    with network() as net:
        relay, victim = net.line(2)
        victim.add_settings(SHOP)
        need("the account", lambda: victim.get("/v1/accounts/shop"))
        shop = victim.get("/v1/accounts/shop")["address"]
        spent = {"key": "k", "to": victim.address, "amount": "5"}
        if (
            not relay.pay(shop, "5").complete
            or victim.api("POST", "/v1/accounts/shop/payments", spent)[1]["state"] != "complete"
        ):
            raise SetupError("the shop could not be paid, or could not spend it")
        peer = Peer(relay, add_neighbour(relay))  # It has no money, and no account at the hub.
        agreed, fulfilled, sent = peer.agree_with(victim.key), 0, 0
        with honest_payments(victim):
            while fulfilled < PROBES and sent < 3 * PROBES:
                began, frames = time.monotonic(), []
                for _ in range(200):
                    sent += 1
                    method = "USD.york" if CONTROL else f"X{sent:026}.york"
                    to, secret = peer.destination(f"g.tallow.{text(node_id(raw(victim.key)))}.{method}.shop", agreed)
                    frames.append(
                        peer.prepare("USD@york", [(victim.key, "USD@york")], to, [(0, *seal_part(secret, 0))])
                    )
                peer.send(*frames)
                fulfilled += sum(peer.answers.get(timeout=20)[0] == 3 for _ in frames)
                time.sleep(max(0, began + 0.1 - time.monotonic()))
        peer.close()
        if CONTROL and fulfilled < PROBES:
            raise SetupError(f"only {fulfilled} probes were fulfilled")
        victim.restart()
        rows, sheets = len(victim.get("/v1/accounts/shop")["balances"]), len(victim.get("/v1/books"))
        if "--config" in sys.argv:
            victim.try_settings(without_table("node.accounts.shop"))
        else:
            try:
                victim.api("DELETE", "/v1/accounts/shop")
            except OSError:
                pass
        died, failed_starts = dies(victim), 0
        while died and failed_starts < 3:
            victim.process = net.spawn("node", victim.config, victim.log, {})
            if not dies(victim):
                break
            failed_starts += 1
        if failed_starts == 3:
            victim.start()
        print(
            f"expected at most 1 balance and a node that runs on; saw {rows} balances and {sheets} balance sheets after "
            f"{fulfilled} free probes and a restart; closing the account: "
            + (
                f"the node died ({last_panic(victim)}), and so did the next {failed_starts} starts"
                if died
                else "the node runs on"
            )
        )
        return int(died or rows > 1)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
