"""A maker's hovering funds are asked for twice if its spread is edited, or a restart replays a change of their band.

The control does neither.
"""

import re

from frame import run
from operators import need


def case(net, control):
    maker = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}').maker

    def usd():
        return next((it for it in maker.get("/v1/treasury")["methods"] if it["method"].startswith("USD")), {})

    def key():
        need("the funds", usd)
        return (usd().get("due") or {}).get("key")

    need("the funds", usd)
    funds = float(usd()["funds"])
    maker.must("treasury", "set", "USD", "--min", f"{funds + 40:.2f}", "--max", f"{funds + 9000:.2f}")
    need("the warning", key)
    maker.must("treasury", "set", "USD", "--min", f"{funds + 30:.2f}", "--max", f"{funds + 9000:.2f}")
    keys = [key()]
    net.hubs[0].must("ledger", "deposit", maker.invite, "50", "USD")
    need("the deposit", lambda: float(usd()["funds"]) > funds + 40)
    if not control:
        maker.restart()
    keys.append(key())
    if not control:
        file = net.folder / "settings.toml"
        file.write_text(re.sub(r"spread_ppm = \d+", "spread_ppm = 777", maker.must("settings", "export").out))
        maker.must("settings", "apply", file)
    keys.append(key())
    return len(set(keys)) == 1, f"expected one warning to stand; saw {keys}"


run(case)
