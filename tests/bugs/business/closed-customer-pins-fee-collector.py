"""An account that once collected the fees of a customer who has left cannot be closed, and the advice cannot be followed.

The refusal says to remove that customer's fee. The customer's account is closed and empty, so that gets "there is no account".
With --control the fee is removed before the customer's account is closed.
"""

from firm import CONTROL, call, must, open_account, run
from operators import Network


def case(net: Network) -> tuple[bool, str, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    open_account(a, "fees")
    open_account(a, "amina")
    must(a, "PUT", "/v1/accounts/amina/fee", {"fixed": {"USD@york": "1"}, "credit_to": "fees"})
    if CONTROL:
        must(a, "DELETE", "/v1/accounts/amina/fee")
    must(a, "DELETE", "/v1/accounts/amina")
    unset = a.run("account", "fee", "amina", "--unset")
    status, said = call(a, "DELETE", "/v1/accounts/fees")
    return (
        status == 204,
        "the collector to close",
        f"`fee --unset` exits {unset.code} ({unset.last_line}); closing gets {status} {said}",
    )


run(case)
