"""A cursor from the lost window must be refused, even if a new row ends where its own did. Older ones stay good.

The control crashes the node instead, so that it loses nothing.
"""

import tomllib
import urllib.error
import urllib.request

from frame import run
from operators import DIRECT
from restores import restore_site


def case(net, control):
    node = net.node("a", net.hub("york", "USD:2"), "100 USD")

    def cursors(after, until):
        """Those up to the event that names `until`, or None if `after` is refused."""
        api = tomllib.loads(node.config.read_text())["api"]
        url, token = f"http://{api['listen']}/v1/accounts/main/events?after={after}", api["admin_token"]
        try:
            stream = DIRECT.open(urllib.request.Request(url, None, {"Authorization": f"Bearer {token}"}), timeout=60)
        except urllib.error.HTTPError as refusal:
            if refusal.status != 400:
                raise
            return None
        seen = []
        with stream:
            for line in map(bytes.decode, stream):
                if line.startswith("id: "):
                    seen.append(line[4:].strip())
                if until in line:
                    break
        return list(dict.fromkeys(seen))

    def credit(word, lengths):
        for count, length in enumerate(lengths):
            node.must("deposit", "0.01", "USD", "--key", f"{word}-{count:02}{'x' * length}")
        node.must("deposit", "0.01", "USD", "--key", f"{word}-last")
        return cursors("start", f"{word}-last")

    kept = credit("kept", [0])
    node.must("backup", "set", net.folder / "store")
    node.must("backup", "off")
    lost = credit("lost", range(60))[len(kept) :]
    if control:
        node.restart()
    else:
        restore_site(node)
    every = credit("anew", range(60, 0, -1))
    node.restart()
    stay = every[: len(kept)] == kept and cursors(kept[-1], "anew-last") == every[len(kept) :]
    resumes = cursors(every[-3], "anew-last") == every[-2:]
    taken = sum(cursors(it, "id: ") is not None for it in lost)
    return stay and resumes and taken == (len(lost) if control else 0), (
        f"expected only lost cursors to be refused; {taken} of {len(lost)} were taken. {stay=}, {resumes=}"
    )


run(case)
