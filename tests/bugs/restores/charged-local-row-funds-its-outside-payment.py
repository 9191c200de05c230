"""A payroll pays 100 to an account of the same node, which sends 40 of it to a wallet. A restore loses both.

They are first repeated after its finish, each once the operator has charged the one before. The row's timeout is long past.
"""

from firm import open_account
from frame import run
from operators import Network, need, within
from outside import wallet_behind_a_peer
from restores import has_hub
from unbacked import decide_all, lost_window


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    rows = f"key,to,amount\namina,{open_account(a, 'amina')[0]},100 USD\n".encode()
    order = {"key": "rent", "to": wallet.address, "amount": "40", "mode": "auto"}

    def wage() -> int:
        return a.pay_file(rows, "--key=may", "--account=main", "--retry-failed", "--timeout=3").code

    def rent() -> str | None:
        return a.insist("POST", "/v1/accounts/amina/payments?wait_s=1", order)[1].get("state")

    with lost_window(a):
        need("both payments", lambda: wage() == 0 and rent() == "complete", 60)
    need("the hub", lambda: has_hub(a), 60)
    a.must("restore", "--finish")
    seen = {"the row waits": wage() == 4 and a.balance("amina") == 0}
    seen["figures are refused"] = decide_all(a, "--charge", "sent=50").code == 3
    seen["the row is made"] = decide_all(a, "--charge").code == 0 and wage() == 0
    seen["the rent is charged"] = rent() == "pending" and decide_all(a, "--charge").code == 0
    seen["status is clear"] = within(10, lambda: "tallow restore" not in a.run("status").out)
    got = sum(wallet.got.values()), a.balance("amina")
    return all(seen.values()) and got == (40, 60), f"expected 40 at the wallet and 60 left; saw {got}, with {seen}"


run(case)
