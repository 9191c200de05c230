"""A maker near its limit, with swaps in both directions, loses a swap at a short crash. All nodes are honest.

It may sell 110 EUR and has sold 100. Its last 0.3 s of records never reach the mirrors. In that time it is asked to buy 100 EUR back, and to sell them again.
If both leave, the sale is repeated first after the start, finds room for only 10, and is counted as that.
With --control the purchase is made before the records stop.
"""

import socket
import threading
import time
from contextlib import suppress

from neighbour import lane, link_over_line
from operators import HOST, Feed, Network, link, listen, need, within
from wire import CONTROL, run


def proxy(net: Network, target: int, cut: threading.Event) -> str:
    server = net.cleanup.enter_context(listen(net.ports()))

    def copy(source, sink):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError):
            while data := source.recv(65536):
                if not cut.is_set():
                    sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        with suppress(OSError):
            while True:
                ends = server.accept()[0], socket.create_connection((HOST, target))
                for pair in (ends, ends[::-1]):
                    threading.Thread(target=copy, args=pair, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"{HOST}:{server.getsockname()[1]}"


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    west, east, other = (
        net.node("west", hub, "10000 USD"),
        *(net.node(it, hub, "10000 EUR") for it in ("east", "other")),
    )
    maker, cut = net.maker("maker", hub, "10000 USD", "10000 EUR"), threading.Event()
    Feed(maker, '{"EUR": "1"}')
    for port in (maker.port + 2, maker.port + 3):
        maker.edit_config(f"{HOST}:{port}", proxy(net, port, cut))
    maker.restart()
    terms = {
        "unit": "USD",
        "methods": ["USD@york", "EUR@york"],
        "depth": "100000",
        "loss_budget": "100000",
        "reprice_ms": 20,
    }
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "10000", "EUR": "110"}})
    link(west, maker, "1000 USD@york")
    link(east, maker, "1000 EUR@york")
    link_over_line(net, other, maker, {"EUR@york": {"hold": "1000", "cap": "500", "largest_packet": "100"}}, 0.05)
    sell = lambda: west.pay(east.address, "100", 12, minimum="75", mode="whole")
    buy = lambda: other.pay(west.address, "100", 12, minimum="75", mode="whole")
    for swap in (sell, buy, sell):
        need("an earlier swap", lambda: swap().complete)
    time.sleep(0.3)
    if CONTROL:
        need("the purchase", lambda: buy().complete)
    time.sleep(0.3)
    cut.set()
    began, paying = time.time(), []
    for swap, receiver in ((buy, west), (sell, east))[CONTROL:]:
        before = receiver.balance()
        paying.append(threading.Thread(target=swap))
        paying[-1].start()
        within(0.3, lambda: receiver.balance() > before)  # A swap that is not journalled must not leave.
    maker.stop()
    cut.clear()
    maker.start()
    outage = time.time() - began
    for thread in paying:
        thread.join()
    time.sleep(2)
    lost = {it.name: lane(it, "maker")["earned"] - lane(maker, it.name)["owed"] for it in (west, east)}
    seen = f"after {outage:.1f} s the maker lost {lost['east']:f} EUR and {lost['west']:f} USD"
    return not any(lost.values()), "no drift after an outage under 4 s", seen


run(case)
