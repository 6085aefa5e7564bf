# A host died when the reader of its log went away

**Found by** a model tester, from public reports about other programs.

**How it showed.** The next line of the log ended the peer with SIGPIPE, which systemd counts as a clean exit.

**Cause.** That is what Go does for a broken standard error, unless the signal is asked for.

**Fix.** `serve` asks for it.

**Test.** `TestAHostGoesOnWhenNothingReadsItsLog`.

**Cost.** None.
