"""A member takes out, before `restore --finish`, the 900 that its lost payout had already paid to another's customer.

It sends a new withdrawal as `MoveAgain`, and then lists the lost payout among its arrears, which it can no longer pay.
The payee then lists nothing to make good, and its status has no problem. With --control it sends a plain `Move`.
"""

import os
import time
from decimal import Decimal

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from frame import run
from operators import Network, need
from rawlink import Caller, blob, public, raw, text, varint
from rawlink import listed as vector
from restores import back_up_once, has_hub, listed, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub, secret = net.hub("york", "USD:2"), Ed25519PrivateKey.generate()
    b = net.node("b", hub, "1 USD")
    hub.must("ledger", "deposit", text(public(secret)), "900", "USD")
    back_up_once(hub)
    money = blob("USD") + varint(900 * 10**9)
    rent = os.urandom(16) + b"\3" + blob(raw(b.key)) + money + b"\1" + blob("main")
    cash = os.urandom(16) + b"\1" + blob(public(secret)) + money
    member = Caller(hub.port, secret)
    member.send(b"\2\1\0\0" + vector([b"\3" + rent]))
    need("the payout", lambda: b.balance() == 901)
    restore_site(hub)
    need("the list", lambda: has_hub(b) and listed(b) == 900 and hub.run("ledger", "balances").code == 0, 90)

    member = Caller(hub.port, secret)
    member.send(b"\2\1\0\0" + vector([(b"\3" if control else b"\5") + cash]))
    member.send(b"\2\2\1\0\0", b"\2\3\x10" + vector([b"\5" + rent]))  # Subscribe, and Arrears.
    net.repeat(1, lambda: member.send(b"\2\4\2"))
    time.sleep(12)
    taken = [it["amount"] for it in hub.must("ledger", "withdrawals", "--json").json()]
    unbacked = Decimal(b.get("/v1/books")[0]["unbacked"])
    return unbacked == listed(b), (
        f"expected b to be paid, or to list its loss; saw the withdrawals {taken} before the finish, and b with "
        f"{unbacked} unbacked, {listed(b)} listed and the problems {b.must('status', '--json').json()['problems']}"
    )


run(case)
