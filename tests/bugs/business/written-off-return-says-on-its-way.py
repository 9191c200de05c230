"""A screening return that was written off whole says "it is still on its way: run this again" for ever, though nothing is.

With --control the return is not abandoned.
"""

import signal

from firm import CONTROL, must, open_account, pay, run
from operators import need


def case(net):
    a, b = net.line(2)
    shop, _ = open_account(a, "shop")
    open_account(b, "buyer", "50")
    must(a, "PUT", "/v1/accounts/shop/screening", {"screened": True})
    receipt = pay(b, "buyer", "order", shop, "50", refundable=True)["id"]
    need("a payment", lambda: a.pay(b.address, "1").complete)
    b.process.send_signal(signal.SIGSTOP)
    order = must(a, "POST", f"/v1/accounts/shop/reviews/{receipt}/return?wait_s=1")["payment"]["order"]
    abandon = f"/v1/accounts/{order['account']}/payments/{order['key']}/abandon"
    if not CONTROL:
        must(a, "POST", abandon)
        advice = a.run("review", "return", receipt, "--account", "shop").last_line
        if "`tallow " not in advice:
            return False, "the command that settles what is in doubt", advice
        command = advice.split("`")[1].split()[1:]
        need("the write-off", lambda: "written off" in a.run(*command, "--write-off").out, 40)
    b.process.send_signal(signal.SIGCONT)
    need("a payment", lambda: a.pay(b.address, "1").complete, 40)
    told = a.run("review", "return", receipt, "--account", "shop")
    state = a.get(f"/v1/accounts/shop/reviews/{receipt}")["state"]
    held = "on its way" not in told.err
    return held, "no word that it is on its way", f"{state}; exit {told.code}, {told.last_line}"


run(case)
