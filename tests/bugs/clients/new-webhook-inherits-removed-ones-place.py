"""A webhook is removed. Later one with the same name is added for a new server, which should get the whole history.

In the control the new one has another name.
"""

import re
import time

from frame import run
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    a.open_account("shop", "USD")

    def add(name: str) -> list[str]:
        keys = []
        url = net.serve(lambda body: keys.extend(it["data"]["key"] for it in body["events"]) or 200)
        a.add_settings(f'[webhooks.{name}]\nurl = "{url}"\nsecret = "secret-of-{url}"\naccount = "shop"')
        return keys

    def credit(key: str) -> None:
        a.must("deposit", "10", "USD", "--account", "shop", "--key", key)

    old = add("shop")
    credit("one")
    credit("two")
    need("the old server's events", lambda: "two" in old)
    time.sleep(2)
    a.edit_settings(lambda text: re.sub(r"\[webhooks\.shop\][^\[]*", "", text))
    need("the removal", lambda: not a.get("/v1/webhooks"))
    new = add("store" if control else "shop")
    credit("three")
    need("the new server's events", lambda: "three" in new)
    return within(3, lambda: len(set(new)) == 3), f"expected all 3 credits at the new server; saw {new}"


run(case)
