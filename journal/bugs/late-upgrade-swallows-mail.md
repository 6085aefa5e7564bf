# A device that upgraded late had swallowed mail

**Found by** a tester, a model. An acceptance never completed.

**Cause.** Release 0.5.0 marks a notice that it cannot read as handled.

**Fix.** After an upgrade those notices are fetched once more. Acceptances and verdicts are acted on. Notices of grants are not, since the space may have been left since, so one of those that was swallowed stays lost.

**Cost.** The cached profile has a new format.

**Tests.** `TestMailThatAnEarlierReleaseTookComesOnceMore`.
