"""With retention on, a standby drops old history too, and one that starts on an empty disk can take over."""

import shutil
from decimal import Decimal

from frame import run
from long_history import PAYER, PAYMENTS, pay_all, share_on_disk
from operators import Network, need
from pairs import Pair

COUNT, MORE = 24_000, 12_000


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    to, pair = a.open_account("shop", "USD"), Pair(a)
    for config in pair.configs:
        net.must("backup", "set", net.folder / "store", "--config", config)
    first = pair.primary()
    a.config, rows = pair.configs[first], [config.parent / "data/history/rows" for config in pair.configs]
    pay_all(a, to, range(COUNT))
    a.must("backup", "retain", "0")
    need("both instances to drop old rows", lambda: all(share_on_disk(file) < 0.5 for file in rows), 120)

    for lost, count in [(first, COUNT + MORE), (1 - first, COUNT + MORE)]:
        pair.stop(lost)
        shutil.rmtree(pair.configs[lost].parent / "data")
        a.config = pair.configs[1 - lost]
        need("the takeover", lambda: a.balance() > 0)
        pay_all(a, to, range(COUNT, count))
        pair.start(lost)
        pair.await_standby()
    pay_all(a, to, range(0, COUNT + MORE, 37))
    seen = a.balance("shop"), a.get(f"{PAYMENTS}/key-1.")["order"]["payer"] == PAYER, a.run("backup", "verify").code
    expected = (COUNT + MORE) * Decimal("0.01"), True, 0
    return seen == expected, f"expected {expected}; saw {seen}"


run(case)
