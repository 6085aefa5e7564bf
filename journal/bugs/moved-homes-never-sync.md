# Two members who had both moved their homes never synced again (H11)

**Found by** a tester, who is a model, on the real programs.

**How it showed.** Ann and Bob share a space without hosts. Each copied their home to a new computer, and they did not meet in between. From then on their devices connected, and sent nothing.

**Cause.** A copied store may be an old backup, which has forgotten a removal. So it serves nobody until it has the records of a device that has forgotten nothing, or finds that it is the only device. Each waited for the other to be such a device.

**Fix.** A copy is also proven once it has the records of every other device of the space, whatever those say of themselves. Nobody is then left who could know more. Hosts already had this rule.

**Test.** `TestASpaceWithoutHostsSyncsAgainOnceEveryMovedHomeHasMet`. While a third member is away, the two still wait, since that one may know of a removal.

**Cost.** None. If every device has moved, all must be online at once, or the absent ones removed.
