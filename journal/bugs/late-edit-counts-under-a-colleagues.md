# A late edit counted once a colleague had built on it

- **Found by** a model tester.
- **How it showed.** Words that were signed 10 s after their author's confirmed removal were current, and in no list for review, because a colleague who was cut off had edited another paragraph. A move's automatic follow did the same.
- **Cause.** Any version by a writer supported all its ancestors, and no host judged a version that had support. A follow carried an edit before the device had heard from the hosts.
- **Fix.** Only a version that cites the removal approves the removed writer's work. Hosts judge the rest, and what was built on a late or disputed edit is set aside with it (`replicate/approval.go`). A writer's device makes the colleague's own change again without the late words (`settle/unawares.go`). A follow of another's edit waits for the hosts.
  Withholding support until there is a vouch would have been simpler. But work that colleagues built on before this release has no vouch, and its evidence is gone, so old documents would have been set aside.
- **What went wrong on the way.** At first a verdict set a colleague's work aside if its signer was a host *now*. A learner disputed a version and was then made a host, and only the peers that restarted or recounted afterwards heeded that (schedules 2408, 2734, 2743 and 2908 with previews). A verdict now has the weight that its signer had by the records that it cites.
  Where two removed writers had taken turns, the outcome depended on the order of the vouches (380, 1167, 1277 and 1735 with previews). A vouch now counts for its author's work even while the version that it names is dormant.
  A model tester found the words that a late edit had replaced blanked in a moved story, since its history showed them as cut. Only cuts since the move now count there.
- **Test.** `sim/unawares_test.go` and `internal/peer/unawares_test.go`. The fault schedules no longer excuse a late edit on which someone built unawares. Each ends with the owner declining such edits, and requires that the colleague's text is kept.
- **Cost.** A saved write whose order cannot be told is now disputed even if a colleague has built on it. An offline move leaves a colleague's concurrent edit for review.
- **What is left** is under [copies, moves and the seconds before a verdict](late-edit-counts-through-a-copy.md).
