"""An invoice is paid by its URL with just the quoted cost as the limit, in several packets. Each is rounded, so that is too little.

The payment must say so and send nothing, and the quote's `maximum` must then pay it. With --control it fits one packet.
"""

from operators import Network, need
from outside import CONTROL, allow_loopback_pointers, open_invoice, pay, run, told


def case(net: Network) -> tuple[bool, str, str]:
    a, relay, c = net.line(3)
    allow_loopback_pointers(a)
    relay.put("/v1/fee", {"fee_ppm": 333})
    due = "57.40" if CONTROL else "457.40"
    url, read = open_invoice(c, due)

    def quote() -> dict[str, str]:
        return dict(a.api("GET", f"/v1/accounts/main/quote?to={c.address}&mode=auto&deliver={due}")[1])

    need("the new fee", lambda: float(quote().get("amount", 0)) > float(due) * 1.0003)
    tight = pay(a, "tight", to=url, amount=quote()["amount"])
    is_explained = (tight["state"], float(tight["sent"])) == ("failed", 0) and "maximum" in told(tight)
    if is_explained:
        pay(a, "wide", to=url, amount=quote()["maximum"])
    return read()["state"] == "paid", "the invoice paid, at once or as the failure advises", told(tight)


run(case)
