"""A bill, or an exact amount, is overpaid when the payer's limit is generous, though no price moves.

The rate probe carries the whole limit, so it reaches deeper into the maker's ladder than the payment will. The real packet is
sized at that worse rate, and gets the better one. The maker is thin: depth 100 and steps of 0.5%. --control gives a tight limit.
"""

from decimal import Decimal

from operators import need
from outside import CONTROL, Wallet, allow_loopback_pointers, connect, pay, run, told


def case(net):
    corridor = net.corridor("5000 USD", "5000 EUR", '{"USD": "1", "EUR": "1.25"}', depth="100", step_ppm=5000)
    allow_loopback_pointers(corridor.sender)
    need("a payment", lambda: corridor.pay("0.01").complete, 30)
    wallet = Wallet(net, "EUR")
    connect(corridor.sender, corridor.receiver, wallet.answer, "EUR@york")
    payment = pay(corridor.sender, "bill", to=wallet.open("18"), amount="23" if CONTROL else "95")
    got = sum(wallet.got.values(), Decimal())
    return got == 18, "18.00 EUR for a bill of 18.00", f"{got}; {told(payment)}"


run(case)
