# The inbox still dropped a late mention past 500 runs (V4)

**Found by** the model that [folded marks into runs](late-comment-counted-as-read.md). If the runs did not fit either, the floor rose again, and covered what had yet to arrive.

**Cause.** A floor says that things were read which the device has never seen. No choice of its height is right.

**Fix.** The floor never rises. One that an earlier release stored is still honoured, with its holes. A device keeps up to 4,000 marks and runs of each kind. Past that the oldest go, so what was read comes back and nothing unread is lost.

An exact copy of the marks in the home was rejected: the person's other devices would not have it.

**Test.** `TestWhatHasYetToComeIsUnreadHoweverManySourcesThereAre`.

**Cost.** 28 bytes of the person's list for each run past 500, and at most 112 KB for each kind and device.
