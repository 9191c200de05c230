"""After one damaged object under index/, a node stores all its recent rows again every 10 s, and deletes none.

One bit of the object is changed. The control deletes the object instead, which one new edition mends. Needs `cc`.
"""

from frame import run
from long_history import pay_all
from mock_s3 import backup_of
from operators import Clock, Network, need, within
from retained import COUNT


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, store = net.node("a", net.hub("york", "USD:2"), "1000 USD"), net.folder / "store"
    # Its first few rows are old, or no edition would be made.
    Clock(a).set_ahead(31 * 86_400)
    a.restart()
    pay_all(a, a.open_account("shop", "USD"), range(COUNT))
    a.must("backup", "set", store)
    a.must("backup", "retain", "30")
    need("an edition", lambda: backup_of(a)["edition"], 120)
    own, editions = store / a.key / "v1", set()

    def stored() -> int:
        editions.add(str(backup_of(a)["edition"]))
        return sum(file.stat().st_size for file in (own / "rows").iterdir() if "#" not in file.name) >> 20

    # The smallest is the edition's own list, and the scrub begins with the next.
    victim, before = sorted((own / "index").iterdir(), key=lambda it: it.stat().st_size)[1], stored()
    if control:
        victim.unlink()
    else:
        sound = victim.read_bytes()
        victim.write_bytes(bytes([sound[0] ^ 1]) + sound[1:])
    need("the node to notice", lambda: (backup_of(a)["stock"] or {}).get("lacks_edition"), 120)
    has_grown = within(70, lambda: stored() > 5.5 * before)
    verified = a.run("backup", "verify")
    return not has_grown and verified.code == 0, (
        f"expected one new edition to mend it; saw {len(editions)} editions, rows/ grow from {before} to {stored()} "
        f"MiB, and `verify` exit {verified.code}"
    )


run(case)
