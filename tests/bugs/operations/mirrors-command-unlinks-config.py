"""`tallow mirrors` and `init-standby` put a plain file in the place of a config that is a link, so edits of its target are ignored.

With --control the command is `token reset`, which writes the config too.
"""

import sys

from firm import CONTROL, run
from journal_rig import Mirror
from operators import HOST, Network


def case(net: Network) -> tuple[bool, str, object]:
    a, kept = net.node("a", net.hub("york", "USD:2"), "100 USD"), net.folder / "kept.toml"
    a.config.rename(kept)
    a.config.symlink_to(kept)
    kept.chmod(0o640)
    before = kept.read_text()
    if CONTROL:
        a.must("token", "reset")
    elif "--standby" in sys.argv:
        a.must("init-standby", "--address", f"{HOST}:{net.ports()}", "--dir", a.folder / "standby")
    else:
        spare = Mirror(net, net.folder / "spare", a.key).start()
        a.must("mirrors", "add", f"{spare.key}@{HOST}:{spare.port}", "--spare")
    seen = a.config.is_symlink(), kept.read_text() != before, a.config.stat().st_mode & 0o777 == 0o640
    return all(seen), "(still a link, its target changed, its mode kept) to be all true", seen


run(case)
