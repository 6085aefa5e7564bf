# An inventory overtook a redaction

- **Found by** a model tester, in the fix for Y7.
- **How it showed.** The granter replaced a story on a slow line, and let someone in without history. Her inventory arrived first, and a colleague listed the old version as the current one.
- **Cause.** A reader held back a document only for a withheld version that it lacked. The listing of a key does not say which document it is of.
- **Fix.** A current version of the lister's own that not every host has yet is also marked as coming, with its document. Whoever lacks it lists nothing of that document.
- **Test.** `TestAnInventoryThatOvertakesARedactionOpensNothingOlder`.
- **Cost.** 64 bytes for each such version.
