# The example backend crashed when run again under its key

- **Found by:** Independent testing of the guides.
- **Showed as:** An AttributeError, with 200 USD more reserved.
- **Cause:** It took a second firm quote, and did not know the type of a 409.
- **Fix:** It looks the key up first, and follows the payment that it finds.
- **Test:** `operations/example-backend-crashes-at-a-repeat`.
- **Cost:** None.
