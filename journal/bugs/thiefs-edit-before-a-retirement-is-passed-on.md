# Without hosts, a thief's edit can count after a confirmed retirement

Readers no longer testify, and such work is [disputed](../verdicts.md). That closed what this page calls open.

**Found by** a model tester, on real processes. One of its two causes is fixed.

**How it showed.** An owner retired his laptop on a spare that lacked the space, and switched the spare off. He recovered on a desktop, where the retirement was confirmed.
The thief then edited, and a reader who had been away took the edit. The spare got the space from that reader, and the edit became current everywhere.

**Cause.** There are two. The spare [believes the reader](W11-only-readers-had-it.md) about what came before the retirement, if it has not heard of the desktop yet.
And without hosts, a writer's device vouches for all that it had before a cut came into its records (`inTimeFor`), while a retirement that is only on its card was passed on some time after the space has come.
Which of them each run met was not traced.

**Tried.** Believing no reader after a restart. The edit still counted in 5 runs of 6, and an owner who restarted before the space came had all her work set aside, so that was not kept.

**Fix, of the second cause.** In a space that needs no lease, the node adds the retirements on its own card before it takes the first item, and does so again after each start (`passOnRetirements`).
It enrols the card's other devices in the same step, since those decide whether a reader is believed. The test is `TestADeviceVouchesForNothingThatCameAfterARetirementOnItsCard`.

**Cost.** Work that only readers have could stay current by luck, if it came before the retirement was passed on. It now does only if [the readers are believed](W11-only-readers-had-it.md).

**Still open.** The first cause. A spare that knows of no other device cannot tell this case from an owner who has only the spare, whose work would otherwise all be set aside.
`TestKnownIssueAThiefsEditCountsIfTheRetiringDeviceKnowsOfNoOther` shows it, with a reader in the desktop's place. There is no script in `e2e/known`.
