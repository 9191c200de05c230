"""A payroll pays 100 to an account of the same node, which sends 40 of it to a wallet. A restore loses both.

The operator repeats both in order, before and after the finish, and charges all that is listed. The row is refused until
the wallet's payment is booked, and that is refused until the row is paid. `--all-repeated` is the only step left.
In the control the account gets its 100 by a plain payment.
"""

from firm import open_account
from frame import run
from operators import Network, need, within
from outside import wallet_behind_a_peer
from restores import has_hub
from unbacked import finish_and_charge, lost_window


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    amina, _ = open_account(a, "amina")
    order = {"key": "rent", "to": wallet.address, "amount": "40", "mode": "auto"}

    def wage():
        if control:
            return a.run("pay", amina, "100", "USD", "--key", "may", "--account", "main")
        file = f"key,to,amount\namina,{amina},100 USD\n".encode()
        return a.pay_file(file, "--key", "may", "--account", "main", "--retry-failed")

    def rent() -> str:
        answer = a.insist("POST", "/v1/accounts/amina/payments?wait_s=1", order)[1]
        return answer.get("state") or answer["error"]["message"]

    def repeat(when: str) -> None:
        print(f"{when}: the wage exits with {wage().code}, the rent is {rent()!r}")

    with lost_window(a):
        need("the wage", lambda: wage().code == 0, 0)
        need("the rent", lambda: rent() == "complete", 60)
    need("the hub", lambda: has_hub(a), 60)
    repeat("before the finish")
    finish_and_charge(a)
    repeat("after the finish")
    finish_and_charge(a)
    if "--all-repeated" in a.run("status").out:
        a.must("restore", "--all-repeated")
    # The guide: "That also pays the rows to this node, so then repeat what was done with their money."
    repeat("at last")
    # The guide: an outside payment that was refused for lack of money is listed when it comes again.
    finish_and_charge(a)
    within(10, lambda: sum(wallet.got.values()) > 40)
    got = sum(wallet.got.values())
    return (got, a.balance("amina")) == (40, 60), (
        f"expected the wallet to get 40 under one key; it got {got}, and amina has {a.balance('amina')}"
    )


run(case)
