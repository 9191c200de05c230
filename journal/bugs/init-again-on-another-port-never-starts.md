# `init` with the old key and another port gave a node that never started

- **Found by:** independent testing of the fixes to the journal.
- **Showed as:** a wait for mirrors that the config did not name, though both local mirrors had the journal.
- **Cause:** the mirrors' keys were lost with the node's folder. With new keys and new addresses, nothing tied them to the members that the journal records.
- **Fix:** a mirror keeps a copy of its key in its data folder, and `init` takes that again.
- **Test:** the script of this name.
- **Cost:** a mirror's data folder holds its secret key, which opens no journal. A mirror that has never run this version needs its old port.
- **Not chosen:** counting any mirror that holds a log as a member. One that was being filled holds a log too, and lacks the last commits. Keys derived from the node's would not help a node of an earlier release.
