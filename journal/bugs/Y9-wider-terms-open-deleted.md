# Giving someone the history opened what was deleted

- **Found by** a model tester.
- **How it showed.** A reader without history was given it, and read early versions of documents that had been deleted or moved away meanwhile.
- **Cause.** A horizon was considered only for someone who did not read the scope yet.
- **Fix.** It is considered wherever a grant gives or takes away the history.
- **Test.** `TestWiderTermsOpenNothingThatWasDeleted`.
- **Cost.** Such a change of terms can cost a new key, and is refused while the device is catching up.
