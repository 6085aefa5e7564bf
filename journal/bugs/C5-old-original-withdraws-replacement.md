# C5: deleting a draft withdrew the story that had replaced it

- **Found by** model testers. The journal had noted a part of it.
- **How it showed.** After `publish --replace`, deleting the old draft took the new story down. A writer who could not read the story could do it.
- **Cause.** Commands believed the draft's old link. Only the background work looked for a newer one, and a writer cannot see that.
- **Fix.** Taking over a link begins a new run in the public serial, which every member sees. A link holds only in its own run. For links of earlier releases, the latest publication decides. Erasing the draft still erases its own public versions.
- **Test.** `TestADraftThatWasReplacedNoLongerWithdrawsTheStory`.
- **Cost.** If an earlier release did the replacing, a writer who deletes the draft is still told that a copy is up. It is left up.
