# A2: a source was told that the rest was sent

- **Found by** a model tester of a day at the desk.
- **How it showed.** After one name in a folder was left out, later `--send` files were neither sent nor named.
- **Cause.** The first error ended the loop, and its words were `put`'s.
- **Fix.** Every file is tried, unless no host answers. The error names all that was not sent whole, and says to send only that again.
- **Test.** `TestASourcesFilesAreAllTriedThoughOneIsLeftOut`.
- **Cost.** None.
