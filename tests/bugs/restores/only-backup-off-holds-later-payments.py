"""After the finish, a new outside payment goes by itself unless the hub shows `backup off`. The hub runs the previous release."""

import sys
from typing import Any

from frame import run
from operators import Hub, Network, need, within
from outside import allow_loopback_pointers, wallet_behind_a_peer
from programs import PREVIOUS_RELEASE
from restores import has_hub, restore_site
from unbacked import PAYMENTS


def case(net: Network, _control: bool) -> tuple[bool, str]:
    newest, make_hub = net.binary, net.hub

    def released_hub(*args: Any, **options: Any) -> Hub:
        net.binary = PREVIOUS_RELEASE
        hub, net.binary = make_hub(*args, **options), newest
        return hub

    net.hub = released_hub
    a, wallet = wallet_behind_a_peer(net)

    def pays(key: str) -> bool:
        order = {"key": key, "to": wallet.address, "amount": "4", "mode": "auto"}
        return within(10, lambda: a.insist("POST", f"{PAYMENTS}?wait_s=1", order)[1]["state"] == "complete")

    a.must("backup", "set", net.folder / "store")
    if was_off := "--off" in sys.argv:
        a.must("backup", "off")
    need("the first payment", lambda: pays("lost"))
    restore_site(a)
    need("the hub", lambda: has_hub(a))
    a.must("restore", "--finish")
    allow_loopback_pointers(a)
    went, listed = pays("new"), len(a.must("restore", "--undecided", "--json").json())
    return went != was_off and listed == was_off, f"it went: {went}, and {listed} were undecided"


run(case)
