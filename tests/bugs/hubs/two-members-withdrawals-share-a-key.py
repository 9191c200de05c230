"""Two members' withdrawals have the same `key`, so a restored hub's operator who matches by it never pays the second.

The store works throughout. With --control the two customers choose different keys.
"""

from frame import run
from operators import Network, need
from restores import has_hub, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1000 USD"), net.node("b", hub, "1000 USD")
    hub.must("backup", "set", net.folder / "store")
    bank: dict[str, str] = {}

    def pay_withdrawals() -> None:
        """As recovery.md says: one with a `note` is matched by its `fingerprint`, and by nothing else."""
        need("a withdrawal", lambda: hub.must("ledger", "withdrawals", "--json").json())
        for it in hub.must("ledger", "withdrawals", "--json").json():
            if not (it["note"] and it["fingerprint"] in bank.values()):
                bank[it["member"]] = it["fingerprint"]
            hub.must("ledger", "confirm", str(it["number"]), "--reference", "wire")

    def withdraw(node, key: str) -> None:
        order = {"key": key, "amount": "300"}
        need("it", lambda: node.api("POST", "/v1/accounts/main/withdrawals", order)[1].get("state") == "paid")

    withdraw(a, "2027-01")
    pay_withdrawals()
    withdraw(b, "january" if control else "2027-01")
    restore_site(hub)
    need("the nodes", lambda: has_hub(a, b), 90)
    pay_withdrawals()
    return len(
        bank
    ) == 2, f"expected the bank to pay both members; saw it pay {len(bank)}, with both withdrawals confirmed"


run(case)
