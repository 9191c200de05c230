# A press acted on the neighbouring row

- **Found by:** independent testing of the console.
- **Showed as:** Release, Freeze, Limits and Send again acted on another row after a refresh or a double click.
- **Cause:** A refresh changed a button's value in place, rows moved under the pointer, any button took the second click of a double click, and the dialog did not name the payment.
- **Fix:** A button that changes is replaced, so a press that began on it ends on nothing. Rows keep their places under the pointer. A second click counts only on the button that took the first. The dialog names the payer, memo, time and id.
- **Test:** `tests/browser/acting.test.js`, the first five.
- **Cost:** A table is not sorted again while the pointer rests on it.
