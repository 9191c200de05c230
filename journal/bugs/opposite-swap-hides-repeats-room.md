# A restarted maker counted a sale short, for want of the room that a purchase had made

- **Found by:** Independent testing of recent fixes.
- **Showed as:** It counted 10 of 100.
- **Cause:** The purchase was not yet durable, and its repeat came second. The sale's was cut down to the room.
- **Fix:** [The limits were then taken off repeats](crashed-maker-passes-its-limits.md).
- **Test:** `makers/opposite-swap-hides-repeats-room`.
- **Cost:** That bug stays open.
