# A take that was repeated after the charge was forgotten, and a second till paid out

- **Found by:** A record of clients' requests.
- **Showed as:** A lost remittance within one node was made again as a review. Its repeated take and paid-out got 400, and after the release another till took it.
- **Cause:** A step was noted only if it got 404.
- **Fix:** While repeats are expected, a take, paid-out, cancel or return that is refused for a review is noted too, and the release honours it. That also ends [a dropped cancel](release-drops-repeated-cancel.md).
- **First attempt:** A noted take reserved the remittance at once. A till that merely tried a review after the finish then stopped the operator's plain `review return`, and `local-remittance-asked-back-during-restore --off` failed. Such a take now counts only at the release.
- **Test:** `restores/take-repeated-after-charge-is-forgotten`, and `lost_remittances.rs` in the random world.
