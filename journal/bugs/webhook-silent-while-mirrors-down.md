# A webhook posted one batch and then nothing while the node could not commit

- **Found by:** independent testing of the operator's tools.
- **Showed as:** With both mirrors down it got `hub_down`, and `hub_up` only once they were back.
- **Cause:** Its cursor had moved into the journal, and each batch waited until that was durable. So did every later notice, in the engine.
- **Fix:** The cursor is saved beside the posts, and none waits for it. Notices confirm nothing, so they wait for no commit.
- **Test:** The script in `tests/bugs`.
- **Cost:** A crash repeats the batches of one more commit. A notice may tell of books that a crash then takes back.
- **Failed attempt:** Freeing only the posts. The cursor's record still held the next notice in the engine.
