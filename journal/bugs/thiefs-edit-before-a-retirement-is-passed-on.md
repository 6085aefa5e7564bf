# Without hosts, a thief's edit can count after a confirmed retirement

**Found by** a model tester, on real processes. It is open.

**How it showed.** An owner retired his laptop on a spare that lacked the space, and switched the spare off. He recovered on a desktop, where the retirement was confirmed.
The thief then edited, and a reader who had been away took the edit. The spare got the space from that reader, and the edit became current everywhere.

**Cause.** There are two. The spare [believes the reader](W11-only-readers-had-it.md) about what came before the retirement, if it has not heard of the desktop yet.
And without hosts, a writer's device vouches for all that it had before a cut came into its records (`inTimeFor`), while a retirement that is only on its card is passed on some time after the space has come.
Which of them each run met was not traced.

**Tried.** Believing no reader after a restart. The edit still counted in 5 runs of 6, and an owner who restarted before the space came had all her work set aside, so that was not kept.

**Not tried.** Passing the card's retirements on before any item of a new space is taken.

**Test.** `TestKnownIssueAThiefsEditCountsIfItComesBeforeTheRetirementIsPassedOn` shows the second cause, with a reader in the desktop's place.
There is no script in `e2e/known`, because on real processes it is a race that some runs do not show.
