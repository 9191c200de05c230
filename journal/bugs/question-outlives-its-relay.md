# After two relays restarted, a neighbour with a bound of 20 took the hold of the lane between them

- **Found by:** Independent testing of the fixes to the bound.
- **Showed as:** It paid nothing and captured 979 in 6 s, with new bundles that it marked `resent`. Clean stops were enough.
- **Cause:** Since `restart-refuses-counted-bundle`, any repeat that rule 6 refused was passed on as a question, and staked beyond the bound. A next hop that has restarted passes a question on with a life of its own, in which the neighbour fulfilled it.
  That next hop may also keep it for 15 s first, by when the relay had cleared the doubt, so even a loss within the bound went unblamed.
- **Fix:** `Books::may_ask`: a repeat with no room leaves only if the last run can have had it in flight, and rule 6 holds without the charges that stand for that copy. The trial of a question that expires begins 15 s later.
- **Test:** The script, and `questions_about_new_bundles_…` and `a_question_is_not_cleared_…` in `blame`.
- **Cost:** After a question expires, new doubts wait up to 15 s longer. It left [a smaller excess](question-doubles-a-crashs-ceiling.md) after a crash.
- **Turned down:** Not renewing the life of a question that waits. A true one would then be refused whenever a link took 2 s to come back, and its packet lost.
