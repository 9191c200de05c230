"""One payment to a peer that has just hung moves the other lanes' floors into its hold, where they stay.

Node a has a capital of 1,000 and four peers, so each lane's floor is 62.50. Peer b hangs, and a customer tries to pay it
970. The node takes the other lanes down to 10.00 each for that. b never comes back, and payments of 50 to the live
peers fail from then on. With --control nobody tries to pay b.
"""

import signal
import sys
import time

from operators import SetupError, network


def main() -> int:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "9000 USD")
        a.must("capital", "USD", "--set", "1000")
        b, *others = peers = [net.node(name, hub, "9000 USD") for name in "bcde"]
        for peer in peers:
            a.add_peer(peer, "2400 USD")
            peer.add_peer(a, "2400 USD")
        time.sleep(18)  # Nodes release nothing in their first 15 s.
        b.process.send_signal(signal.SIGSTOP)
        if "--control" not in sys.argv:
            a.api(
                "POST",
                "/v1/accounts/main/payments?wait_s=3",
                {"key": "k", "to": b.address, "amount": "970", "timeout_s": 2},
            )
        b.stop()
        time.sleep(25)
        lanes = [a.lane(peer)["sendable"] for peer in peers]
        outcome = a.pay(others[0].address, "50", 20)
        print(f"expected each live lane to keep 62.50; the lanes have {lanes}, and a payment of 50 was {outcome}")
        return 0 if outcome.complete else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
