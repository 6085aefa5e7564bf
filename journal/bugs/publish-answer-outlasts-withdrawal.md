# An open Publish dialog undid a withdrawal

- **Found by** a model tester.
- **How it showed.** While the dialog was open, a colleague withdrew the story, or took a source out of its public name. The click put it back.
- **Cause.** The question covered the original, and nothing of its public copy.
- **Fix.** It also covers the story's withdrawals and its public names.
- **Test.** `TestAnAnswerToPublishDoesNotOutlastAWithdrawalOrANewPublicName`.
