# A return that was written off stayed `returning` for ever

- **Found by:** independent testing of the business features
- **Showed as:** Its money stayed in `_node`, and each new return gave the abandoned payment.
- **Cause:** Only `failed` and `partial` counted as ended, and only `complete` closed the review.
- **Fix:** Any try that has ended counts for what it sent. The next pays the rest, and the review closes when nothing is left.
- **Test:** `an_abandoned_return_is_over_if_it_is_charged_and_can_be_made_again_if_it_is_written_off`
- **Cost:** None.
