"""A member with one cent lists arrears that it never had, and so hides from a payee what an honest member owes it.

A deposit of 900 at a, and its payout to b, are lost. Until the deposit is repeated a lists the 900, and b must not.
With --control the odd member lists one transfer, and not 1,024.
"""

import os
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from frame import run
from operators import Network, need, within
from rawlink import Caller, blob, public, raw, text, varint
from rawlink import listed as vector
from restores import back_up_once, has_hub, listed, payout, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1 USD"), net.node("b", hub, "1 USD")
    secret = next(it for it in iter(Ed25519PrivateKey.generate, None) if public(it) < raw(a.key))
    hub.must("ledger", "deposit", text(public(secret)), "0.01", "USD")
    back_up_once(hub)
    hub.deposit(a, "900 USD")
    need("the payout", lambda: payout(a, b, "rent", "900") and b.balance() == 901, 90)
    restore_site(hub)
    need("the lists", lambda: has_hub(a, b) and (listed(a), listed(b)) == (900, 0), 90)
    time.sleep(7)
    need("b to hear of a's debt", lambda: listed(b) == 0)

    member = Caller(hub.port, secret)
    transfer = b"\3" + blob(raw(b.key)) + blob("USD") + varint(10**9) + b"\0"
    junk = [b"\5" + os.urandom(16) + transfer for _ in range(1 if control else 1024)]
    member.send(b"\2\1\1\0\0", b"\2\2\x10" + vector(junk))  # Subscribe, and Arrears.
    net.repeat(1, lambda: member.send(b"\2\3\2"))
    is_misled = within(12, lambda: listed(b) != 0)
    return not is_misled, f"expected 900 to be listed once; saw a list {listed(a)} and b {listed(b)} to make good"


run(case)
