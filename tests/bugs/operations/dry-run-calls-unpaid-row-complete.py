"""`pay --file --dry-run` shows a row as `complete`, with nothing to pay, though its receiver has been paid nothing.

The row's key was used for another receiver and amount, as when June's file has May's row numbers and --key is the same.
With --control June has a --key of its own.
"""

from firm import CONTROL, run


def case(net):
    a, b = net.line(2)
    amina, juma = b.open_account("amina", "USD"), b.open_account("juma", "USD")
    assert a.pay_file(f"key,to,amount,asset\n1,{amina},10,USD\n".encode(), "--key", "wages").code == 0
    june, options = (
        f"key,to,amount,asset\n1,{juma},70,USD\n".encode(),
        ["--dry-run", "--key", "june" if CONTROL else "wages"],
    )
    print(a.pay_file(june, *options).out)
    shown = a.pay_file(june, *options, "--json")
    state = shown.json()[0].get("state") if shown.code == 0 else "refused"
    return state != "complete", "an unpaid row not to be called complete", f"{state}, and juma has {b.balance('juma')}"


run(case)
