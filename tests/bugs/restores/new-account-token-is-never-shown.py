"""A customer's token is replaced while the store is down. In the control the store stays up."""

import re

from firm import call, open_account
from frame import run
from operators import Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, store = net.node("a", net.hub("york", "USD:2"), "100 USD"), net.folder / "store"
    _, old = open_account(a, "amina")
    a.must("backup", "set", store)
    if not control:
        store.rename(net.folder / "away")
    said = a.run("account", "token", "amina")
    tokens = [old, *re.findall(r"\b[0-9a-f]{40}\b", said.out + said.err)]
    answers = [call(a, "GET", "/v1/accounts/amina", None, token)[0] for token in tokens]
    return 200 in answers, f"expected the old token or a printed one to work; saw {answers}, after exit {said.code}"


run(case)
