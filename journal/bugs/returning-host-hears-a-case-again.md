# A host that came back disputed an edit that had been found late

**Found by** a model tester's run of `episode_check.py` with seed 91619, and traced in a second run.

**Cause.** A cut-off host took a removed writer's edit, was dismissed, and restarted. It then showed its date without its own reading, as it must, and the hosts found the edit late.
A verdict names a date by its readings. So when that host was appointed again, it took its whole date for unheard. It lacked the other hosts' votes for the cut, and signed a dispute, which outweighs any other verdict.

**Fix.** A verdict on the date as it was shown counts for the whole date.

**Test.** `TestAHostThatIsBackDoesNotHearAgainWhatItShowedWhileDismissed`, which fails without the fix.

**Left.** The returning host still lacked those votes after 9 s. That has not been traced.
