"""A maker's operator withdraws its equity while a converted packet is with one of the maker's ILP clients.

The packet is then fulfilled out of a customer's money. With --control the packet is answered before the withdrawal.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from operators import need
from shillings import corridor
from wire import CONTROL, Client, fulfill, plain, run


def case(net):
    _, sender, maker, _ = corridor(net, customers=100_000, own=20_000)
    given, may_answer = threading.Event(), threading.Event()

    def take(prepare):
        given.set()
        may_answer.wait(4)
        return fulfill(prepare.data)

    wallet = Client(maker, "wallet", take, method="KES@york", largest_packet="20000")
    payer = Client(sender, "payer", balance="100", largest_packet="100")

    def books():
        return next(row for row in maker.get("/v1/books") if row["method"] == "KES@york")

    time.sleep(2)
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(payer.send, plain(wallet.address, "20"))
        need("the packet", given.is_set, 3)
        if CONTROL:
            may_answer.set()
            answer.result()
        order = {"key": "dividend", "amount": str(int(Decimal(books()["equity"])))}
        maker.api("POST", "/v1/capital/KES@york/withdrawals", order)
        time.sleep(1)
        may_answer.set()
    time.sleep(3)
    status, withdrawal = maker.api("POST", "/v1/capital/KES@york/withdrawals", order)
    unbacked = Decimal(books()["unbacked"])
    seen = f"{answer.result()}, a withdrawal of {order['amount']} {withdrawal.get('state', status)}, {unbacked} KES unbacked"
    return unbacked == 0, "nothing unbacked", seen


run(case)
