"""One file of history/ that is put back from a backup makes a hub forget its keys, and book a deposit twice.

The index was rebuilt since the backup (as after any restore), so it has a new salt, and its `run-0` has the size of the
backup's. Nothing ties a run to its manifest, so every lookup in it misses, with no error. The mirrors are sound.
With --control the whole of history/ is put back.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from firm import CONTROL, must, open_account, run
from operators import SetupError, need


def case(net):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1 USD"), net.node("b", hub, "1 USD")
    _, token = open_account(a, "carol")
    hub.must("ledger", "deposit", a.invite, "100000", "USD", "--customer", "carol")
    wire = ["ledger", "deposit", b.invite, "800", "USD", "--key", "wire-7731"]
    hub.must(*wire)
    history = hub.folder / "data" / "history"
    with ThreadPoolExecutor(8) as pool:
        for batch in range(100):
            if (history / "manifest").exists():
                break
            order = lambda number: {"key": f"{batch}-{number}", "amount": "1", "to": b.key}
            list(
                pool.map(lambda number: must(a, "POST", "/v1/accounts/carol/payouts", order(number), token), range(200))
            )
            time.sleep(0.3)
    a.stop()
    b.stop()

    def rebuild():
        hub.stop(signal.SIGTERM)
        shutil.rmtree(history)
        hub.start()
        need("the index", (history / "manifest").exists)

    # A run's size depends on its salt, and the first may have a rare one. So any earlier one will do.
    for _ in range(21):
        rebuild()
        backup = net.folder / f"backup-{(history / 'run-0').stat().st_size}"
        if backup.exists():
            break
        shutil.copytree(history, backup)
    else:
        raise SetupError("the runs never had the same size")
    hub.stop(signal.SIGTERM)
    for file in backup.iterdir() if CONTROL else [backup / "run-0"]:
        shutil.copy(file, history)
    hub.start()
    again = hub.run(*wire)
    deposited = sum(Decimal(row[1]["deposited"]) for row in hub.must("ledger", "balances", b.key, "--json").json())
    lines = len(hub.must("ledger", "statement", b.key, "--json").json())
    print(f"the repeat exits {again.code}; the member's statement shows {lines} lines")
    return deposited == 801, "800 booked under one key, beside the 1 for its customer", f"{deposited}"


run(case)
