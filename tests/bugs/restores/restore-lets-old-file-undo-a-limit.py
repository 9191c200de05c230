"""A settings file that was exported just before a restore undoes a later change without --force.

The control crashes and restarts the node instead of restoring it.
"""

import re

from frame import run
from restores import restore_site


def case(net, control):
    a, b = net.line(2)
    a.must("backup", "set", net.folder / "store")
    a.must("backup", "off")  # So no later point has the accounts.
    for name in ("amina", "bruno"):
        a.open_account(name, "USD")
    file = net.folder / "settings.toml"
    file.write_text(re.sub(r"fee_ppm = \d+", "fee_ppm = 150", a.must("settings", "export", "--no-accounts").out))
    if control:
        a.restart()
    else:
        restore_site(a)
    a.add_peer(b, "10 USD")  # The operator no longer trusts b with 1,000.
    for name in () if control else ("amina", "bruno"):  # As the guide says.
        a.open_account(name, "USD")
    applied = a.run("settings", "apply", file)
    hold = re.search(r'hold = "([\d.]+)"', a.must("settings", "export").out)[1]
    return float(hold) == 10, f"expected a refusal, and a hold limit of 10; saw exit {applied.code}, and {hold}"


run(case)
