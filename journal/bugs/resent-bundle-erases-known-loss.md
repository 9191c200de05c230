# A bundle that was sent again erased a lane's known loss

- **Found by:** Independent checking of a record under faults.
- **Showed as:** After the next hop restarted, a loss of 449.95 showed as equity until its next capture, and 400 of it was withdrawn.
- **Cause:** Every fulfilled repeat came off the highest loss seen. That is right only for a bundle of the last run which the peer had captured for.
- **Fix:** What seems lost in the 15 s after a start is kept apart, and journalled only then. A repeat comes off that alone.
- **Test:** The script, and `blame::a_bundle_that_is_sent_again_erases_no_known_loss`.
- **Cost:** A second restart within those 15 s forgets what only seemed lost, until the peer's next capture shows it.
