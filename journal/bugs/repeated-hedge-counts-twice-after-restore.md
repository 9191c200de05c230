# A hedge that is repeated after a restore counts twice (open)

- **Found by:** Independent testing of the operator's tools.
- **Shows as:** A restore loses a purchase of 800 EUR, and the bank delivers while the node is down. After the repeat the flat maker reads long 800, and sells 1,499 against a limit of 1,000.
- **Cause:** The restored node reads the deposit first, and works the position off. The repeat moves it again.
- **Attempt:** Treat all own money since the backup as [early money](hedge-approved-after-its-delivery-counts-twice.md) for any hedge before `restore --finish`. It was worked through, and not built, since it only moves the error. Take a maker that is short 1,600. In one history it hedges 800, which is delivered, so it is short 800. In another it deposits 800 of its own and then hedges 800, so it is flat and awaits 800. The backup, the hub's statement and the repeated request are the same in both. Today the second is right and the first wrong, and the attempt would swap them.
- **What is left to try:** A repeat that carries the time of its first answer, to compare with the hub's dates. Programs written for 7ee4699c send none. Meanwhile the guide says to add `--settled`, which is no fix.
- **Test:** `makers/hedge-approved-after-its-delivery-counts-twice --restore`, which is expected to fail.
