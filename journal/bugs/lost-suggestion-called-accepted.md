# A suggestion that lost a merge was called accepted (V5)

**Found by** a tester, who is a model. A writer accepted a suggestion offline while a colleague rewrote its words. The thread was resolved as accepted, and the words were not in the story.

**Cause.** The status came from the remark alone.

**Fix.** An acceptance does not count if a clash took its change away and the text still lacks it. The suggestion is then undecided, no longer fits, and can be declined. Being on the losing side is not enough, since the clash may be about another sentence. A decline names the lost acceptance, so it stands when those versions are gone.

**Test.** `TestASuggestionIsCalledAcceptedOnlyIfTheMergeKeptIt` plays five merges in both orders, for the thread and the inbox.

**Cost.** Listing comments walks the history's links for each accepted suggestion, and reads texts only after a clash. The inbox reads such a margin again when its document changes.
If a writer takes the words from the conflict copy and later rewords them, the suggestion is undecided once more. A guest's device cannot see a clash in the team's document, and says accepted.
