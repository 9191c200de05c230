"""One customer shuts a connector to all who come by the same lane, for nothing, by having its own receiver answer R00.

a - b, and b's honest connector passes on what the other network answers. A customer of a sends billionths to its own address there.
Each R00 is listed as unpaid, and counts against the lane from a. After 20,000 it needs only to take the one a second that comes back.
With --control its receiver answers F99.
"""

import threading
import time

from operators import Network
from wire import CONTROL, Btp, Client, Prepare, Receiver, outcome, pay, plain, reject, route, run, told


def case(net: Network) -> tuple[bool, str, str]:
    first, last = net.line(2)
    receiver, connector, thief = Receiver(), Client(last, "connector"), Client(first, "odd", balance="0.01")
    route("g.bank", connector, first)
    line, own, ended = Btp(connector), Btp(thief), threading.Event()
    net.cleanup.callback(ended.set)

    def carry() -> None:
        while not ended.is_set() and (message := line.read(300))[0]:
            prepare = Prepare.decode(message[2])
            is_odd = prepare.to == "g.bank.odd"
            line.respond(message[1], reject("F99" if CONTROL else "R00") if is_odd else receiver.answer(prepare))

    def burst(count: int) -> list[str]:
        for number in range(count):
            own.ask(number, plain("g.bank.odd", "0.000000001"))
        return [outcome(own.read(20)[2])[:3] for _ in range(count)]

    def keep_up() -> None:
        try:
            while not ended.is_set():
                burst(1)
                time.sleep(0.005)
        except OSError:
            pass

    threading.Thread(target=carry, daemon=True).start()
    began = time.monotonic()
    for _ in range(110):
        burst(200)
    took = time.monotonic() - began
    threading.Thread(target=keep_up, daemon=True).start()
    paid = [
        pay(first, {"key": f"k{n}", "amount": "50", "timeout_s": 10} | receiver.details(f"g.bank.b{n}"), 30)
        for n in range(4)
    ]
    complete = sum(it["state"] == "complete" for it in paid)
    return (
        complete == 4,
        "another customer's payments through the connector are complete",
        f"{complete} of 4 are; the last: {told(paid[-1])}; the flood took {took:.0f} s, and its sender still has {thief.balance()}",
    )


run(case)
