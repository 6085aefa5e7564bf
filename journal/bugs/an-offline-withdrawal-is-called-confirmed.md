# An offline withdrawal is called confirmed

**Found by** a model tester.

**How it showed.** Withdrawing a publication that waited was called confirmed, while another admin's copy of the story was public.

**Cause.** The device took its own request for the only one.

**Fix.** It is confirmed only if the hosts have been heard since.

**Test.** `TestWithdrawingWhatWaitsIsNotConfirmedOffline`.
