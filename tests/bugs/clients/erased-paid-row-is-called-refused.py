"""A paid remittance's key is used again after `tallow erase`, with a corrected memo: in a file, and by itself.
The control erases nothing. Needs `cc`.
"""

from datetime import UTC, datetime, timedelta

from frame import run
from operators import Clock, Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    to, clock = a.open_account("shop", "USD"), Clock(a)
    a.restart()
    file, options = f"key,to,amount,asset,payee_name,memo\na,{to},100,USD,Bo Li,wgaes\n", ("--key", "may", "--atomic")
    single = ("pay", to, "20", "USD", "--atomic", "--payee-name", "Bo Li", "--key", "rent")
    a.pay_file(file.encode(), *options)
    a.must(*single)
    clock.set_ahead(2 * 86_400)
    if not control:
        a.must("erase", "--before", f"{datetime.now(UTC) + timedelta(days=1):%F}", "--yes")
    is_called_unsent = "was not sent" in a.pay_file(file.encode(), *options, "--dry-run").out
    rerun, again = a.pay_file(file.replace("wgaes", "wages").encode(), *options), a.run(*single, "--memo", "March")
    return (is_called_unsent, rerun.code, again.code) == (False, 0, 0), (
        f"expected exits 0 and 0 for what is paid; saw {rerun.code} and {again.code} ({again.last_line}). "
        f"--dry-run of the unchanged file says `was not sent`: {is_called_unsent}"
    )


run(case)
