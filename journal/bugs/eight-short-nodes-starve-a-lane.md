# With eight nodes short at once, a lane waits about 10 s for money

**A limit.** No division of the money can end the wait.

- **Found by:** Independent testing at scale.
- **Shows as:** A wait of 9 to 14 s, against 3. Jain's index is 0.98, and every payment is delivered.
- **Cause:** A lane counts as waiting while it lacks credit for the scenario's largest packet. A trace of every wait over 3 s found three, each in an account that has too little in all:

  | Wait | Lanes | All their credit, and the balance | One largest packet each | Income a second |
  |---|---|---|---|---|
  | 12.1 s | 1 | 349, falling to 160 | 368 | 0 |
  | 5 s | 1 | 14.5 at most | 17.8 | 0.2 |
  | 5 s | 2 | 30.7 at most | 35.6 | 0.4 |

- **Why no fix exists:** The scenario gives an account a third of what it spent in the 5 s before, and withdraws all else. The first had spent nothing then. Its only lane already has all of its money, and no order to a hub can add any.
  The node could keep that credit only by refusing packets that it can pay for, which is the stall that the limit is there to prevent.
- **Tried:** Repaying lenders first, which raised the index. Neither that nor [yielding floors](idle-floor-stalls-tiny-relay.md) ends the longest wait. The measure is unchanged.
- **Test:** `scale/eight-short-nodes-starve-a-lane`, which expects that bounded outcome.
