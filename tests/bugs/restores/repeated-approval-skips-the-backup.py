"""With the store down, the approval of an account's new token exits with 4. Its repeat exits with 0, though the store is
still down, and a restore brings the old token back. The control mends the store before the repeat, and lets it catch up.
"""

import time

from approvers import require_approval, waiting
from firm import CONTROL, call, open_account, run
from operators import SetupError, carries, need
from restores import restore_site


def case(net):
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", a.invite, "500", "USD")
    need("the equity", lambda: float(a.get("/v1/books")[0]["equity"]) >= 500)
    _, leaked = open_account(a, "amina", "100")
    ann = require_approval(a)
    store, away = net.folder / "store", net.folder / "away"
    a.must("backup", "set", store)
    store.rename(away)
    store.write_text("")
    if a.run("account", "token", "amina").code != 7:
        raise SetupError("the new token should wait")
    approve = ("approve", waiting(a), "--token", ann)

    def mend():
        store.unlink()
        away.rename(store)

    def spend():
        return call(a, "POST", "/v1/accounts/amina/payments", {"key": "k", "to": b.address, "amount": "100"}, leaked)[0]

    first = a.run(*approve)
    if CONTROL:
        mend()
        time.sleep(15)
    second, before = a.run(*approve), spend()
    a.stop()
    if not CONTROL:
        mend()
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    after = spend()
    return (
        second.code != 0 or after == 401,
        "no exit 0 until the backup has the new token",
        (
            f"`approve` exit with {first.code} ({first.last_line}) and then {second.code}; the old token gets {before} before the "
            f"restore and {after} after it, and amina has {a.balance('amina')} of 100"
        ),
    )


run(case)
