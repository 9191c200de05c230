"""A receiver's restore loses four remittances, of which a clerk had taken two. Each becomes a review.

Of each kind, the operator returns one to its sender, and one to an address of its own. Until then no status may change,
though one is credited meanwhile. In the control all are credited before their sender asks.
"""

from firm import call, must, open_account, pay
from frame import run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site

PATH = "/v1/accounts/main/payments"
KEYS = ("waiting-back", "waiting-kept", "taken-back", "taken-kept")


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "1000", "USD")
    bureau, _ = open_account(b, "bureau")
    b.must("account", "pays-out", "bureau")
    back_up_once(b)
    ids = {key: pay(a, "main", key, bureau, "100", mode="atomic", payee={"name": "Bruno"})["id"] for key in KEYS}
    for key in KEYS[2:]:
        must(b, "POST", f"/v1/accounts/bureau/remittances/{ids[key]}/take", {"key": "till"})
    before = [key.partition("-")[0] for key in KEYS]
    need("the statuses", lambda: [a.get(f"{PATH}/{key}").get("status", {}).get("state") for key in KEYS] == before)
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    b.must("restore", "--finish")

    def ask() -> list[str]:
        return [call(a, "POST", f"{PATH}/{key}/cancel?wait_s=5")[1]["status"]["state"] for key in KEYS]

    def credit(key: str) -> None:
        b.must("deposit", "100", "USD", "--account", "bureau", "--key", key, "--lost", ids[key])

    if control:
        for key in KEYS:
            credit(key)
        return ask() == ["credited"] * 4 and a.balance() == 9600, f"expected four credited; saw {ask()}"
    ask()
    credit("taken-kept")
    held, reviews = ask(), len(b.get("/v1/reviews")["reviews"])
    for key, id in ids.items():
        b.run("review", "return", id, "--account", "_node", *["--to", b.address] * key.endswith("kept"))
    is_back = within(40, lambda: a.balance() == 9800)
    ends = ["returned", "credited"] * 2
    has_ended = within(20, lambda: ask() == ends)
    left = b.get("/v1/reviews")["reviews"]
    return (held, reviews, left) == (before, 4, []) and is_back and has_ended, (
        f"expected {before} with 4 reviews, and then {ends} with 9800; "
        f"saw {held} with {reviews}, and then {ask()} with {a.balance()} and {len(left)} reviews"
    )


run(case)
