"""Members with a cent each list huge arrears at a once restored hub, which then panics at each request for their day.

Three keys each list a top-up and a capture of 10^21 USD with both others. With --control they list 10 USD.
"""

import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from frame import run
from operators import Network, need, within
from rawlink import Caller, blob, listed, public, text, varint
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    secrets = [Ed25519PrivateKey.generate() for _ in range(3)]
    keys = [public(secret) for secret in secrets]
    for key in keys:
        hub.must("ledger", "deposit", text(key), "0.01", "USD")
    back_up_once(hub)
    restore_site(hub)
    need("the hub", lambda: hub.run("ledger", "balances").code == 0, 90)
    hub.must("restore", "--finish")

    money = blob("USD") + varint(10**10 if control else 10**30)
    members = [Caller(hub.port, secret) for secret in secrets]
    for member, own in zip(members, keys, strict=True):
        orders = [kind + blob(key) + money for key in keys if key != own for kind in (b"\0", b"\1")]
        member.send(b"\2\1\1\0\0", b"\2\2\x10" + listed(orders))  # Subscribe, and Arrears.
    within(10, lambda: len(hub.must("ledger", "holds", "--json").json()) == 6)

    day, exits = time.strftime("%F", time.gmtime()), []
    hub.must("ledger", "close", day)
    hub.must("ledger", "deposit", text(keys[0]), "1", "USD")
    for _ in range(2):
        hub.run("ledger", "statement", text(keys[0]), "--day", day)
        within(2, lambda: hub.process.poll() is not None)
        exits.append(hub.process.poll())
        hub.restart()
        need("the hub", lambda: hub.run("ledger", "balances").code == 0, 90)
    panics = [line for line in hub.log.read_text().splitlines() if "panicked" in line]
    return exits == [None, None], f"expected the hub to keep running; saw the exits {exits} and {panics[:1]}"


run(case)
