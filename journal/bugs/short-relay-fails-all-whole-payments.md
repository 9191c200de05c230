# Whole payments that met at a short relay all failed

- **Found by:** independent testing with a record of requests.
- **Showed as:** Three payments of 250 through a relay with 600 failed with T04. One after the other, they completed.
- **Cause:** The money was split evenly between the lanes, and a bundle can use no part of what it needs. Also, a lane's reserve outlasted the spending that had caused it, and turned bundles away on a quiet node.
- **Fix:** Shares that are too small for their lanes' bundles are pooled, and the lanes take turns, oldest first. A lane goes to the back when it asks for more, or again once it was met, so a peer cannot keep the turn with bundles that it never fulfils. Rationing ends when nothing has been spent for 5 s.
- **Test:** `lab/tests/engine/endings/little_money.rs`, which failed on 27 of 40 seeds, and `settlement/short-relay-fails-all-whole-payments`. `funding/tests/capital.rs` has the peer that never fulfils.
- **Cost:** More requests to release. A sender that gives up keeps its lane's turn for 5 s.
