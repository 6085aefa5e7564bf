# A new owner could not take a story down

- **Found by** a tester, which is a model.
- **How it showed.** After trustees had replaced the only admin, no published story could be withdrawn, corrected or erased.
- **Cause.** A withdrawal had to be signed with the document's key, which only earlier admins could pass on.
- **Fix.** An admin who lacks the key writes an unsigned withdrawal. Members and hosts go by the item's author. A follower takes it only from most of the hosts in its link, and ignores its serial, so a false one cannot block later texts.
  Publishing the story again then makes a new link. Sealing the key to the trustees as well would not have helped spaces that had lost it.
- **Tests.** `TestAnOwnerWithoutThePublishersKeyTakesStoriesDownAndCorrectsThem`, `TestAnUnsignedWithdrawalNeedsMostOfALinksHosts`.
