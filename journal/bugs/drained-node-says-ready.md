# A drained node said that it was ready

- **Found by:** independent testing of the operator's tools.
- **Showed as:** 204 from `/ready`, and no problem in `status`, while all work was refused.
- **Cause:** the API knew only of a handover's drain.
- **Fix:** every drain passes the dispatcher, which tells the API.
- **Test:** the script of this name in `tests/bugs`.
- **Cost:** none.
