"""A file with a row that was abandoned and written off says for ever to run it again "to learn the rest".

With --control the row is not abandoned.
"""

import signal

from firm import CONTROL, must, run
from operators import Network, SetupError, need


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete)
    sheet = a.config.with_name("wages.csv")
    sheet.write_text(f"key,to,amount,asset\nwage,{b.address},5.00,USD\n")
    command = "pay", "--file", sheet, "--timeout", "2"
    b.process.send_signal(signal.SIGSTOP)
    if (first := a.run(*command)).code != 4:
        raise SetupError(f"the row is not pending: {first.err}")
    if not CONTROL:
        must(a, "POST", "/v1/accounts/main/payments/wage/abandon")
        if "again" not in (advice := a.run(*command).last_line):
            return False, "advice to run it again while the receiver may answer", advice
        need("the write-off", lambda: "written off" in a.run("payment", "wage", "--abandon", "--write-off").out, 40)
    b.process.send_signal(signal.SIGCONT)
    need("the end", lambda: a.get("/v1/accounts/main/payments/wage")["state"] != "pending", 40)
    told = a.run(*command)
    return "learn the rest" not in told.err, "no advice to run it again", f"exit {told.code}, {told.last_line}"


run(case)
