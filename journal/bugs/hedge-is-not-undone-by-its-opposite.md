# A hedge's opposite did not undo it

**Open.**

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A maker that had withdrawn its USD was long 799 USD after a mistaken hedge and its opposite.
- **Cause:** A side whose money has already moved counts only in part, but the opposite's counted in full.
- **Tried:** In 17f50d07 the same terms on the other side took back what the first hedge had counted, and the script held. That [misread a real hedge](real-hedge-is-taken-for-an-undoing.md) in plain use, and was undone. An undoing that names its hedge has not been tried.
- **Test:** `makers/hedge-is-not-undone-by-its-opposite`, which is expected to fail.
