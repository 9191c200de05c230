# Thousands of worthless Fulfills, released at once, made one with money late

- **Found by:** independent testing of the fix to `queued-fulfill-drains-honest-lane`.
- **Showed as:** A neighbour with a bound of 20 paid itself through two nodes on a slow line, and the relay paid for packets that it never charged.
- **Cause:** A Fulfill with data passed the link's window, whatever it was worth. Nothing counted the loss against the neighbour.
- **Fix:** Every answer keeps to the window, and those that wait leave in order of value. Fulfills with money may use half a window more.
  What a neighbour still makes late [counts against its own bound](../blame.md).
- **Test:** The script.
- **Cost:** On a full line a small Fulfill waits behind larger ones.
