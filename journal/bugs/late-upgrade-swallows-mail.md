# A device that upgraded late had swallowed mail

**Found by** a tester, a model. An acceptance never completed.

**Cause.** Release 0.5.0 marks a notice that it cannot read as handled.

**Fix.** After an upgrade those notices are fetched once more. All are acted on, except the notice of a grant that the device has already, or of a space that it has stopped asking for. Release 0.5.0 could read a grant unless its sender was linked to only some spaces, so the rest are not shown again, or a declined one would return. One from such a sender waits for consent, since nothing says whether it was declined. A first try followed a contact's at once, and a tester had it join a declined space.

**Cost.** The cached profile has a new format.

**Tests.** `TestMailThatAnEarlierReleaseTookComesOnceMore`, `TestAGrantsNoticeThatAnEarlierReleaseSwallowed`.
