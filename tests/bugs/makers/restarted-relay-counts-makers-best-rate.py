"""A maker that crashes together with its next relay pays it more for a swap in flight than it had priced. In the simulator.

Eight nodes are killed for half a second, after a jump of the price, and the makers come back with no price. Each of 20 seeds must have a
clean audit and no drift. With --control the makers' feeds go on.
"""

import sys

from simulated import report_of

SCENARIO = """
traffic = { seconds = 5, packets_per_s = 1000, packets_per_payment = [1, 2] }
event = [
  { at_s = 1, kind = "price-jump", ppm = 3000 },
  { at_s = 3, kind = "kill", pick = "busiest", count = 8, for_s = 0.5 },
  { at_s = 3, kind = "feed-stall", pick = "makers", count = 2, for_s = STALL },
]

[network]
nodes = 16
hubs = 1
methods = 2
countries = 2
peers = [2, 5]
maker_share = 0.1
follower_share = 0
topology = "grown"
wan_ms = [60, 120]
""".replace("STALL", "0" if "--control" in sys.argv else "1.4")

audits = {seed: report_of(SCENARIO, "--seed", str(seed))["audit"] for seed in range(1, 21)}
wrong = {
    seed: it["violations"] or it["drift_usd"] for seed, it in audits.items() if it["violations"] or it["drift_usd"]
}
print(f"expected clean audits and no drift; saw {len(wrong)} seeds without: {list(wrong.items())[:2]}")
sys.exit(1 if wrong else 0)
