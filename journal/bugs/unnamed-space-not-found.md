# A device denied a space whose name had not arrived

**Found by** a model tester.

**How it showed.** A device had lost its store, got a space's records back, and restarted. `get paper:welcome` said that it had no such space.

**Cause.** That names were still to come was kept only in memory, from the link or the list that had led to the space.

**Fix.** It follows from what is stored: a space that is not in sync and has no name makes an unknown name `unavailable`.

**Test.** `TestASpaceWhoseNameHasNotArrivedIsNotDenied`.

**Cost.** A mistyped name is `unavailable` too, meanwhile.
