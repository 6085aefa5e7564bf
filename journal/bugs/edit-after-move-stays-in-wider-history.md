# An offline edit stayed readable where its story was moved from

- **Found by** a model tester.
- **How it showed.** A story goes into a closed group, and an offline member of that then adds a name. A reader outside the group finds it in the old place's history.
- **Cause.** The edit is sealed under the old scope's key when it is written, and was sent before its device had heard of the move.
- **Tried first.** The author's device thinned the edit from the old history once it was saved at the new place. The outsider read it on arrival all the same.
- **Fix.** The device [withholds the edit until it has caught up](../own-work-first.md), makes it again at the new place, and drops the first.
- **Test.** `TestWhatIsWrittenOfflineAfterAMoveIntoAGroupStaysOutOfTheOldPlace`.
