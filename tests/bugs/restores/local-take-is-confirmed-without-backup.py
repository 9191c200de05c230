"""A remittance between two accounts of one node is taken while the store is down. After a restore its sender cancels it.

In the control the store stays up.
"""

from firm import must, open_account
from frame import run
from operators import Network, within
from restores import destroy


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, _ = net.line(2)
    store, away = net.folder / "store", net.folder / "away"
    open_account(a, "amina", "100")
    to, _ = open_account(a, "bureau")
    a.must("account", "pays-out", "bureau")
    order = {"key": "rent", "to": to, "amount": "100", "mode": "atomic", "payee": {"name": "Bruno Otieno"}}
    take = f"/v1/accounts/bureau/remittances/{must(a, 'POST', '/v1/accounts/amina/payments', order)['id']}/take"
    a.must("backup", "set", store)
    if not control:
        store.rename(away)
    first = a.api("POST", take, {"key": "counter"})[0]
    destroy(a)
    if not control:
        away.rename(store)
    a.must("backup", "set", store)
    a.must("restore")
    a.start()
    a.must("token", "reset")
    a.must("restore", "--finish")

    def is_back() -> bool:
        a.api("POST", "/v1/accounts/amina/payments/rent/cancel")
        return a.balance("amina") > 0

    came_back = within(15, is_back)
    return not (first == 200 and came_back), (
        f"expected a confirmed take to outlast a restore; saw {first} for it, and {a.balance('amina')} go back"
    )


run(case)
