"""With no fault, a customer stalls a node with payments that time out together, and takes its own packets there without being charged.

The payments are to an account at a node that is down. With --control they time out a second later.
ACCOUNTS says how many accounts it has at the next node.
"""

import json
import os
import threading
import time
from contextlib import suppress

from operators import Network, need
from stalls import Taker
from wire import CONTROL, Client, run

ACCOUNTS, DUST = int(os.environ.get("ACCOUNTS", "3")), 60_000


def case(net: Network) -> tuple[bool, str, str]:
    node, other, gone = net.line(3)
    gone.stop()
    need("the route", lambda: node.pay(other.address, "1").complete)
    taker = Taker(node, other)
    there = [Client(other, f"odd{n}", balance="1") for n in range(ACCOUNTS)]
    waves = 30
    due = time.time() + waves + 5

    def place(name: str, wave: int) -> None:
        order = {"to": gone.address, "amount": "0.00001", "timeout_s": waves + 3 - wave + CONTROL}
        body = "".join(json.dumps(order | {"key": f"{wave}-{n}"}) + "\n" for n in range(DUST // waves)).encode()
        time.sleep(max(0, due - 0.005 - (waves + 3 - wave) - time.time()))
        with suppress(Exception):  # Nobody reads the outcomes.
            other.request("POST", f"/v1/accounts/{name}/batches", body)

    for wave in range(waves):
        for it in there:
            threading.Thread(target=place, args=(it.name, wave), daemon=True).start()
    time.sleep(due - 2.5 - time.time())
    print([line for line in other.run("status").out.splitlines() if "Pending" in line])
    return taker.race(due, spare=1.56, early=0, gap=0.001)


run(case)
