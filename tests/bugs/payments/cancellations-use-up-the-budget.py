"""A customer pays and cancels, midway or after arrival, and the operator's budget bears both conversions each time."""

from decimal import Decimal

from firm import must, run
from operators import Network
from remitting import FUNDS, Remitting


def case(net: Network) -> tuple[bool, str, str]:
    firm = Remitting(net)
    firm.send("midway", "2000", wait_s=0)
    while Decimal((payment := firm.read("midway"))["sent"]) < 50 and payment["state"] == "pending":
        pass
    firm.cancel("midway", token=firm.token)
    quote = must(firm.sender, "POST", "/v1/accounts/amina/quotes", {"key": "q", "to": firm.to, "amount": "20"})
    firm.send("arrived", quote=quote["id"])
    firm.cancel("arrived", token=firm.token)
    own = [firm.once_back(key) for key in ("midway", "arrived")]
    share = (FUNDS - firm.sender.balance("amina")) / sum(Decimal(it["sent"]) for it in own)
    gain = sum(Decimal(it["underwriting"]) for it in firm.sender.get("/v1/income")["methods"])

    firm.send("granted")
    refusal = firm.cancel("granted", "?cover=true", firm.token)
    if gain or not 0 < share < Decimal("0.005") or refusal != 403 or any(it.get("covered") for it in own):
        return False, "the customer to bear it", f"{gain} for the operator, a share of {share} for her, and {refusal}"

    firm.cancel("granted", "?cover=true")
    late = firm.send("late")
    firm.clerk(late, "take", key="counter")
    firm.cancel("late", token=firm.token)
    firm.clerk(late, "returned", reason="not collected")
    back = [firm.once_back(key)["return"]["restored"] for key in ("granted", "late")]
    return back == ["20.00"] * 2, "all back if the operator grants it, or if it was too late to cancel", str(back)


run(case)
