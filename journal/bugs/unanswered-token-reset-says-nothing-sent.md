# `token reset` exits with 1, and replaces the token all the same

- **Found by:** running a node and a hub on three machines by the manual.
- **Shows as:** While commits wait, the command gives up with the code for *nothing was sent*. The reset commits later, and nobody has the new token.
- **Cause:** A signed order that got no answer was a plain error.
- **Fix:** Every signed order that gets no answer exits with 4, and says to run it again. A repeat makes another token, and needs none.
- **Test:** `operations/unanswered-token-reset-says-nothing-sent`.
