"""One 503 from a wallet's server makes the node pay by SPSP, where the wallet is not told of the money.

The wallet behaves as Rafiki does, and would give a grant. Only its first answer is a 503, as from a load balancer.
With --control it has no trouble.
"""

from outside import CONTROL, pay, run, told, wallet_behind_a_peer


def case(net):
    node, wallet = wallet_behind_a_peer(net)
    wallet.trouble = [] if CONTROL else [503]
    payment = pay(node, "rent", to=wallet.address, amount="20")
    seen = (
        f"{told(payment)}; the wallet has { ({tag: str(sum) for tag, sum in wallet.got.items()}) } after {wallet.calls}"
    )
    return "spsp" not in wallet.got, "20 in an incoming payment, or a refusal with nothing sent", seen


run(case)
