"""Two payrolls wait for approval, under the keys 2027/05 and 2027/06. The approver rejects the one that is listed last.

In the control their keys are 2027-05 and 2027-06.
"""

from frame import run
from operators import Network
from two_people import APPROVER, set_policy


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    set_policy(a)
    file = f"key,to,amount,asset,memo\na,{b.address},10,USD,x\nb,{b.address},11,USD,x\n".encode()
    may, june = (f"2027{'-' if control else '/'}{month}" for month in ("05", "06"))
    for key in (may, june):
        a.pay_file(file, "--key", key)
    listed = a.get("/v1/approvals")["waiting"]
    a.must("reject", listed[-1]["id"], "--token", APPROVER)
    codes = sorted(a.pay_file(file, "--key", key).code for key in (may, june))
    return codes == [
        3,
        7,
    ], f"expected one payroll rejected and one waiting; saw exits {codes}, from {[it['summary'] for it in listed]}"


run(case)
