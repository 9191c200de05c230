"""`settings export` has no freeze, screening or fee, so a node that is built from it has none.

With --stale a file from before a freeze must not lift it. With --approval a file that lifts one must wait for a second
person. With --control nothing is frozen, screened or charged.
"""

import re
import sys

from firm import CONTROL, open_account, run
from operators import Network, Node
from staffed import staff

FIELDS = ["frozen", "screened", "pays_out", "holder", "fee"]


def terms(node: Node) -> list[object]:
    return [*map(node.get("/v1/accounts/amina").get, FIELDS), node.peers()["b"]["frozen"]]


def case(net: Network) -> tuple[bool, str, str]:
    a, _ = net.line(2)
    open_account(a, "amina")
    file = net.folder / "settings.toml"
    file.write_text(bare := a.must("settings", "export").out)
    if not CONTROL:
        a.must("account", "fee", "amina", "--fixed", "2.99 USD", "--share", "1.25%")
        file.write_text(a.must("settings", "export").out)
        for command in ("account freeze amina", "account screen amina", "account pays-out amina", "peer freeze b"):
            a.must(*command.split())
        a.must("account", "holder", "amina", "Amina Otieno")
    before = terms(a)
    if "--stale" in sys.argv:
        stale = a.run("settings", "apply", file).code
        file.write_text(bare)
        a.must("settings", "apply", file, "--force")
        return stale == (0 if CONTROL else 3) and terms(a) == before, f"a refusal, and {before}", f"{stale}, {terms(a)}"
    if "--approval" in sys.argv and not CONTROL:
        tom, ann = staff(a)
        file.write_text(text := tom.expect(0, "settings", "export").out.replace("frozen = true", "frozen = false"))
        approval, waiting = tom.ask("settings", "apply", file), terms(a)
        ann.expect(0, "approve", approval)
        held = "Otieno" not in text and waiting == before and terms(a) == [False, *before[1:]]
        return held, "the freeze alone to end, once that is approved", f"{waiting}, and then {terms(a)}"
    file.write_text(re.sub(r"(?m)^(id|version) = .*\n", "", a.must("settings", "export").out))
    new = net.node("new", net.main_hub, "1 USD")
    new.must("settings", "apply", file, "--force")
    new.restart()
    again = new.must("settings", "apply", file, "--json").json()["count"]
    return terms(new) == before and not again, f"{before}", f"{terms(new)}, and {again} entries differ at a repeat"


run(case)
