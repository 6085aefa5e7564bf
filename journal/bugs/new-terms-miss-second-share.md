# New terms for a guest missed a second share

- **Found by** a model tester of the clients.
- **How it showed.** Two admins had shared one story with one lawyer while apart. Lowering her to reading changed one share, and she went on writing through the other.
- **Cause.** Sharing again replaced the grants of the first share that it found.
- **Fix.** It ends that person's other shares of the document too.
- **Test.** `TestNewTermsForAGuestReplaceThoseOfEveryShare`.
