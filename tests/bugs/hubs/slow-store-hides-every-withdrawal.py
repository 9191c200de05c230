"""A hub whose store works, but slowly, lists no withdrawal for as long as members go on withdrawing.

Each answer of the store takes 1.2 s. In the control it answers at once.
"""

import itertools
import time

from bucket import Bucket
from frame import run
from operators import Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    bucket = Bucket(net)
    hub = net.hub("york", "USD:2")
    a, keys = net.node("a", hub, "10000 USD"), itertools.count()
    bucket.set_at(hub)
    bucket.delay = 0 if control else 1.2
    net.repeat(1, lambda: a.api("POST", "/v1/accounts/main/withdrawals", {"key": f"w{next(keys)}", "amount": "5"}))
    time.sleep(15)
    answers, problems, end = [], set(), time.monotonic() + 40
    while time.monotonic() < end:
        answers.append(hub.run("ledger", "withdrawals"))
        status = hub.must("status").out.splitlines()
        problems |= {line for line in status if line.startswith("Problem") and "backup" in line}
        time.sleep(0.7)
    refused = [it for it in answers if it.code]
    backup = next(line for line in status if line.startswith("Backup"))
    return not refused, (
        f"expected the withdrawals that the backup has to be listed; {len(refused)} of {len(answers)} tries in 40 s "
        f"were refused ({refused[-1].last_line[:45] if refused else '-'}), while `status` said {backup!r} "
        f"with the problems {sorted(problems)}"
    )


run(case)
