# A lone host never asked a new admin

**Found by** a tester, a model, on the real programs.

**How it showed.** The only host restarted and stalled, and a connected writer was then made an admin. With every peer up, nothing was delivered again.

**Cause.** A word from before a stall does not count, and nothing asked for a new one.

**Fix.** At each step, `standing.askForProof` asks every peer whose word matters and is too old.

**Test.** `TestALoneHostThatStalledAsksANewAdmin` plays fault schedule 631481.

**Cost.** One more question on such a link.
