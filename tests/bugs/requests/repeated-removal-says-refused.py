"""With the store down, `account remove` exits with 4, "ask again". The repeat says that there is no such account.

A restore then opens the account again, and its token works. In the control the repeat goes through the API.
"""

from firm import CONTROL, call, open_account, pay, run
from operators import carries, need
from restores import restore_site


def case(net):
    a, b = net.line(2)
    address, token = open_account(a, "amina")
    pay(a, "main", "in", address, "100")
    store, away = net.folder / "store", net.folder / "away"
    a.must("backup", "set", store)
    store.rename(away)
    store.write_text("")
    pay(a, "amina", "out", a.address, "100")
    first = a.run("account", "remove", "amina").code
    if CONTROL:
        second, words = call(a, "DELETE", "/v1/accounts/amina")
    else:
        again = a.run("account", "remove", "amina")
        second, words = again.code, again.last_line
    a.stop()
    store.unlink()
    away.rename(store)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    after = call(a, "GET", "/v1/accounts/amina", None, token)[0]
    return (
        second in (4, 503),
        "the repeat to say that the backup lacks it",
        f"{first}, then {second} ({words}); after a restore its token gets {after}",
    )


run(case)
