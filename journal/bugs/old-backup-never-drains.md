# A host that was restored from before its dismissal never drained

**Found by** a tester, a model, on the real programs.

**How it showed.** The backup listed a space that had since moved away. `drain --all-back` said for good that this space could not move.

**Cause.** The peer had only the space's ID, and waited to be called. Nobody calls a former host that has handed over.

**Fix.** It asks ever more of the directory for such a space, as a dismissed host does. The hosts then show it its dismissal.

**Test.** `TestAHostThatIsRestoredFromBeforeItsDismissalDrains`.

**What remains.** If the space has no host left, nobody can answer, and the drain goes on saying so.
