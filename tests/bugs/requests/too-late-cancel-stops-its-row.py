"""A row's remittance has been taken, and its sender has not heard. A cancel finds the receiver away, and its repeat is
refused as too late. The bureau then returns it, and the file is run again as it advises. The control cancels only once
the sender has heard.
"""

from frame import run
from operators import Network, need
from releases import open_bureau


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    file = f"key,to,amount,asset,payee_name\na,{open_bureau(b)},100,USD,Bruno Otieno\n".encode()

    def pay(*options: str):
        return a.pay_file(file, "--key", "may", "--atomic", *options)

    def read():
        return a.get("/v1/accounts/main/payments?key=may/a")

    need("the row to arrive", lambda: pay().code == 0, 0)
    id = read()["id"]
    a.stop()
    b.must("remittance", "take", id, "--account", "bureau", "--key", "counter-1")
    b.stop()
    a.start()
    if not control:
        a.api("POST", "/v1/accounts/main/payments/cancel?key=may/a&wait_s=1")
    b.start()
    need("the status", lambda: read().get("status", {}).get("state") == "taken", 60)
    need("the cancel to be refused", lambda: a.run("payment", "may/a", "--cancel").code == 3, 0)
    b.must("remittance", "return", id, "--account", "bureau", "--reason", "not collected", "--taken")
    need("the money to come back", lambda: read()["outcome"] == "back")
    advises, is_due = "--retry-failed." in pay().out, "100.00" in pay("--retry-failed", "--dry-run").last_line
    again = pay("--retry-failed")
    seen = f"advice to retry: {advises}, due in a dry run: {is_due}, exit {again.code}: {again.out.splitlines()[-1]}"
    return (
        again.code == 0
    ) == advises == is_due, f"expected the advice, the dry run and the retry to agree; saw {seen}"


run(case)
