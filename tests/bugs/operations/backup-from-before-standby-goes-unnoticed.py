"""A node restored from a config of before `init-standby` serves as if it had no standby, and `status` names no problem.

With --control the backup was renewed after `init-standby`.
"""

import shutil

from frame import run
from operators import Network, need, within
from pairs import Pair, call


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "100 USD")
    backup = a.config.read_text()
    pair = Pair(a)
    pair.stop(0)
    need("the takeover", lambda: pair.primary() == 1, 40)
    shutil.rmtree(a.folder / "data")
    if not control:
        a.config.write_text(backup)
    pair.start(0)
    need("the restored instance", lambda: call(a.config, "GET", "/v1/journal")[0] == 200)

    def is_known() -> bool:
        is_paired = call(a.config, "GET", "/v1/journal")[1].get("standby")
        return bool(is_paired) or "a standby runs" in a.run("status").out

    held = within(20, is_known)
    return held, f"expected it to know of its standby, or `status` to say that it does not; that is so: {held}"


run(case)
