"""A Tallow payer's payment to a wallet address falls short, and the Tallow node behind that address lists it as `complete`.

The hub is down, so the payer can spend only its hold of 1,000 of the 5,000. With --screened the part is held for review,
and with --exact the amount is what must arrive. With --control the hub stays up, and all of it arrives.
"""

import sys
from decimal import Decimal
from typing import Any

from firm import CONTROL, run
from operators import Network, SetupError, need
from outside import allow_loopback_pointers, api_url, pay, told

SCREENED, EXACT = "--screened" in sys.argv, "--exact" in sys.argv


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    need("a payment", lambda: a.pay(b.address, "1").complete)
    b.put("/v1/accounts/shop", {"method": "USD@york", "interledger": {"spsp": True}})
    if SCREENED:
        b.must("account", "screen", "shop")
    if not CONTROL:
        net.main_hub.stop()
    amount = {"deliver": "5000", "amount": "5100"} if EXACT else {"amount": "5000"}
    payment = pay(a, "part", to=f"{api_url(b)}/pay/shop", timeout_s=20 if CONTROL else 3, **amount)
    if payment["state"] != ("complete" if CONTROL else "partial"):
        raise SetupError(f"the payment is {told(payment)}")

    kind = "review" if SCREENED else "received"

    def ended() -> list[Any]:
        entries = [it[kind] for it in b.get(f"/v1/accounts/shop/history?kind={kind}")["entries"]]
        return [it for it in entries if it.get("closed") or it.get("is_arriving") is False]

    need("the payer to close", ended)
    seen = [(it.get("short", False), Decimal(it.get("intended") or 0)) for it in ended()]
    return seen == [(not CONTROL, Decimal(5000))], f"`short` and `intended` to match {told(payment)}", f"{seen}"


run(case)
