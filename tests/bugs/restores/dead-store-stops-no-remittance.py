"""With only the store down, a remittance is sent, taken and paid out. What a restore would undo is not confirmed, and
a return waits.
"""

from frame import run
from operators import Network, need, within
from pairs import call
from remitting import Remitting


def case(net: Network, _control: bool) -> tuple[bool, str]:
    it, store, away = Remitting(net), net.folder / "store", net.folder / "away"
    token = it.receiver.must("token", "add", "carol", "--json").json()["token"]
    for node in it.sender, it.receiver:
        node.must("backup", "set", store)
    store.rename(away)

    rent, school = it.send("rent"), it.send("school")
    steps = [it.clerk(rent, "take", key="counter"), it.clerk(rent, "paid-out", reference="slip")]
    need("the status", lambda: it.status("rent") == "paid_out", 60)
    exits = [it.receiver.run("token", *command).code for command in (["revoke", "carol"],) * 2 + (["reset"],)]
    refusal = call(it.receiver.config, "GET", "/v1/books", token)[0]
    it.clerk(school, "returned", reason="not collected")
    is_early = within(5, lambda: it.status("school") == "returned")

    away.rename(store)
    is_back = within(60, lambda: it.status("school") == "returned")
    repeats = [it.receiver.run("token", *command).code for command in (["revoke", "carol"], ["reset"])]
    seen = steps, exits, refusal, is_early, is_back, repeats
    expected = [200, 200], [4, 4, 4], 401, False, True, [0, 0]
    return seen == expected, f"expected {expected}; saw {seen}"


run(case)
