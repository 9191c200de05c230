"""`erase` at a sender is accepted while an old remittance still waits, and spoils every status that comes later.

Its receipt for a later payout does not verify. With --restore it is cancelled instead, and the receiver is restored: it
rejects the sender's proof of the cancellation, and the remittance can be taken though its money went back.
The control does not erase. Needs `cc`.
"""

import sys
from datetime import UTC, datetime, timedelta

from frame import run
from operators import Clock, Network, need, within
from releases import PAYMENTS, open_bureau, remittance
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    clocks = [Clock(a), Clock(b)]
    a.restart()
    b.restart()
    before = a.balance()
    paid = a.insist("POST", PAYMENTS, remittance("k", open_bureau(b)))[1]
    need("the remittance", lambda: paid["state"] == "complete", 0)
    for clock in clocks:
        clock.set_ahead(86_400)
    tomorrow = f"{datetime.now(UTC) + timedelta(days=1):%F}"
    erased = None if control else a.run("erase", "--before", tomorrow, "--yes").code
    take = ("remittance", "take", paid["id"], "--account", "bureau", "--key", "counter")

    if "--restore" in sys.argv:
        back_up_once(b)
        a.must("payment", "k", "--cancel")
        need("the money to come back", lambda: a.balance() == before)
        restore_site(b)
        b.must("restore", "--finish")
        is_taken = within(25, lambda: b.run(*take).code == 0)
        return not is_taken, (
            f"expected no take of a remittance that has come back; erase exited with {erased}, "
            f"and take said {(b.run(*take).out or b.run(*take).err).split()[:12]}"
        )

    b.must(*take)
    b.must("remittance", "paid-out", paid["id"], "--account", "bureau", "--reference", "slip")
    need("the status", lambda: a.get(f"{PAYMENTS}/k").get("status", {}).get("state") == "paid_out")
    file = net.folder / "receipt.json"
    file.write_text(a.run("payment", "k", "--receipt").out)
    verified = net.run("verify", file)
    return verified.code == 0, (
        f"expected erase to be refused, or the later receipt to verify; erase exited with {erased}, "
        f"and verify with {verified.code}: {verified.last_line}"
    )


run(case)
