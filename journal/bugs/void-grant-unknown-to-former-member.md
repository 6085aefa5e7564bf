# A removed device was never told that a grant above its own was void

**Found by** seed 550 of `TestFaultSchedules`.

**How it showed.** The device kept a lost scope on its disk, and asked the hosts about one cut for ever.

**Cause.** Hosts named only the void records in the past of its removal. Its last grant rested on a void one outside that past, so it worked out another removal than they did.

**Fix.** When it asks about a cut, they also name the void grants that it has shown that it holds.

**Test.** That seed, with a removed signer.

**Cost.** None.
