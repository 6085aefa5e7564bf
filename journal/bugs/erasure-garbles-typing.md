# Erasing an old version garbled what two people were typing

- **Found by** a model tester of the apps, who also saw it once after routine thinning.
- **How it showed.** Two people typed in paragraphs far apart, and an admin erased one earlier version. Lines were doubled, words were lost, and conflict copies appeared.
- **Cause.** Each typed version after the gap became an origin of its own, so both editors were reset and their saves were merged as texts. Both peers made such merges. Each merge took the origin of its own side, so the editors did not come together, and two merges that crossed each brought in the same words.
- **Fix.** Editors that have the erased edits keep their origin, and the next save holds the whole state. Only an editor that lacks them begins at the latest text, as all do if nobody is typing. A plain version after a gap is an origin. Where origins still differ, a merge takes the least, and only the peer whose editor gives way makes it.
- **What was not enough.** With the first part alone, someone who opened the story just after the erasure, and began to type together with a colleague, garbled it in 2 tries of 5.
- **Tests.** Those of `internal/app/merging/typing/gap_test.go`.
- **Cost.** One or two saves after an erasure hold the whole state. Thinning ends undo in an editor that has stood idle. If two people type on an origin that gives way, they see a third one's words only after a pause.
