# A reopened account kept a BTP connection that never received

- **Found by:** independent testing of the faults that the journal admitted.
- **Showed as:** The client's own packets passed, and those for it got T01.
- **Cause:** Closing the account only took the connection off the list, and left it open until its token failed.
- **Fix:** It is closed at once.
- **Test:** The script.
- **Cost:** None.
