# A restored local swap completes without its receipt

- **Found by:** Independent testing of the fixes to restores.
- **Shows as:** The backup has a swap to the same node in flight. It completes, and the node is lost at once. After the restore it reads `complete`, its payer is charged, and its payee has nothing.
- **Cause:** The maker gives its Fulfill again, and the restored node books it. The receipt was in the lost books.
- **Test:** `restores/restored-local-swap-completes-without-its-receipt`, expected to fail.
