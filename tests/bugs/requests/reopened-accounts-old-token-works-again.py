"""An account is closed and reopened with a new token, and its old one is then given to a clerk.

The control replaces the token without closing the account.
"""

from frame import run
from operators import Network, need
from staffed import Person


def case(net: Network, control: bool) -> tuple[bool, str]:
    node = net.node("a", net.hub("york", "USD:2"), "100 USD")
    old = Person(node)
    node.must("account", "add", "amina", "USD", "--hash", old.hash)
    if control:
        node.must("account", "token", "amina")
    else:
        need("the account to close", lambda: node.api("DELETE", "/v1/accounts/amina")[0] == 204)
        node.must("account", "add", "amina", "USD", "--reopen")
    code = node.run("token", "add", "tom", "--role", "accounts", "--hash", old.hash).code
    status = old.api("POST", "/v1/accounts/amina/credits", {"key": "k", "amount": "50"})[0]
    return status == 401, f"expected the old token to stay dead; `token add` exited with {code}, a credit got {status}"


run(case)
