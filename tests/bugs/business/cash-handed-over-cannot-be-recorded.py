"""A clerk takes a remittance and hands the cash over. If the account has since been closed, or its ceiling lowered,
`paid-out` is refused, and all that the clerk can still do is to send the money back too."""

from decimal import Decimal

from firm import must, run
from operators import Network, within
from remitting import Remitting


def case(net: Network) -> tuple[bool, str, str]:
    firm = Remitting(net)
    full, closed = firm.send("full"), firm.send("closed")
    answers = [firm.clerk(it, "take", key="counter") for it in (full, closed)]
    firm.receiver.put("/v1/accounts/bureau", {"method": "KES@york", "ceiling": "1"})
    answers.append(firm.clerk(full, "paid-out", reference="slip 1"))
    must(firm.receiver, "DELETE", "/v1/accounts/bureau")
    answers.append(firm.clerk(closed, "paid-out", reference="slip 2"))
    firm.receiver.restart()
    is_told = within(20, lambda: firm.status("full") == firm.status("closed") == "paid_out")
    missing = Decimal(full["delivered"]) + Decimal(closed["delivered"]) - firm.receiver.balance("bureau")
    seen = (answers, is_told, missing)
    return seen == ([200] * 4, True, 0), "both to be recorded, credited and told", str(seen)


run(case)
