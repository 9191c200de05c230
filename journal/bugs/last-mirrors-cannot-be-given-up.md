# The log said that a restart gives up the last mirrors, and that restart left the node down

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** After `mirrors = []` and a reload, the restart that the log asked for exited with "two copies of the journal are lost".
- **Cause:** The refusal is right, since the own disk may lack commits that the mirrors have. The advice was wrong.
- **Fix:** The log and the config's reference say that it takes `accept_loss`, and what that drops.
- **Test:** `journal/last-mirrors-cannot-be-given-up`, which does as the log says.
