"""Behind nginx, which decodes and tidies paths, commands say that a key with a slash was never used.

Every command that names a key is run with keys that differ only in what nginx would tidy away.
"""

import urllib.error
import urllib.request

import nginx
from firm import run
from operators import DIRECT, HOST, Network

KEYS = ["may/E1", "may//E1", "x/../may/E1", "50% + a?b#c"]


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    url, token = f"http://{HOST}:{nginx.bare(a, prefix='/tallow/')}/tallow", nginx.api_of(a)["admin_token"]
    through, wrong = ["--api", url, "--token", token, "--json"], []
    for amount, key in enumerate(KEYS, 1):
        a.must("pay", b.address, str(amount), "USD", "--key", key)
        a.insist("POST", "/v1/accounts/main/credits", {"key": key, "amount": str(amount)})
    for amount, key in enumerate(KEYS, 1):
        for command in (["payment", key], ["payment", key, "--abandon"], ["reverse", key]):
            told = net.run(*command, *through)
            if not told.out or told.json().get("order", told.json())["amount"] != f"{amount}.00":
                wrong.append(f"{command}: {told.last_line}")
        if "too late" not in (told := net.run("payment", key, "--cancel", *through)).err:
            wrong.append(f"cancelling {key}: {told.last_line}")

    file, before = net.folder / "june.csv", a.balance()
    file.write_text("key,to,amount,asset\n" + "".join(f"E{row},{b.address},1,USD\n" for row in range(500)))
    codes = [net.run("pay", "--file", file, "--key", "june", *through).code for _ in range(2)]
    if (codes, before - a.balance()) != ([0, 0], 500):
        wrong.append(f"a file: exits {codes}, and {before - a.balance()} paid")

    request = urllib.request.Request(f"{url}/v1/accounts/main/payments/may%2FE1")
    request.add_header("Authorization", f"Bearer {token}")
    try:
        DIRECT.open(request, timeout=10).close()
    except urllib.error.HTTPError as refusal:
        if refusal.status == 404 or b"?key=" not in refusal.read():
            wrong.append(f"a key in the path: {refusal.status}")
    return not wrong, "each key's own payment, and the cure for a key in the path", "; ".join(wrong)


run(case)
