# A limit on history came back with its owner

**Found by** a model tester.

**How it showed.** An owner set `space keep 1` and handed the space over, which ended the limit. When she was made an owner again it was in force, also for the history made meanwhile.

**Cause.** A limit counted if its author was an owner then and is one now.

**Fix.** It must rest on a seat that has lasted since (`Graph.OwnerSince`). Any other word can only lift or lengthen a limit.

**Test.** `TestALimitOnHistoryStaysEndedWhenItsOwnerComesBack`.
