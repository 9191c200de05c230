"""A webhook is added with a mistyped `after`, which is accepted. The settings are then mended.

In the control the node is also restarted.
"""

import re

from frame import run
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    got = []
    url = net.serve(lambda body: got.extend(body["events"]) or 200)
    hook = f'\n[webhooks.shop]\nurl = "{url}"\nsecret = "0123456789abcdef"\nafter = "1-2745091862230415306-0"\n'
    if a.try_settings(lambda text: text + hook).code:
        return True, "the wrong cursor is refused"
    need("its error", lambda: a.get("/v1/webhooks")["shop"]["error"])
    a.edit_settings(lambda text: re.sub(r"(?m)^after = .*$", "", text))
    if control:
        a.restart()
    a.must("deposit", "10", "USD")
    held = within(75, lambda: got)  # It reads again every 60 s.
    return held, f"expected events; saw {len(got)}, and the error {a.get('/v1/webhooks')['shop']['error']!r}"


run(case)
