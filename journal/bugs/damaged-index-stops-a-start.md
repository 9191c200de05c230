# A process exited when it met damage in its index of history

- **Found by:** Independent checking of a record against the promises.
- **Showed as:** The index was damaged while a node was down. Its start exited with `a restart rebuilds it`, and the next start did. A standby exited likewise. Nothing was lost.
- **Cause:** A bucket or a row is checked only when it is read, and a lookup that fails cannot wait for a new index. A standby also passed over the damage that its checks met.
- **Fix:** The program starts afresh in the same process, as a replaced primary does, wherever the damage is met. It leaves the journal to its standbys for 3 s, since they have an index.
  `accept_loss` carries over until the first commit. A node that was told to stop is not brought back, nor any longer when it is fenced as it drains.
- **Test:** `journal/damaged-index-stops-a-start` and `journal/damaged-index-stops-a-standby`.
- **Cost:** To peers and clients it is a crash and a restart. A disk that spoils each new index makes the process start again and again, at most once a second, with an error each time.
- **Not built:** Building it again without a restart, which leaves damage that a later lookup meets. Checking all of it at a start would make a restart's work grow with the history.
- **Left:** Damage that only a reader of the API meets is logged, and mended at the next start, so that a statement cannot stop payments.
