"""A new webhook's server refuses everything, for a wrong secret. The operator mends that, and adds the `after` it lacked.

In the control the server answers 429 until then.
"""

import time
import tomllib
import urllib.request

from frame import run
from operators import DIRECT, Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    a.open_account("shop", "USD")
    for key in ("old-1", "old-2"):
        a.must("deposit", "10", "USD", "--account", "shop", "--key", key)
    api = tomllib.loads(a.config.read_text())["api"]
    headers = {"Authorization": f"Bearer {api['admin_token']}"}
    with DIRECT.open(
        urllib.request.Request(f"http://{api['listen']}/v1/accounts/shop/events", None, headers)
    ) as stream:
        cursor = next(line for line in stream if line.startswith(b"id:")).split()[1].decode()
    keys = []
    refusing = net.serve(lambda _: 429 if control else 401)
    taking = net.serve(lambda body: keys.extend(it["data"]["key"] for it in body["events"]) or 200)
    a.add_settings(f'[webhooks.shop]\nurl = "{refusing}"\nsecret = "0123456789abcdefgh"\naccount = "shop"')
    time.sleep(10)
    a.edit_settings(lambda text: text.replace(f'"{refusing}"', f'"{taking}"\nafter = "{cursor}"'))
    a.must("deposit", "10", "USD", "--account", "shop", "--key", "new")
    need("the new event", lambda: "new" in keys)
    time.sleep(2)
    return keys == ["new"], f"expected only the credit after the cursor; saw {keys}"


run(case)
