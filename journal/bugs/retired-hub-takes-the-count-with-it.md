# A retired hub took the count with it

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A node at two hubs paid a wallet after `backup off`, while one hub was down. It was restored and retired the other, or had joined that only in the lost window. The repeat was paid again.
- **Cause:** Any one hub's word let an exit go, but the search ended once the hubs that the restored books still used had answered.
- **Fix:** To retire a hub that has yet to answer gives up the count. An exit goes only once a hub that the backup knows has its number, or every hub has.
- **Cost:** After such a retirement only `restore --all-repeated` ends the doubt.
- **Test:** `tests/bugs/restores/retired-hub-takes-the-count-with-it.py`.
