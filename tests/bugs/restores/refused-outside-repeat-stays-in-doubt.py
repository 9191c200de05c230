"""A restore loses a credit, and a payment of that money to a wallet. The payment's repeat is refused for lack of money.

The operator says that all is repeated, the node restarts, and only then do the credit and a second repeat come.
With --late the first repeat comes after the finish. With --new the payment had never been made, so the operator sends it.
The control repeats the credit first.
"""

import sys

from firm import open_account
from frame import run
from operators import Network, need, within
from outside import wallet_behind_a_peer
from restores import has_hub
from unbacked import decide_all, lost_window


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    open_account(a, "amina")
    is_new = "--new" in sys.argv

    def credit() -> None:
        a.must("deposit", "100", "USD", "--account=amina", "--key=wage")

    def state(key: str, amount: str) -> str:
        order = {"key": key, "to": wallet.address, "amount": amount, "mode": "auto"}
        return a.insist("POST", "/v1/accounts/amina/payments?wait_s=1", order)[1].get("state", "refused")

    with lost_window(a):
        credit()
        need("the rent", lambda: is_new or state("rent", "40") == "complete", 60)
    if control:
        credit()
    if "--late" in sys.argv:
        a.must("restore", "--finish")
    need("the first repeat", lambda: state("rent", "40") == ("pending" if control else "refused"), 0)
    a.must("restore", "--finish")
    need("the hub", lambda: has_hub(a), 60)
    a.must("restore", "--all-repeated")
    a.restart()
    need("the hub", lambda: has_hub(a), 60)
    credit()
    state("rent", "40")
    seen = {"a new key goes": within(60, lambda: state("tea", "1") == "complete")}
    seen["the rent is listed"] = len(a.must("restore", "--undecided", "--json").json()) == 1
    decide_all(a, "--send" if is_new else "--charge")
    seen["it ends"] = within(60, lambda: state("rent", "40") != "pending")
    got = sum(wallet.got.values()), a.balance("amina")
    return all(seen.values()) and got == (41, 59), f"expected the wallet to get 41, and 59 left; saw {got}, with {seen}"


run(case)
