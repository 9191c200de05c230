# The only store of old history could be left too soon

- **Found by:** independent testing of retention.
- **Showed as:** after `restore --whole-history` and `backup off`, one lost data folder lost the old history. After `backup set` with a copy that was cut short, old payments got 503.
- **Cause:** nothing recorded that the mirrors still had holes, and only the scrub filled them. A copy was judged by its names, and a stopped node whose store was down seemed to need none.
- **Fix:** the restore records how far the mirrors are hollow. Each is sent that part at once and says when it is durable, and only then is the record cleared. `backup set` reads all of a copy, and asks a stopped node's data folder which edition it needs.
- **Not chosen:** cutting the mirrors' archives to nothing would have needed no new message, but would have left recent history on one disk meanwhile.
- **Test:** `tests/bugs/journal/store-is-left-too-soon.py`.
- **Cost:** a change of stores reads the whole copy. A mirror that reconnects while any is hollow is sent that part from its start.
