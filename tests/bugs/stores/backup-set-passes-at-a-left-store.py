"""`backup set` names a store that the backup has left, does not move it back, and says that all is well.

It runs at a standby, and then at an instance that takes over while the command waits. In the control no store was left.
"""

from concurrent.futures import ThreadPoolExecutor

from frame import run
from journal_rig import Site
from operators import Network, need

LEFT = "has left that store"


def case(net: Network, control: bool) -> tuple[bool, str]:
    site = Site(net, net.hub("york", "USD:2"), standbys=1).start()
    primary, standby, old = site.primary, site.standbys[0], str(net.folder / "old")
    for instance in (primary, standby):
        net.must("backup", "set", old, "--config", instance.config)
    if not control:
        net.must("backup", "set", net.folder / "new", "--config", primary.config)
        need("the standby to read of the move", lambda: standby.journal()["names_left_store"])
    at_standby = standby.run("backup", "set", old)

    # Without the mirrors it can neither see a primary nor take over.
    for process in (standby, primary, *site.mirrors):
        process.kill()
    net.must("backup", "off", "--config", standby.config)
    standby.start()
    need("the wait", lambda: standby.waits_for("waiting for"))
    with ThreadPoolExecutor() as pool:
        command = pool.submit(standby.run, "backup", "set", old)
        need("the change of the config", lambda: "backup" in standby.settings["process"])
        for mirror in site.mirrors:
            mirror.start()
    need("the takeover", standby.is_ready)
    at_takeover, is_left = command.result(), standby.journal()["names_left_store"]
    again = standby.run("backup", "set", old)
    held = (
        (at_standby.code, LEFT in at_standby.out) == (0, not control)
        and (at_takeover.code != 0, LEFT in at_takeover.err) == (is_left, is_left)
        and (again.code, standby.journal()["names_left_store"]) == (0, False)
    )
    seen = "; ".join(f"exit {it.code}, {(it.out or it.err).strip()!r}" for it in (at_standby, at_takeover, again))
    return held, f"expected each to say if the store is left, and the third to move the backup back; saw {seen}"


run(case)
