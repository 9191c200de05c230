"""`backup set` refuses an empty store in place of the one with old history, even if the config names none.

The node is started from the config that was saved before `backup set`, and the operator mistypes the folder. With --reload
the folder is edited in the current config instead. The control runs `backup set` with the current config.
"""

import sys

from frame import run
from operators import Network
from retained import move_history


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    saved, slip = a.config.read_text(), net.folder / "stor"
    store, _ = move_history(a)
    slip.mkdir()
    if "--reload" in sys.argv and not control:
        a.edit_config(str(store), str(slip))
        taken = a.run("reload")
    else:
        if not control:
            a.config.write_text(saved)
        a.restart()
        taken = a.run("backup", "set", slip)
    said = " ".join((taken.out + taken.err).split())
    return bool(taken.code), f"expected the empty store to be refused; saw exit {taken.code}: {said}"


run(case)
