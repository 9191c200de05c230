"""A customer with a fee pays a firm quote that was made in the lost window. The payment is repeated after the restore.

In the control the backup has the quote. With --deliver the quote fixes what arrives.
"""

import sys
from decimal import Decimal

from firm import must
from frame import run
from operators import Network, need
from remitting import Remitting
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    it = Remitting(net)
    a = it.sender
    a.put("/v1/accounts/amina/fee", {"fixed": {"USD@york": "0.25"}, "share_ppm": 10_000, "credit_to": "main"})
    if not control:
        back_up_once(a)
    side = "deliver" if "--deliver" in sys.argv else "amount"
    quote = must(a, "POST", "/v1/accounts/amina/quotes", {"key": "q", "to": it.to, side: "9.25"})
    if control:
        back_up_once(a)
    first = it.send("k", quote["amount"], quote=quote["id"])
    need("the payment", lambda: (first["state"], first["fee"]) == ("complete", quote["fee"]), 0)
    restore_site(a)
    need("the repeat", lambda: it.send("k", quote["amount"], 5, quote=quote["id"])["state"] == "complete", 60)
    repeat = it.read("k")
    seen = f"{repeat['fee']} of {repeat['sent']}"
    is_same = all(Decimal(repeat[field]) == Decimal(first[field]) for field in ("fee", "sent"))
    return is_same, f"expected the quote's fee of {quote['fee']} of {first['sent']}; saw {seen}"


run(case)
