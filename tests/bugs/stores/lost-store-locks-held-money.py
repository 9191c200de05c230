"""After a store with old history is lost, money that is still held for a review or a clerk can never leave.

The control moves to a copy of the store instead.
"""

import shutil

from firm import pay
from frame import run
from long_history import move_to_store
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    screened, bureau = b.open_account("amina", "USD"), b.open_account("bureau", "USD")
    b.put("/v1/accounts/amina/screening", {"screened": True})
    b.must("account", "pays-out", "bureau")
    review = pay(a, "main", "one", screened, "100", refundable=True)["id"]
    remittance = pay(a, "main", "two", bureau, "50", mode="atomic", payee={"name": "Bruno Otieno"})["id"]
    store, new = move_to_store(b), net.folder / "new"
    if control:
        shutil.copytree(store, new)
        b.must("backup", "retain", "--off")
        shutil.copytree(store, new, dirs_exist_ok=True)
        b.must("backup", "set", new)
    else:
        store.rename(net.folder / "lost")
        b.must("backup", "set", new, "--old-store-is-lost")
    b.restart()
    need("a new payment", lambda: a.pay(b.address, "1").complete)

    steps = {
        f"amina/reviews/{review}/release": None,
        f"amina/reviews/{review}/return": None,
        f"bureau/remittances/{remittance}/take": {"key": "clerk"},
        f"bureau/remittances/{remittance}/returned": {"reason": "nobody came"},
    }
    answers: list[int] = []

    def held() -> object:
        return b.balance("amina", field="held") + b.balance("bureau", field="held")

    def is_freed() -> bool:
        answers[:] = [b.api("POST", f"/v1/accounts/{path}", body)[0] for path, body in steps.items()]
        return held() == 0

    return within(20, is_freed), (
        f"expected the held 150 to be released or returned; {held()} stay held, and release, return, take "
        f"and returned get {answers}"
    )


run(case)
