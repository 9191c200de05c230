"""`upgrade-config` drops a webhook's new secret without a word, and the problem in `status` ends with the leaked one in force.

The secret is replaced in a config that still has `[webhooks]`. The reload fails, and says to run `upgrade-config`.
With --control the secret is not replaced, and must not be listed.
"""

from firm import CONTROL, run
from operators import Network

OLD, NEW = "the-leaked-secret-0123456789", "its-replacement-0123456789"


def case(net: Network) -> tuple[bool, str, object]:
    a = net.node("a", net.hub("york", "USD:2"), "100 USD")
    webhook = f'[webhooks.shop]\nurl = "{net.serve(lambda _: 200)}"\nsecret = "{OLD}"'
    a.add_settings(webhook)
    a.add_config(webhook if CONTROL else webhook.replace(OLD, NEW))
    is_refused, said = a.run("reload").code == 3, a.must("upgrade-config").out
    seen, expected = (is_refused, "webhooks.shop: a new secret" in said), (not CONTROL, not CONTROL)
    return seen == expected and NEW not in said, f"(reload refused, secret named) to be {expected}", seen


run(case)
