# A retirement took the word of a home peer that had been off

- **Found by** a tester, which is a model.
- **How it showed.** `device retire` exited 0, and a space that only the lost device knew of never arrived.
- **Cause.** The lost device's list counted as read once any one home peer had answered.
- **Fix.** Most of them must answer.
- **Test.** `TestARetirementIsPendingWhileMostHomePeersAreAway`.
