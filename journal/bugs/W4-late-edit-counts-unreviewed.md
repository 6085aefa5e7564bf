# W4: a late edit counted with no person deciding

**Found by** reading this journal ([dated receipts](../dated-receipts.md)), and shown on real processes by a model tester.

**How it showed.** A writer edited after her removal was confirmed, while she, a colleague and one host were cut off. The edit became everyone's text if the colleague's
folder merged it, if an admin who had not heard removed her again, or if she was a guest and an admin's device passed her edit on.

**Cause.** Every version by a live writer supported its parents, whether a person or a program had made it. And whoever signed a cut vouched at once for all that it showed.

**Fix.**

- A merge is marked in the clear, and counts only while its parents do (`replicate/merges.go`). A vouch for it stands in for its author alone. The archive takes only
  what a person's version builds on. Declining the late edit also follows the merges that hold nothing else.
- The remover keeps its view from what is in its store, so also through a restart, and vouches once its cut is confirmed (`replicate/remover.go`). By then it has every
  cut that was confirmed before, and it does not vouch if one of those had ended the writer's right.
- An admin's device passes a guest's edit on only once most hosts have given it their records since it had that edit (`Node.AwaitCuts`). That costs a round trip, and
  `TestAnEditOfAGuestsCopyIsTakenInOnlyAfterWordFromTheHosts` shows it.

**Options that failed.** A remover's vouch that counts only while no rival cut is known can be undone a year later by an admin who was away, and the work of that time would then drop out.
A merge that counts only if each parent is vouched for by name drops a colleague's edit after an ordinary removal, since a vouch names only the latest versions.

**What is left.** A merge that arrives after the decline is a head until a writer's device joins the two. A conflict copy of a late edit was a document of its own, and stayed. It now [follows that edit](../removed-words.md).

Where two removals cross, neither remover vouches, so a write from their last seconds rests on the hosts' dates alone. Seed 2814 shows one that goes to review, since its saver was dismissed too, and is expected to fail.
The remover could vouch as soon as so many hosts have its cut that the rest could not have confirmed the other. That was not built.

**Tests.** `TestAMergeBringsNoLateEditIn`, `TestDecliningALateEditDeclinesTheMergeOfIt`, `TestASecondRemovalBringsNoLateEditIn`, and two that guard what was in time.
The schedules' check no longer excuses a late edit whose author was removed again.

**Cost.** The store's format is 2. A newcomer fetches the history of a document whose latest version is a merge before it shows it. A remover's vouches leave one round trip later.
