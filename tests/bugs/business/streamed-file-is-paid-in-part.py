"""`pay --file --streamed` pays a file's other rows and refuses those with `deliver`, and its dry run finds no fault.

With --control it uses `--auto`.
"""

from firm import CONTROL, run
from operators import Network


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    amina = b.open_account("amina", "USD")
    text = f"key,to,amount,asset,deliver\nrent,{amina},10.00,USD,\nfees,{amina},60.00,USD,50.00\n".encode()
    mode = "--auto" if CONTROL else "--streamed"
    dry, wet = a.pay_file(text, mode, "--dry-run"), a.pay_file(text, mode)
    return (
        dry.code == wet.code and b.balance("amina") == (60 if CONTROL else 0) and (CONTROL or "line 3" in wet.err),
        "the dry run to foretell the run, which pays all or names the line and pays nothing",
        f"exits {dry.code} and {wet.code}, and {b.balance('amina')} paid: {wet.err.strip()}",
    )


run(case)
