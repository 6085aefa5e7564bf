# Damage on the granter's disk hid a document from the newcomer

- **Found by** a model tester.
- **How it showed.** One bad bit, repaired at once, kept a document from the newcomer for good.
- **Cause.** The inventory marked whatever the granter could not read as withheld, and nobody asked again.
- **Fix.** What cannot be read is left unmentioned, so the newcomer asks. It also asks about the marks of earlier releases, which give no reason.
- **Test.** `TestWhatTheGranterCouldNotReadReachesTheNewcomerLater`, `TestAHeadThatWasWithheldForNoReasonIsAskedAbout`.
- **Cost.** Each old mark is written once more, with its reason.
