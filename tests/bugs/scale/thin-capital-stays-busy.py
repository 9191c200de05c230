"""On thin capital, payments are refused for as long as the two busiest nodes stay away. In the simulator.

Each gets an answer, every refusal is temporary, and the audit is clean. --delivered demands 99.9% too, though the kill leaves
one maker of three, whose price nobody confirms. --control kills no node, and must deliver 99.9%.
"""

import sys

from simulated import report_of

SCENARIO = """
network = { nodes = 60, hubs = 8, methods = 30, countries = 12 }
limits = { sizing = "operator", hold_s = 4, hold_floor_usd = 200 }
traffic = { seconds = 30, packets_per_s = 12000 }
"""
KILL = 'event = [{ at_s = 5, kind = "kill", pick = "busiest", count = 2 }]'
CONTROL = "--control" in sys.argv
MUST_DELIVER = CONTROL or "--delivered" in sys.argv

report = report_of(SCENARIO if CONTROL else SCENARIO + KILL, "--seed", "1")
wrong = [report["unanswered"], [code for code in report["rejected"] if code[0] != "T"], report["audit"]["violations"]]
print(
    "expected nothing unanswered, no final refusal and no violation; "
    f"saw {wrong}, with {report['fulfilled_share']:.2%} delivered and {report['rejected']} refused"
)
sys.exit(1 if any(wrong) or not report["fulfilled"] or (MUST_DELIVER and report["fulfilled_share"] < 0.999) else 0)
