"""An incoming payment with no amount, all of whose money was returned, ends `closed`.

A screened shop is paid at its wallet address, and the operator returns the money. `closed` means that it keeps a part.
--control gives the payment an exact amount, of which a part arrives before the shop voids it.
"""

from firm import CONTROL, must, open_account, pay, run
from operators import Network, need
from outside import allow_loopback_pointers, api_url


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    need("a route", lambda: a.quote(b.address, "1"))
    open_account(b, "shop", interledger={"spsp": True}, ceiling="30" if CONTROL else "1000")
    shop = "/v1/accounts/shop"
    must(b, "PUT", f"{shop}/screening", {"screened": True})
    terms = {"deliver": "40", "packet": "10", "timeout_s": 2} if CONTROL else {}
    pay(a, "main", "gift", f"{api_url(b)}/pay/shop", "40", mode="auto", memo="thanks", **terms)
    need("a whole review", lambda: [it for it in b.get("/v1/reviews")["reviews"] if not it["is_arriving"]])
    (review,) = b.get("/v1/reviews")["reviews"]
    path = f"{shop}/invoices/{review['invoice']}"
    if CONTROL:
        must(b, "POST", f"{path}/void")
    need("the client's end", lambda: b.get(path)["state"] != "open")
    must(b, "POST", f"{shop}/reviews/{review['id']}/return?to={a.address}")
    end = b.get(path)
    return (
        end["state"] == "void",
        "`void`, since it keeps nothing",
        f"`{end['state']}` with {end['received']} received",
    )


run(case)
