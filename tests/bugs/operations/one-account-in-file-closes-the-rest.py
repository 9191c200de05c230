"""An account that is added to a file from `settings export --no-accounts` closes every other account.

With --control it is added to a whole export.
"""

from firm import CONTROL, run
from operators import Network


def case(net: Network) -> tuple[bool, str, object]:
    a, kept = net.node("a", net.hub("york", "USD:2"), "100 USD"), net.folder / "kept.toml"
    a.open_account("amina", "USD")
    exported = a.must("settings", "export", *([] if CONTROL else ["--no-accounts"])).out
    kept.write_text(f'{exported}[node.accounts.connector]\nmethod = "USD@york"\ntoken_sha256 = "{"a" * 52}"\n')
    a.must("settings", "apply", kept)
    seen = sorted(a.get("/v1/settings")["accounts"])
    return seen == ["amina", "connector", "main"], "amina, connector and main to be open", seen


run(case)
