"""`tallow review return` says that the rest was written off when the operator charges the part of it that is in doubt.

It says that the rest may have arrived and needs another address, but that was never sent, and the same command sends it.
With --control the return is not abandoned.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from firm import CONTROL, must, open_account, pay, run
from operators import Network, need


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2, hold="20 USD")
    shop, _ = open_account(a, "shop")
    open_account(b, "buyer", "50")
    must(a, "PUT", "/v1/accounts/shop/screening", {"screened": True})
    receipt = pay(b, "buyer", "order", shop, "50", refundable=True, mode="auto")["id"]
    command = ("review", "return", receipt, "--account", "shop")
    need("a payment", lambda: a.pay(b.address, "1").complete)
    b.process.send_signal(signal.SIGSTOP)
    order = must(a, "POST", f"/v1/accounts/shop/reviews/{receipt}/return?wait_s=20")["payment"]["order"]
    charge = ("payment", order["key"], "--account", order["account"], "--abandon", "--charge")
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(a.run, *command)
        time.sleep(1)
        if not CONTROL:
            need("the charge", lambda: "Abandoned" in a.run(*charge).out, 40)
        b.process.send_signal(signal.SIGCONT)
        told = waiting.result()
    need("the rest", lambda: a.run(*command).code == 0, 40)
    return "written off" not in told.err, "no word of a write-off", f"exit {told.code}, {told.last_line}"


run(case)
