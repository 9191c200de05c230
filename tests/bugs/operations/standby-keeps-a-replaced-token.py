"""A standby that follows a long log lets an admin token read that was replaced at the primary alone.

The accounts make the log long. With --control there are few.
"""

from frame import run
from journal_rig import Site
from operators import Network, need, within
from pairs import token_hash


def case(net: Network, control: bool) -> tuple[bool, str]:
    site = Site(net, net.hub("york", "USD:2"), standbys=1)
    primary, standby = site.primary, site.standbys[0]
    accounts = "".join(
        f'\n[node.accounts.customer-{n:020}]\nmethod = "USD@york"\ntoken_sha256 = "{token_hash(str(n))}"\n'
        for n in range(10 if control else 60_000)
    )
    site.node.add_first_settings(accounts)
    site.start(60)
    leaked = primary.settings["api"]["admin_token"]
    primary.config.write_text(primary.config.read_text().replace(leaked, "the-new-admin-token-0123456789"))
    site.node.must("token", "reset", "--from-config")
    need("the rotation", lambda: primary.api("GET", "/v1/journal", token=leaked)[0] == 401, 60)
    # A standby sends a token that it does not know on to the primary, with a 503.
    new = primary.settings["api"]["admin_token"]
    look = lambda: [standby.api("GET", "/v1/journal", token=token)[0] for token in (leaked, new)]
    within(10, lambda: look() == [503, 200])
    return look() == [503, 200], f"expected the standby to refuse the replaced token and take the new one; saw {look()}"


run(case)
