# Figures looked newer, or meant something else, than they were

- **Found by:** independent testing of the console.
- **Showed as:** Old figures were dated as newer, periods named no time zone, a lost cent outranked the lane nearest its bound, and the map counted nodes as down when their mirrors hung.
- **Cause:** Pages kept their last figures under one shared time. The map dropped a node's status when its books could not be read.
- **Fix:** A page is emptied as it opens. Periods name their days and time zone, and statements are exact. Lanes sort by their share first. The map reads the status by itself, and shows its problems.
- **Test:** `tests/browser/figures.test.js`, and "while the mirrors hang…" in `lab.test.js`.
- **Cost:** A page is blank until its first answer.
