# A hedge's opposite did not undo it

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A maker that had withdrawn its USD was long 799 USD after a mistaken hedge and its opposite.
- **Cause:** A side whose money has already moved counts only in part, but the opposite's counted in full.
- **Fix:** The history keeps what each hedge counted, under its terms. The same terms on the other side take exactly that back, unless the first one's money has come or a warning asked for the second.
- **Test:** `makers/hedge-is-not-undone-by-its-opposite`.
- **Cost:** One more row for each hedge.
- **Left:** An opposite with another amount or price is a deal of its own. Only the last 16 hedges with the same terms are kept.
