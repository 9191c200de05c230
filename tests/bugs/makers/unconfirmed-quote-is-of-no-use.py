"""The command of 0873548 cannot read an unconfirmed quote, or a history that has a payment by one.

This release's command refuses the `--min` that such a quote asks for. With --control the maker is trusted, and no minimum is given.
"""

from firm import CONTROL, must, run
from operators import Network
from programs import THIRD_RELEASE
from shillings import corridor


def case(net: Network) -> tuple[bool, str, str]:
    _, sender, maker, receiver = corridor(net, 50_000, 500_000)
    if CONTROL:
        sender.put("/v1/trusted-makers", {"makers": [maker.get("/v1/status")["id"]]})
    quote = must(sender, "GET", f"/v1/accounts/main/quote?to={receiver.address}&amount=10")
    stated = {} if CONTROL else {"minimum": "1000"}
    order = {"key": "by-api", "to": receiver.address, "amount": "10", "quote": quote["id"]}
    must(sender, "POST", "/v1/accounts/main/payments", order | stated)

    pay = ("pay", receiver.address, "10", "USD", "--quote", quote["id"])
    runs = {"pay": sender.run(*pay, *(() if CONTROL else ("--min", "1000")))}
    net.binary = THIRD_RELEASE
    runs |= {"old quote": sender.run("quote", receiver.address, "10", "USD"), "old payments": sender.run("payments")}
    unseen = sender.run(*pay).code
    failed = {name: it.last_line for name, it in runs.items() if it.code}
    return (
        not failed and unseen == (0 if CONTROL else 3),
        "each command to work, and no payment on an unconfirmed price without a minimum",
        f"failures {failed}, and exit code {unseen} without one",
    )


run(case)
