"""A drill reads the nodes' books while payments still move, and its audit then says that they lost money.

Each node is given a payment that outlasts the traffic on its narrow lanes, as an overload's backlog does. The drill
knows nothing of those, so its sums for customers and their nodes are not judged here. --control adds none.
"""

import json
import os
import subprocess
import sys
import tempfile
import tomllib
import urllib.request
from pathlib import Path

BIN = os.environ["TALLOW_BIN"]
SCENARIO = """
network = { nodes = 6, hubs = 1, methods = 1, countries = 3, peers = [2, 3], standbys = "none", wan_ms = [40, 80] }
limits = { hold_s = 0.01, hold_floor_usd = 50 }
traffic = { seconds = 2, packets_per_s = 1000, sender_zipf = 0 }
"""


def call(folder, path, body=None):
    api = tomllib.loads((folder / "tallow.toml").read_text())["api"]
    url, headers = f"http://{api['listen']}/v1/accounts/main{path}", {"Authorization": f"Bearer {api['admin_token']}"}
    request = urllib.request.Request(url, body and json.dumps(body).encode(), headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as answer:
        return json.load(answer)


with tempfile.TemporaryDirectory() as home:
    Path(home, "scenario.toml").write_text(SCENARIO)
    command = [BIN, "drill", "scenario.toml", "--dir", "run", "--report", "report.json"]
    drill = subprocess.Popen(command, cwd=home, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        if not any("offering traffic" in line for line in drill.stdout or []):
            print("set-up failed: the drill did not start")
            sys.exit(2)
        nodes = [] if "--control" in sys.argv else sorted(Path(home, "run").glob("node*"))
        for sender, receiver in zip(nodes, nodes[1:] + nodes[:1], strict=True):
            order = {"amount": "20000", "packet": "1", "slippage_ppm": 500000, "mode": "streamed", "timeout_s": 600}
            call(sender, "/payments?wait_s=0", {"key": "long", "to": call(receiver, "")["address"], **order})
        drill.communicate()
    finally:
        drill.terminate()
        drill.wait()
    violations = json.loads(Path(home, "report.json").read_text())["audit"]["violations"]

violations = [it for it in violations if not it.startswith(("P7:", "flow:"))]
print(f"expected books that agree with the witnesses and hubs; saw {len(violations)} violations: {violations[:3]}")
sys.exit(1 if violations else 0)
