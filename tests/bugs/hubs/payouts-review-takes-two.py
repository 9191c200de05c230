"""Three payouts that never reached a hub are retired as paid, and the hub returns. Each review must do what it says, once.

One was paid by hand, one is a withdrawal, and one is to a mistyped key. A return waits for approval, and the node restarts
meanwhile. With --control there is no policy.
"""

import signal

from frame import run
from operators import Network, need, within
from restores import decide, reviews_of
from two_people import APPROVER, set_policy, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    lima, york = net.hub("lima", "USD:2"), net.hub("york", "USD:2")
    a, b = net.node("a", lima, "1 USD"), net.node("b", york, "1 USD")
    a.must("join", york.invite)
    york.must("ledger", "deposit", a.invite, "0", "USD")
    york.must("ledger", "deposit", a.invite, "700", "USD", "--customer", "main")
    need("the deposit", lambda: a.balance(asset="USD@york") == 700)
    york.stop(signal.SIGTERM)
    nobody = net.must("keygen", net.folder / "nobody.key").out.split()[-1]
    for kind, order in [
        ("payouts", {"key": "rent", "amount": "100", "to": b.key, "memo": "main"}),
        ("payouts", {"key": "slip", "amount": "200", "to": nobody, "memo": "main"}),
        ("withdrawals", {"key": "cash", "amount": "400"}),
    ]:
        a.api("POST", f"/v1/accounts/main/{kind}", order | {"method": "USD@york"})
    need("the retirement", lambda: a.run("retire-hub", "york", "--payouts", "paid").code == 0)
    york.start()
    a.must("join", york.invite)
    need("the reviews", lambda: len(a.get("/v1/reviews")["reviews"]) == 3, 60)
    decide(a, "rent", "release")
    if not control:
        set_policy(a)
    # The hub refuses the mistyped one when it is ordered again, which opens a second review.
    for key in ["cash", "slip", "slip"]:
        if not within(15, lambda key=key: reviews_of(a, key)):
            return False, f"expected a review of {key}"
        command = ("review", "return", reviews_of(a, key)[0]["id"], "--account", "_node")
        if not control:
            if a.run(*command).code == 0:
                return False, f"expected the return of {key} to wait for approval"
            a.restart()
            need("the books", lambda: a.get("/v1/books")[1]["reconciled"], 60)
            a.must("approve", waiting(a)[0], "--token", APPROVER)
        a.must(*command)

    def seen() -> tuple[object, ...]:
        notes = ["may have been paid" in it["note"] for it in york.must("ledger", "withdrawals", "--json").json()]
        equity, reviews = a.get("/v1/books")[1]["equity"], a.get("/v1/reviews")["reviews"]
        return a.balance(asset="USD@york"), b.balance(), equity, notes, reviews

    wanted = (200, 1, "100.00", [True], [])
    return within(15, lambda: seen() == wanted), f"expected balances, equity, warnings, reviews {wanted}; saw {seen()}"


run(case)
