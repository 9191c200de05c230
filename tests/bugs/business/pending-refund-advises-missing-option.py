"""A refund that is still pending says to run the command again with --key, which `tallow refund` does not take.

--control leaves the payer's node running.
"""

import re
import signal

from firm import CONTROL, open_account, pay, run


def case(net):
    a, b = net.line(2)
    shop, _ = open_account(a, "shop")
    receipt = pay(b, "main", "order", shop, "20", refundable=True)["id"]
    a.pay(b.address, "1")
    if not CONTROL:
        b.process.send_signal(signal.SIGSTOP)
    first = a.run("refund", receipt, "--account", "shop")
    b.process.send_signal(signal.SIGCONT)
    advised = [word for key in re.findall(r'--key "(.*)"', first.err) for word in ("--key", key)]
    again = a.run("refund", receipt, "--account", "shop", *advised)
    return (
        again.code != 2,
        "advice that can be followed",
        f"exit {first.code}: {first.last_line}; doing so exits {again.code}",
    )


run(case)
