# A loss under the last release could never be accepted

- **Found by:** independent testing of the fix that lets nodes rejoin a hub.
- **Showed as:** The node stayed out after `accept_loss`, if the old hub had booked a line on the old data.
- **Cause:** That release's lines have no place, and all counted as shared.
- **Fix:** They are judged by their time.
- **Test:** The script.
- **Cost:** None.
