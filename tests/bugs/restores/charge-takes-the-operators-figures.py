"""Lost payments of a part of a bill, of a bill under its limit, and one that the backup had pending, are each charged
what they cost. A figure that cannot be right charges nothing.
"""

from decimal import Decimal

from frame import run
from operators import Network, need
from outside import reject, wallet_behind_a_peer
from unbacked import PAYMENTS, charges_or_asks, lost_window


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    orders = {
        "pending": {"to": wallet.address, "amount": "100", "deliver": "7", "timeout_s": 120},
        "part": {"to": wallet.open("30"), "amount": "100", "deliver": "20"},
        "bill": {"to": wallet.open("11"), "amount": "100"},
        "plain sent=1": {"to": wallet.address, "amount": "5"},
    }

    def state(key: str) -> str | None:
        return a.insist("POST", f"{PAYMENTS}?wait_s=0", {"key": key, "mode": "auto"} | orders[key])[1].get("state")

    def charge(text: str) -> int:
        (net.folder / "list").write_text(text)
        return a.run("restore", "--charge", net.folder / "list").code

    before, answer, wallet.answer = a.balance(), wallet.answer, lambda _: reject("T01")
    state("pending")
    with lost_window(a):
        wallet.answer = answer
        need("the payments", lambda: {state(key) for key in orders} == {"complete"}, 60)
    if (repeats := [state(key) for key in orders]) != ["abandoned"] + ["pending"] * 3:
        return False, f"expected every repeat to wait; saw {repeats}"
    a.must("restore", "--finish")
    ids = {it["payment"]["order"]["key"]: it["id"] for it in a.must("restore", "--undecided", "--json").json()}
    wrong = [charge(f"{ids['part']} {it}") for it in ("sent=101", "sent=0", "sent=x", "cost=3", "delivered=20")]
    charge(f"{ids['part']} sent=20.25 delivered=20")
    if not charges_or_asks(a, ids["bill"], Decimal(11)):
        return False, "expected the bill's bare line to be charged 11, or to be refused with nothing charged"
    charge(f"{ids['bill']} sent=11 delivered=11")
    charge(a.must("restore", "--undecided").out)
    a.api("POST", f"{PAYMENTS}/pending/abandon?doubt=charge")
    charged, got, ends = before - a.balance(), sum(wallet.got.values()), [state("part"), state("bill")]
    return (wrong, charged, got, ends) == ([3, 3, 1, 1, 3], Decimal("43.25"), 43, ["complete"] * 2), (
        f"expected 43.25 to be charged for 43; saw {charged} for {got}, {ends}, and wrong lines exit with {wrong}"
    )


run(case)
