# `publish` said "was not published" of a story that outsiders had read

**Found by** a model tester. The command waited for a host that was down, and another admin withdrew the story.

**Cause.** A version that was gone by the end of the wait was taken never to have been served.

**Fix.** The answer is `in_doubt`, and says that it may have been public.

**Tests.** `TestAnUpdateThatIsWithdrawnBeforeItIsSavedSaysSo`.
