"""A payroll whose keys have a name with an accent is paid again once a spreadsheet has opened and saved it.

The second file has the keys as LibreOffice 7.4 really saved them: `wage-José` read as Windows-1252 (as Excel reads any CSV with
no byte-order mark) and saved as "CSV UTF-8"; and `wage-Łukasz` saved as plain Windows-1252 CSV. --control uses ASCII names.
"""

from firm import CONTROL, run


def case(net):
    a, b = net.line(2)
    seen, paid = [], 0
    for month, name, save in (
        ("may", "Jose" if CONTROL else "José", lambda file: file.decode("cp1252").encode("utf-8-sig")),
        ("june", "Lukasz" if CONTROL else "Łukasz", lambda file: file.decode().encode("cp1252", "replace")),
    ):
        file = f"key,to,amount,asset\r\nwage-{name},{b.address},100,USD\r\nwage-Ann,{b.address},10,USD\r\n".encode()
        before = a.balance()
        codes = [a.pay_file(content, "--key", month).code for content in (file, save(file))]
        paid = max(paid, before - a.balance())
        seen.append(f"{name}: {before - a.balance():.2f} paid, exits {codes}")
    return paid <= 110, "110 paid from each file, or a refusal", "; ".join(seen)


run(case)
