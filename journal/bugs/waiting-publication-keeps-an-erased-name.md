# A waiting publication kept the name of an erased story

- **Found by** a model tester.
- **How it showed.** A story was published offline, and then erased. `unreleased.json` still had its name.
- **Cause.** The whole request was kept until a week after it had been given up, which took word from the hosts.
- **Fix.** An erasure of its text ends a waiting publication at once. One that has ended keeps no request.
- **Test.** `TestAWaitingPublicationKeepsNoNameOfAnErasedStory`.
