# A third host's old lease proved two restored ones

**Found by** a tester, a model, on the real programs. 0.6.0 has it.

**How it showed.** Two of three hosts confirmed a removal, and were then restored from backups while the third still held a lease from before it. They waited for no admin, and the removed reader got new texts.

**Cause.** The hosts' own records were taken to be enough while any lease lasted. A lease covers only the cuts before its start, and the proof outlasted it.

**Fix.** A lease from before a host's start no longer stands in for the admins' devices.

**Test.** `TestMostHostsThatLostTheirDisksWaitThoughTheThirdStillHasALease`.
