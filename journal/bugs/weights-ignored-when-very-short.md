# Weights counted for little when money was very short

- **Found by:** independent testing at scale.
- **Showed as:** Core peers got 16% of the income, where 92% was due.
- **Cause:** A dry lane went out of turn whatever its share, and those grants took all the income.
- **Fix:** A lane goes out of turn only until it is four large packets ahead. The core peers now get 85%.
- **Test:** `funding/tests/shortage.rs`, and the script.
- **Cost:** A lane with a very thin share waits longer.
