"""50 of a bill of 100 are paid with `--deliver`. The key is used again for all that is due, which was never sent.
In the control the repeat says `--deliver 60`.
"""

from frame import run
from operators import Network
from outside import wallet_behind_a_peer


def case(net: Network, control: bool) -> tuple[bool, str]:
    node, wallet = wallet_behind_a_peer(net)
    url, options = wallet.open("100"), ("--auto", "--key", "bill")
    node.must("pay", url, "110", "USD", *options, "--deliver", "50")
    again = node.run("pay", url, "120", "USD", *options, *(("--deliver", "60") if control else ()))
    return again.code == 3, f"expected exit 3; saw {again.code}: {again.last_line}"


run(case)
