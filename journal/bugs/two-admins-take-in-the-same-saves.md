# Two admins who took in the same saves doubled a guest's paragraphs

- **Found by** a model tester, once, in a run of `mixed.py` with seed 99402.
- **How it showed.** Two admins' devices each took in a guest's six saves. The team's text then had two paragraphs twice.
- **Cause.** A join knew two versions for one save only in the plainest case. It missed them in four others:
  - each admin had already joined its branch with the team's work, and one had a save more;
  - the other admin's versions were withheld from the joining device;
  - their key had yet to come, and that error was dropped;
  - an admin acted under an alias, whose device gave the save a new date.
- **Fix.** A save that both sides took in counts as a common ancestor, beside the real ones. A join waits for a key that is on its way. If a withheld version could be such a save, the texts clash and are not merged. An alias keeps the date of a guest's save.
- **Cost.** A member without history can make a conflict copy where another device would have merged.
- **Not shown.** The run's record is gone. Its history fits the second and third case, and its texts alone did not double. The third has no test of its own.
- **Tests.** `TestSavesThatTwoAdminsEachTookInAndJoinedCountOnce`, `TestAnAdminWhoCannotReadWhatAnotherTookInDoublesNothing`, `TestADeviceThatHidesItsFilesDatesKeepsThatOfAGuestsSave`.
