"""After the receiver's restore, what was cancelled, returned, taken or paid out in the lost window waits again,
and a clerk can take it. The sender is down until after the restore has been finished."""

from decimal import Decimal

from firm import run
from operators import Network, need, within
from remitting import FUNDS, Remitting
from restores import restore, save

FATES = ("cancelled", "returned", "paid_out", "taken", "waiting")


def case(net: Network) -> tuple[bool, str, str]:
    firm = Remitting(net)
    sender, receiver = firm.sender, firm.receiver
    sent = {key: firm.send(key) for key in (*FATES, "untold")}
    save(receiver, "backup")
    receiver.start()
    need("the cancellation", lambda: firm.cancel("cancelled") == 200)
    firm.clerk(sent["returned"], "returned", reason="not collected")
    for key in ("paid_out", "taken"):
        firm.clerk(sent[key], "take", key="counter")
    firm.clerk(sent["paid_out"], "paid-out", reference="slip 1")
    need("the statuses", lambda: tuple(map(firm.status, FATES)) == FATES, 60)
    balance = sender.balance("amina")
    sender.stop()
    firm.clerk(sent["untold"], "take", key="counter")
    firm.clerk(sent["untold"], "paid-out", reference="slip 2")

    def takes() -> list[str]:
        return [key for key in sent if firm.clerk(sent[key], "take", key="another") == 200]

    restore(receiver, "backup")
    receiver.accept_loss()
    receiver.start()
    repeat = firm.clerk(sent["untold"], "paid-out", reference="slip 2")
    receiver.must("restore", "--finish")
    receiver.restart()
    if (taken := takes()) or repeat != 200:
        return False, "none to be taken before the sender has answered", f"{taken}, and {repeat} for a lost payout"

    sender.start()
    paid_out = sum(Decimal(sent[key]["delivered"]) for key in ("paid_out", "untold"))
    if not within(60, lambda: receiver.balance("bureau") == paid_out):
        return False, f"the sender's answer to bring back payouts of {paid_out}", f"{receiver.balance('bureau')}"
    if taken := takes():
        return False, "none to be taken on the sender's word alone, after a restore without a backup", f"{taken}"
    receiver.api("POST", f"/v1/accounts/bureau/reviews/{sent['waiting']['id']}/release")

    def seen() -> tuple[object, ...]:
        return takes(), receiver.balance("bureau"), receiver.get("/v1/reviews")["reviews"], sender.balance("amina")

    held = within(60, lambda: seen() == (["waiting"], paid_out, [], balance)) and balance > FUNDS - 81
    gain = Decimal(sender.get("/v1/income")["methods"][0]["underwriting"])
    return held and gain <= 0, "only what still waits to be taken, and nothing to come back twice", f"{seen()}, {gain}"


run(case)
