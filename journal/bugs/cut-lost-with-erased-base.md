# An erasure undid a colleague's cut

Found by `TestEveryWordKeepsItsPlaceThroughAllKindsOfWork`. One person cut a name and erased the version that had it. A colleague, offline, cut another name from that version. His text became a conflict copy, and the story kept the name that he had cut.

With the base erased, the eraser's side won whole.

The winner now loses what the loser's own saves show to have been cut. What the first of them cut shows only beside the erased version. So the eraser first notes which words of the text that stays that version had too, as the lengths of runs. The loser has cut those of them that it lacks. A later erasure of that text moves the note to the next.

| Option | Result |
|---|---|
| Blank every word that the loser lacks | Takes the eraser's "a clerk" too |
| Blank only those with a capital | Misses a handle, and scripts without capitals. It still applies beside the note |
| Have each version say where it cut | Every write would read its parent, and earlier releases could not open the manifest |
| Have the eraser note what stays | Chosen |

Only the rule of capitals applies if there is no note: after an erasure by release 0.6.0, in a guest's copy, past the latest 64 versions of one request, if the note is over 3,500 bytes, or once the version that it refers to has been thinned.

Since then, [the edit's own device settles it](../own-work-first.md), and has the base. If it could not, a join asks the writers and blanks nothing. The note and the rule of capitals remain only for an edit that follows a move or is accepted.

Tests: `TestAnOfflineRedactionHoldsThoughItsBaseWasErasedWithNoNote`, `TestKnownIssueAMergeOnlyAsksAboutACutWhoseBaseWasErased`, `TestACutFollowsAMoveThoughItsBaseWasErased`.
