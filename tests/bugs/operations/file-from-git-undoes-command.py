"""A file of settings with no version undoes a command, and brings back a leaked secret, once another file has been applied.

The file is applied as by CI. The fee is then set by command, and the webhook's secret is replaced through an export, as the
guide says. CI runs again. With --control the secret is not replaced, so no other file is applied.
"""

import re

from firm import CONTROL, run
from operators import Network


def case(net: Network) -> tuple[bool, str, object]:
    a, kept = net.node("a", net.hub("york", "USD:2"), "100 USD"), net.folder / "kept.toml"
    webhook = f'[webhooks.shop]\nurl = "{net.serve(lambda _: 200)}"\nsecret = "the-leaked-secret-0123456789"\n'
    kept.write_text(re.sub(r"(?m)^version = .*\n", "", a.must("settings", "export", "--no-accounts").out) + webhook)
    a.must("settings", "apply", kept)
    a.must("fee", "7")
    if not CONTROL:
        a.edit_settings(lambda text: text.replace("(hidden)", "its-replacement-0123456789"))
    again = a.run("settings", "apply", kept)
    seen = again.code, a.get("/v1/settings")["fee_ppm"]
    return seen == (3, 7), "(exit code, fee) to be (3, 7)", f"{seen}: {again.last_line}"


run(case)
