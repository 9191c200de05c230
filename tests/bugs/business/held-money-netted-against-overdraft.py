"""Money that is held for screening is netted against the account's overdraft, so the operator can withdraw its backing.

The node has 500 of its own. The ILP client `acme` overdraws by 500, which spends that. It is screened, and a deposit of
500 for it is held. The books do not count that as owed, so the operator withdraws it. The deposit is then returned to
its sender, out of another customer's money. With --control acme spends nothing.
"""

import time
from decimal import Decimal

from operators import SetupError, link, need
from wire import CONTROL, Client, fulfill, plain, run


def case(net):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "2000 USD"), net.node("b", hub, "5000 USD")
    hub.must("ledger", "deposit", a.invite, "500", "USD")
    link(a, b, "1000 USD")
    acme, shop = Client(a, "acme", overdraft="500"), Client(b, "shop", lambda prepare: fulfill(prepare.data))
    need("a route", lambda: a.quote(b.address, "1"))
    for _ in range(0 if CONTROL else 10):
        need("a packet", lambda: acme.send(plain(shop.address, "50")) == "Fulfill")
    a.put("/v1/accounts/acme/screening", {"screened": True})
    order = {"key": "k", "amount": "500", "to": a.key, "memo": "acme"}
    b.api("POST", "/v1/accounts/main/payouts", order)
    need("the deposit to be held", lambda: a.balance("acme", field="held") == 500)
    time.sleep(1)
    books = lambda: {key: a.get("/v1/books")[0][key] for key in ("owed_to_customers", "equity", "unbacked")}
    before = books()
    print(f"main has {a.balance()}, and 500 are held; the books: {before}")
    print(
        "withdraw:",
        a.must("withdraw", before["equity"], "USD", "--key", "dividend").last_line
        if Decimal(before["equity"])
        else "nothing",
    )
    review = a.get("/v1/reviews")
    review = (review["reviews"] if isinstance(review, dict) else review)[0]
    if (answer := a.api("POST", f"/v1/accounts/acme/reviews/{review['id']}/return"))[0] >= 300:
        raise SetupError(answer)
    need("the return", lambda: b.balance() == 5000)
    time.sleep(1)
    after = books()
    seen = f"{before['owed_to_customers']} owed, {before['equity']} withdrawn as equity, and {after['unbacked']} unbacked after the return"
    return Decimal(after["unbacked"]) == 0, "2500 owed, and nothing unbacked", seen


run(case)
