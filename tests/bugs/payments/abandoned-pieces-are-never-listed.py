"""The operator abandons an atomic payment whose receiver is down. When the receiver is back and cannot return the
pieces, the payment shows no `return`, and `tallow returns` does not list it."""

from decimal import Decimal

from firm import must, run
from operators import Network, need, within
from remitting import Remitting

PATH = "/v1/accounts/amina/payments/school"


def case(net: Network) -> tuple[bool, str, str]:
    firm = Remitting(net)
    firm.send("school", "2000", wait_s=0, timeout_s=3)
    while Decimal((payment := firm.read("school"))["sent"]) < 50 and payment["state"] == "pending":
        pass
    firm.receiver.stop()
    must(firm.way.maker, "POST", "/v1/maker/adjustments", "pause")
    need("the abandoning", lambda: firm.sender.api("POST", f"{PATH}/abandon?doubt=charge")[0] == 200)
    firm.receiver.start()
    if not within(50, lambda: "school" in str(firm.sender.get("/v1/returns"))):
        return False, "it to be listed", str(firm.read("school")["state"])
    must(firm.sender, "POST", f"{PATH}/accept?minimum=45")
    must(firm.way.maker, "POST", "/v1/maker/adjustments", "resume")
    restored = firm.once_back("school")["return"]["restored"]
    return Decimal(restored) > 45, "it to be listed, and to come back", restored


run(case)
