"""A relay whose machine is suspended for 45 s sends a long-dead packet again, and a STREAM receiver takes it twice.

Linux's monotonic clock stands still in a suspend. Here the relay gets SIGSTOP, and a preloaded shim takes the time that it
was stopped off that clock. Its wall clock stays right. Needs `cc`.
With --control it is stopped as long, and its monotonic clock runs on.
"""

import signal
import time
from decimal import Decimal

import operators
from journal_rig import Proxy, run
from operators import HOST, Clock, await_departure, need
from wire import pay, told

operators.CLOCK_SHIM = operators.CLOCK_SHIM.replace("CLOCK_REALTIME", "CLOCK_MONOTONIC")


def case(net, control):
    a, b, c = net.line(3)
    ways = [Proxy(net, c.port), Proxy(net, b.port)]
    for node, peer, way in ((b, c, ways[0]), (c, b, ways[1])):
        entry = node.get("/v1/settings")["peers"][peer.name]
        node.put(f"/v1/peers/{peer.name}", entry | {"address": f"{HOST}:{way.port}"})
    monotonic = Clock(b)
    b.restart()
    c.put("/v1/accounts/shop", {"method": "USD@york", "interledger": {"spsp": True}})
    details = c.api("POST", "/v1/accounts/shop/spsp")[1]
    order = {
        "key": "bill",
        "to": details["destination_account"],
        "shared_secret": details["shared_secret"],
        "sole_payer": True,
    }
    order |= {"amount": "1000", "packet": "5", "minimum": "990", "timeout_s": 600}
    time.sleep(16)  # A node treats re-sent bundles with more care for 15 s after its start.
    pay(a, order, 0)
    need("the payment to begin", lambda: c.balance("shop") > 0)
    c.process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    await_departure([a, b, c], 1)
    b.process.send_signal(signal.SIGSTOP)
    for way in ways:  # A machine that is suspended receives nothing.
        way.is_cut = True
    time.sleep(0.05)
    c.process.send_signal(signal.SIGCONT)
    time.sleep(45)
    for way in ways:
        way.is_cut = False
    monotonic.set_ahead(0 if control else -45)
    b.process.send_signal(signal.SIGCONT)
    need("the payment to end", lambda: pay(a, order, 1)["state"] != "pending", 60)
    end, took = pay(a, order, 0), c.balance("shop")
    most = Decimal(end["delivered"]) + Decimal(end["in_doubt"])
    return took > most, f"expected the shop to have at most {most}, with what is in doubt; seen: {took}; {told(end)}"


run(case)
