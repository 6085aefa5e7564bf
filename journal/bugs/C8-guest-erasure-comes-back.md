# C8: a guest's erasure was reported done, and the words came back

- **Found by** a model tester, in the web app.
- **How it showed.** A guest erased their own version and was told that every peer had. The team's document kept the words, and an admin's device sent them back.
- **Cause.** The erasure reached only the copy. Erasures pass from the team to the guest, and not the other way.
- **Fix.** Erasing a version of a guest's copy is refused, with the way to do it: an admin erases it in the team's document, which reaches the copy.
- **Option that lost.** An admin's device could erase the team's twin of the version. Once the guest's bytes are gone it could only guess which that is, and the team's later versions would still have the words.
- **Test.** `TestAGuestIsNotToldThatWordsWhichTheTeamHasAreErased`.
- **Cost.** A guest has to ask.
