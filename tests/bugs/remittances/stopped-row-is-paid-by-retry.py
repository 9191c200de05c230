"""A payroll's row is cancelled while it is pending. `--retry-failed` is then run for another row, which had failed.

In the control the row is cancelled a moment later, once it has arrived and waits for its payee.
"""

import threading

from firm import CONTROL, open_account, run
from operators import need

ROW = "/v1/accounts/main/payments?key=may%2F1"


def case(net):
    a, b = net.line(2)
    bureau, _ = open_account(b, "bureau", **({} if CONTROL else {"ceiling": "1"}))
    b.must("account", "pays-out", "bureau")
    juma = bureau.replace("bureau", "juma")
    rows = f"key,to,amount,asset,payee_name\n1,{bureau},80,USD,Bruno\n2,{juma},20,USD,Juma\n".encode()
    options = ("--key", "may", "--atomic")
    first = threading.Thread(target=a.pay_file, args=(rows, *options))
    first.start()
    need("the row", lambda: a.get(ROW)["state"] == ("complete" if CONTROL else "pending"))
    said = a.run("payment", "may/1", "--cancel")
    first.join()
    need("the money", lambda: a.balance() == 10_000)
    b.put("/v1/accounts/bureau", {"method": "USD@york"})
    open_account(b, "juma")
    a.pay_file(rows, *options, "--retry-failed")
    paid = 10_000 - a.balance()
    return (
        paid == 20,
        "only Juma's 20 to be paid",
        f"the cancel exit with {said.code} ({said.last_line}), and {paid} paid",
    )


run(case)
