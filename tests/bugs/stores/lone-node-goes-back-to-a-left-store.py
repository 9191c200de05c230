"""A node with no standby, whose config has gone back to a store that it left, takes that store again by `backup set`.

The control's config does not go back.
"""

from frame import run
from operators import Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    node = net.node("a", net.hub("york", "USD:2"), "100 USD")
    old, new = net.folder / "old", net.folder / "new"
    node.must("backup", "set", old)
    node.must("backup", "set", new)
    node.stop()
    node.must("backup", "set", new if control else old)
    node.start()
    before = node.run("account", "freeze", "main").code
    node.must("backup", "set", old)
    after, problems = node.run("account", "freeze", "main").code, node.must("status", "--json").json()["problems"]
    return (before, after, problems) == (0 if control else 4, 0, []), (
        f"expected a freeze to be confirmed once the store is named; saw exit {before}, then {after} and {problems}"
    )


run(case)
