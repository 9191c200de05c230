"""`pay --file` says that a row was not sent, and exits 3, though it has paid it.

A row fails for a misspelt address. The operator corrects it and pays it with --retry-failed. The same file, run again
as docs/guides/payroll.md allows, reports the row as refused and "not sent". With --control the row fails because the
receiver's account is missing, and is not edited.
"""

from operators import SetupError, network
from pairs import run


def main(control):
    with network() as net:
        a, b = net.line(2)
        juma = b.address.replace(".main", ".juma")
        sheet = lambda to: f"key,to,amount\n17,{to},120 USD\n".encode()
        if not control:
            b.open_account("juma", "USD")
        if a.pay_file(sheet(juma if control else juma + "a"), "--key", "may").code != 3:
            raise SetupError("the first run did not fail")
        if control:
            b.open_account("juma", "USD")
        if a.pay_file(sheet(juma), "--key", "may", "--retry-failed").code != 0:
            raise SetupError("the retry was not paid")
        again = a.pay_file(sheet(juma), "--key", "may")
        print(again.out.strip())
        print(
            f"the receiver has {b.balance('juma')}; expected exit 0 and Complete; exit {again.code}: {again.last_line}"
        )
        return again.code != 0


run(main)
