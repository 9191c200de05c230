"""A retired hub that is joined again under another name has all its old deposits credited a second time.

Node a has a deposit of 1,000 at york. york is down, and a retires it. york comes back, under the name york2, and a
joins it by its new invite. A node that had sent york an order (--busy) halts at every start instead.
With --control the hub keeps its name.
"""

import sys
import time

from operators import SetupError, need, network


def main() -> int:
    with network() as net:
        lima, york = net.hub("lima", "USD:2"), net.hub("york", "USD:2")
        a = net.node("a", lima, "1 USD")
        a.must("join", york.invite)
        york.deposit(a, "1000 USD")
        if "--busy" in sys.argv:
            a.api("POST", "/v1/accounts/main/withdrawals", {"key": "w", "amount": "1", "method": "USD@york"})
            time.sleep(1)
        york.stop()
        need("york to be retired", lambda: a.run("retire-hub", "york").code == 0)
        if "--control" not in sys.argv:
            york.edit_config('name = "york"', 'name = "york2"')
        york.start()
        print(a.run("join", york.must("invite").out.split()[-1]).last_line)
        time.sleep(3)
        if a.process.poll() is not None:
            a.process = net.spawn("node", a.config, a.log, {})
            time.sleep(3)
            print(f"expected the node to go on; it exits with {a.process.poll()}: {a.log.read_text().splitlines()[-1]}")
            return 1
        rows = {
            row["method"]: row["balance"] for row in a.get("/v1/accounts/main")["balances"] if "york" in row["method"]
        }
        print(f"expected the deposit of 1000 to be credited once; the customer has {rows}")
        return 0 if len(rows) == 1 else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
