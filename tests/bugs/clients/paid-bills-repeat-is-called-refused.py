"""A bill is paid by its URL. The command is run again under its key, with a higher limit.
In the control both runs also say `--deliver 100`, which is what the node does anyway.
"""

from frame import run
from operators import Network
from outside import wallet_behind_a_peer


def case(net: Network, control: bool) -> tuple[bool, str]:
    node, wallet = wallet_behind_a_peer(net)
    url, options = wallet.open("100"), ("--auto", "--key", "bill", *(("--deliver", "100") if control else ()))
    node.must("pay", url, "110", "USD", *options)
    again = node.run("pay", url, "120", "USD", *options)
    return (
        again.code == 0,
        f"expected exit 0, as the wallet has {sum(wallet.got.values())}; saw {again.code}: {again.last_line}",
    )


run(case)
