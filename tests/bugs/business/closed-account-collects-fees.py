"""An account that collects fees can be closed, and goes on taking them. Opened anew, it takes them past a ceiling.

`fees` and `till` each collect a fee of 5 USD, and are closed. `till` is then opened with a ceiling of 1 USD.
--control closes nothing, and so is refused that ceiling.
"""

from firm import CONTROL, call, must, open_account, pay, run


def case(net):
    node = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    for payer, collector in (("amina", "fees"), ("bruno", "till")):
        open_account(node, payer, "100")
        open_account(node, collector)
        must(node, "PUT", f"/v1/accounts/{payer}/fee", {"fixed": {"USD@york": "5"}, "credit_to": collector})
        if not CONTROL:
            call(node, "DELETE", f"/v1/accounts/{collector}")
    ceiling, _ = call(node, "PUT", "/v1/accounts/till", {"method": "USD@york", "ceiling": "1"})
    for payer in ("amina", "bruno"):
        pay(node, payer, "k", node.address, "20")
    closed, took, till = node.get("/v1/accounts/fees")["closed"], node.balance("fees"), node.balance("till")
    seen = f"`fees` closed = {closed} with {took} USD; a ceiling of 1 on `till` got {ceiling}, and it has {till} USD"
    return (
        not (closed and took) and not (ceiling == 200 and till > 1),
        "no fee in a closed account or over a ceiling",
        seen,
    )


run(case)
