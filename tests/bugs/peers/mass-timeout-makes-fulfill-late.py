"""With no fault, a customer stalls a node with payments that time out together, and takes its own packets there without being charged.

The payments are to an account at a node that is down. With --control they time out a second later.
ACCOUNTS says how many accounts it has at the next node.
"""

import json
import os
import threading
import time
from contextlib import suppress

from neighbour import lane
from operators import Network, need
from wire import CONTROL, Btp, Client, Prepare, fulfill, outcome, plain, run

COUNT, EACH, ACCOUNTS, DUST = 40, 10, int(os.environ.get("ACCOUNTS", "3")), 60_000


def case(net: Network) -> tuple[bool, str, str]:
    node, other, gone = net.line(3)
    gone.stop()
    need("the route", lambda: node.pay(other.address, "1").complete)
    here, taker = Client(node, "odd", balance=str(COUNT * EACH)), Client(other, "odd")
    there = [Client(other, f"odd{n}", balance="1") for n in range(ACCOUNTS)]
    outward, inward = Btp(here), Btp(taker)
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
    for number in range(COUNT):
        outward.ask(number, plain(taker.address, EACH, due + 1.56 - time.time()))
    real = [inward.read(2) for _ in range(COUNT)]
    need("the real packets in time", lambda: all(it[0] == 6 for it in real) and time.time() < due - 0.1, 0)
    for index, (_, number, packet) in enumerate(real):
        while time.time() < due + index * 0.001:
            pass
        inward.respond(number, fulfill(Prepare.decode(packet).data))
    began = time.time()
    other.get("/v1/status")
    stood = time.time() - began
    told = [outcome(outward.read(10)[2])[:3] for _ in range(COUNT)]
    time.sleep(8)
    return (
        here.balance() + taker.balance() <= COUNT * EACH,
        f"a client that paid in {COUNT * EACH} has no more than that",
        (
            f"the node stood for {stood:.2f} s; {told.count('Ful')} Fulfills, {told.count('R00')} R00; it has {here.balance()} "
            f"here and {taker.balance()} there; the honest lane shows a loss of {lane(node, other.name)['loss']}"
        ),
    )


run(case)
