"""Five customers together shut a connector to all who come by the same lane, by having their own receiver answer R00.

Each uses up its quarter of the lane's allowance of unpaid packets, and then takes what comes back. With --control only three do.
"""

import threading
import time
from contextlib import suppress

from frame import run
from operators import Network
from wire import Btp, Client, Prepare, Receiver, pay, plain, reject, route, told


def case(net: Network, control: bool) -> tuple[bool, str]:
    first, last = net.line(2)
    receiver, connector, ended = Receiver(), Client(last, "connector"), threading.Event()
    senders = [Btp(Client(first, f"odd{n}", balance="0.01")) for n in range(3 if control else 5)]
    route("g.bank", connector, first)
    line = Btp(connector)
    net.cleanup.callback(ended.set)

    def answer() -> None:
        while not ended.is_set() and (message := line.read(60))[0]:
            prepare = Prepare.decode(message[2])
            line.respond(message[1], reject("R00") if prepare.to == "g.bank.odd" else receiver.answer(prepare))

    def each_sends(count: int) -> None:
        for sender in senders:
            for number in range(count):
                sender.ask(number, plain("g.bank.odd", "0.000000001"))
            for _ in range(count):
                sender.read(20)

    def go_on() -> None:
        with suppress(OSError):
            while not ended.wait(0.005):
                each_sends(1)

    threading.Thread(target=answer, daemon=True).start()
    for _ in range(28):
        each_sends(200)
    threading.Thread(target=go_on, daemon=True).start()
    time.sleep(1)
    orders = [{"key": f"k{n}", "amount": "50", "timeout_s": 5} | receiver.details(f"g.bank.b{n}") for n in range(4)]
    paid = [pay(first, order, 10) for order in orders]
    complete = sum(it["state"] == "complete" for it in paid)
    return (
        complete == 4,
        f"expected another customer's 4 payments to complete; {complete} do, the last: {told(paid[-1])}",
    )


run(case)
