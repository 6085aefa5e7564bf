# An empty --version erased a whole document, or published its draft

**Found by** a tester, a model. A script's look-up failed, and left its variable empty.

**Cause.** An empty value counted as no flag.

**Fix.** Each flag without which a command does more is refused if it is empty.

**Test.** e2e/testdata/usage.txtar.
