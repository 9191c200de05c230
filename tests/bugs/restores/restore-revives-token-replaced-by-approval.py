"""Under a policy a staff token is replaced by approval. That is confirmed without the backup, so a restore undoes it.

The store works throughout. With --hub it is a hub's token. The control loses the site only after the next point.
"""

import sys

from firm import CONTROL, run
from operators import SetupError, need
from restores import has_hub, restore_site

AT_HUB = "--hub" in sys.argv


def case(net):
    a, b = net.line(2)
    site, ledger = (net.main_hub, ["ledger"]) if AT_HUB else (a, [])
    ann, leaked, fresh = (net.must("token", "new", "--json").json() for _ in range(3))

    def by(token, *words):
        if AT_HUB:
            return net.run("ledger", *words, "--hub", site.invite, "--token", token["token"])
        return site.run(*words, "--token", token["token"])

    def spend(key):
        return by(leaked, *(("deposit", a.invite) if AT_HUB else ("pay", b.address)), "100", "USD", "--key", key).code

    def await_point():
        def stored_at():
            status = site.must("status", "--json").json()
            return status.get("journal", status)["backup"]["stored_at"]

        last = stored_at()
        need("the next point", lambda: stored_at() != last, 60)

    site.must(*ledger, "token", "add", "ann", "--role", "approver", "--hash", ann["hash"])
    tom = (*ledger, "token", "add", "tom", "--role", "payments,accounts", "--hash")
    site.must(*tom, leaked["hash"])
    site.must(*ledger, "policy", "set", "--move", "1000 USD", "--credit", "1000 USD")
    site.must("backup", "set", net.folder / "store")
    if site.run(*tom, fresh["hash"]).code != 7:
        raise SetupError("the new token should wait")
    listed = site.must(*ledger, "approvals", "--json").json()
    (waiting,) = listed["waiting"] if isinstance(listed, dict) else listed
    await_point()
    approved, before = by(ann, "approve", waiting["id"]).code, spend("one")
    if approved or not before:
        raise SetupError(f"the approval exited with {approved}, and the old token with {before}")
    if CONTROL:
        await_point()
        await_point()
    restore_site(site)
    if not AT_HUB:
        a.must("token", "reset")
    need("the hub", lambda: has_hub(a, b), 90)
    site.must("restore", "--finish")
    after = spend("two")
    return (
        after != 0,
        "the replaced token to stay refused",
        f"its order of 100 exit with {before} before the restore, and {after} after",
    )


run(case)
