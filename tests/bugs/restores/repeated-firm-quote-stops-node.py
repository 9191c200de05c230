"""A customer with a fee of 1.5% takes a firm quote of 99.99, the price moves 1% against it, and it pays. A restore loses both.

The repeat must cost what the first did, and not abort the node. In the control the price does not move.
"""

import time

from firm import must
from frame import run
from operators import Network, need, within
from restores import back_up_once, restore_site

ACCOUNT = "/v1/accounts/amina"


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    a, b = way.sender, way.receiver
    net.hubs[0].must("ledger", "deposit", a.invite, "2000", "USD")
    need("a budget", lambda: a.run("budget", "set", "1000", "USD").code == 0)
    a.open_account("amina", "USD")
    a.must("deposit", "300", "USD", "-a", "amina")
    a.put(f"{ACCOUNT}/fee", {"share_ppm": 15_000, "credit_to": "main"})
    back_up_once(a)
    quote = must(a, "POST", f"{ACCOUNT}/quotes", {"key": "q", "to": b.address, "amount": "99.99"})
    if not control:
        price, way.feed.prices = way.quote("100"), '{"EUR": "1.01"}'
        need("the new price", lambda: way.quote("100") not in (price, None), 60)
    order = {"key": "k", "to": b.address, "amount": quote["amount"], "quote": quote["id"]}
    first = must(a, "POST", f"{ACCOUNT}/payments?wait_s=30", order)
    need("the payment", lambda: first["state"] == "complete", 0)
    left = a.balance("amina")
    restore_site(a)
    a.must("token", "reset")
    need("a quote", lambda: way.quote("100"), 60)

    def aborts() -> int:
        return a.log.read_text().count("a total went below zero")

    try:
        end = must(a, "POST", f"{ACCOUNT}/payments?wait_s=30", order)
        seen = f"it is {end['state']}, with {end['sent']} sent and a fee of {end['fee']}"
    except Exception as error:  # noqa: BLE001 - The node has gone.
        seen = f"the repeat gets {error!r}"
    time.sleep(1)
    for _ in range(3 * bool(aborts())):
        before = aborts()
        a.stop()
        a.launch()
        if not within(20, lambda: aborts() > before):
            break
    where = [it for it in a.log.read_text().splitlines() if "panick" in it][-1:]
    is_booked = not aborts() and (end["fee"], a.balance("amina")) == (first["fee"], left)
    return is_booked, f"expected the repeat to be booked; {seen}; the node has aborted {aborts()} times {where}"


run(case)
