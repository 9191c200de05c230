"""After one short pause of the receiver, a corridor stays at a quarter of its rate, if now and then a payment is turned away.

a - b - c - d. The relays' mirrors are 70 ms of round trip away. a pays d 100 times a second, and once in two seconds to an
account that d does not have. d is paused for 1.5 s. With --control no payment names a missing account.
"""

import re
import signal
import threading
import time

from distance import slow_proxy
from firm import CONTROL, call, open_account, run
from operators import HOST, need


def case(net):
    a, b, c, d = net.line(4, money="100000 USD", hold="10000 USD")
    for relay in (b, c):
        for mirror in relay.folder.glob("mirror-*/tallow.toml"):
            port = int(re.search(r'listen = "[^"]*:(\d+)"', mirror.read_text())[1])
            relay.edit_config(f"{HOST}:{port}", slow_proxy(net, port, 0.035))
        relay.restart()
    shop, _ = open_account(d, "shop")
    need("a payment", lambda: a.pay(d.address, "1").complete)
    for _ in range(30):  # The restarts are forgotten.
        a.pay(d.address, "1")
    ended, busy = threading.Event(), []

    def load(share):
        began, number = time.monotonic(), share
        while not ended.is_set():
            number += 8
            to = shop.replace("shop", "gone") if number % 200 == 0 and not CONTROL else shop
            order = {"key": f"k{number}", "to": to, "amount": "1"}
            if call(a, "POST", "/v1/accounts/main/payments?wait_s=0", order)[0] >= 300:
                busy.append(number)
            time.sleep(max(0, began + number / 100 - time.monotonic()))

    def rate(seconds):
        before = d.balance("shop")
        time.sleep(seconds)
        return int((d.balance("shop") - before) / seconds)

    loaders = [threading.Thread(target=load, args=(share,)) for share in range(8)]
    for loader in loaders:
        loader.start()
    time.sleep(3)
    usual = rate(4)
    d.process.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    d.process.send_signal(signal.SIGCONT)
    rates = [rate(5) for _ in range(5)]
    ended.set()
    for loader in loaders:
        loader.join()
    seen = f"{usual} a second before, and {rates} in each 5 s after; {len(busy)} were refused"
    return sorted(rates)[2] > 0.7 * usual, "the usual rate soon after the pause", seen


run(case)
