"""A new standby is given an admin token of its own before it ever runs. Its first takeover revokes the primary's.

The primary's config was never touched, and refuses its own token once it serves again. Release 4724764 does not.
With --control the standby keeps the token that `init-standby` copied.
"""

from journal_rig import Instance, run
from operators import HOST, Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "100 USD")
    a.must("init-standby", "--address", f"{HOST}:{net.ports()}", "--dir", a.folder / "standby")
    a.start_mirrors()
    first, second = Instance(net, "node", a.config), Instance(net, "node", a.folder / "standby/tallow.toml")
    token = first.settings["api"]["admin_token"]
    if not control:
        second.set("admin_token", '"the-standbys-own-token-0123456789"', "api")
    a.stop()
    first.start()
    need("the primary", first.is_mirrored)
    second.start()
    need("a takeover to be possible", first.can_take_over)
    first.kill()
    need("the takeover", second.is_ready)
    first.start()
    need(
        "a takeover to be possible",
        lambda: second.api("GET", "/v1/journal", token=token)[1]["standby"]["can_take_over"],
    )
    second.kill()
    need("the takeover back", first.is_ready)
    status, _ = first.api("GET", "/v1/accounts")
    return status != 200, f"expected the first instance to take its own admin token; seen {status}"


run(case)
