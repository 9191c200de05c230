"""One client of two shared mirrors sends 8 MB of empty batches, and then 50 KB of requests to drop one batch each.

The mirrors count the batches as no memory, and go through all of them for each request. They serve nobody meanwhile,
so an honest node that uses them cannot commit. With --control the 8 MB are ordinary batches of 2,000 bytes.
"""

import sys
import time

from operators import FLOOD, SetupError, network
from rawlink import blob, resident_mib
from shared_mirrors import extend, share_mirrors

CONTROL = "--control" in sys.argv
COUNT, BATCH = (50, blob(bytes(2000))) if CONTROL else (100_000, b"\0")


def main():
    with network() as net:
        node, callers = share_mirrors(net, net.hub("york", "USD:2"))
        shop, before = node.open_account("shop", "USD"), resident_mib(node.mirrors[0])
        for caller in callers:
            for index in range(80 * FLOOD):
                caller.send(extend(0, index * COUNT, COUNT, BATCH))
        time.sleep(3)
        grown = resident_mib(node.mirrors[0]) - before
        if not node.pay(shop, "1").complete:
            raise SetupError("the first payment failed")
        for caller in callers:
            caller.send(*(extend(base, 80 * FLOOD * COUNT, 0, BATCH) for base in range(1, 3000 * FLOOD + 1)))
        time.sleep(0.5)
        paid = node.pay(shop, "1")
        print(
            f"expected the honest node's payment to complete at once; saw it {paid}; a mirror grew by {grown} MiB for {8 * FLOOD} MB"
        )
        return int(not paid.complete or paid.seconds > 2)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
