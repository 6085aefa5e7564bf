# A hand-over that failed opened what was deleted

- **Found by** a model tester, in the fix for Y1.
- **How it showed.** `owner remove` said that nothing was changed, and the would-be successor then opened deleted documents.
- **Cause.** The bequest has to be saved before the change, and the successor's device opened it at once.
- **Fix.** Hosts keep the keys in envelopes that they give only to owners. Without hosts the bequest is [locked until the succession](../keys.md#a-bequest-that-only-the-succession-opens). At first only the successor's own program held back.
- **Test.** `TestTheKeysOfAHandOverReachTheHeirOnlyOnceItTakesEffect`, `TestWithoutHostsTheKeysOfAHandOverOpenOnlyWithTheChangeItself`.
- **Cost.** Without hosts, each attempt leaves one more small item in each scope.
