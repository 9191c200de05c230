"""With the store down, three removals say to ask again once it works. The repeat is then refused, with the store down or up.

With --control the command is a freeze, whose repeat is confirmed.
"""

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    _, b, _ = net.line(3)
    b.open_account("shop", "USD")
    store, away = net.folder / "store", net.folder / "away"
    b.must("backup", "set", store)
    store.rename(away)
    commands = ["peer freeze a"] if control else ["peer remove a", "peer close c USD", "account remove shop"]
    codes = {it: [b.run(*it.split()).code for _ in range(2)] for it in commands}
    away.rename(store)
    need("the store", lambda: b.run("account", "freeze", "main").code == 0)
    for it in commands:
        codes[it].append(b.run(*it.split()).code)
    return all(it == [4, 4, 0] for it in codes.values()), f"expected the exit codes 4, 4 and then 0; saw {codes}"


run(case)
