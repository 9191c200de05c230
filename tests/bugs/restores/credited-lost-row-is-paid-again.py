"""A payer's node and a payee's node lose one site, and with it a payroll's row of 100. Each operator follows the guide.

The payee's credits the receipt with `--lost ID`. The payer's repeats the run, finishes, and runs it with `--retry-failed`.
It charges a payment that stays pending, once that says that its receiver has credited it.
With `--invoice` the payment is an invoice's. In the control the payee's node is not lost.
"""

import sys

from firm import CONTROL, must, open_account, pay, run
from operators import carries, need
from restores import back_up_once, restore_site

IS_INVOICE = "--invoice" in sys.argv


def case(net):
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    bruno, _ = open_account(b, "bruno")
    invoice = must(b, "POST", "/v1/accounts/bruno/invoices", {"key": "i", "amount": "100"})

    def order(*options):
        if IS_INVOICE:
            return pay(a, "main", "wages/17", invoice["address"], "101", invoice=invoice["id"], deliver="100")["state"]
        return a.pay_file(f"key,to,amount\n17,{bruno},100 USD\n".encode(), "--key", "wages", *options).code

    lost = [a] if CONTROL else [a, b]
    for node in lost:
        back_up_once(node)
    answers = [order()]
    (receipt,) = [it["received"] for it in b.get("/v1/accounts/bruno/history")["entries"] if "received" in it]
    need("the capture", lambda: float(b.lane(a)["counters"]["hold_in"]["captured"]) >= 100)
    a.stop()
    for node in lost:
        restore_site(node)
        node.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    if not CONTROL:
        options = ("--lost", receipt["id"]) + ("--invoice", invoice["id"]) * IS_INVOICE
        b.must("deposit", "100", "USD", "--account", "bruno", "--key", "lost-1", *options)
    answers.append(order())
    for node in lost:
        node.must("restore", "--finish")
    answers.append(order("--retry-failed"))
    path = "/v1/accounts/main/payments/wages%2F17"
    if a.get(path)["state"] == "pending":
        need("the receiver's word", lambda: "credited it by hand" in str(a.get(path)["attempt_log"]))
        a.run("payment", "wages/17", "--abandon", "--charge")
        if IS_INVOICE:  # The charge is all that the order allowed, and the operator's records show what was spent.
            a.must("deposit", "1", "USD", "--key", "unspent")
        answers.append(order("--retry-failed"))
    return (
        (b.balance("bruno"), a.balance()) == (100, 9900),
        "Bruno to have 100, and the payer to have paid 100",
        (
            f"the answers {answers}; Bruno has {b.balance('bruno')}, with {b.balance('bruno', field='held')} held for review; "
            f"the payer paid {10000 - a.balance()}, and its node has lost {a.lane(b)['loss']} on the lane"
        ),
    )


run(case)
