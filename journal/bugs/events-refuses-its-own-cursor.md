# events-refuses-its-own-cursor

**Found by** a model-run test of the clients.

**How it showed.** `events --after CURSOR` exited 2 for one cursor in 2,048.

**Cause.** A cursor is base64url, and the parser took one that begins with `-h` or `-V` for those options.

**Fix.** `--after` takes the next argument whatever it looks like. Changing the cursors would have left the saved ones broken, and letting every option do so would hide forgotten values.

**Cost.** None.

**Test.** `PaymentCommandsIT.aCursorMayBeginAsAnOptionDoes`.
