# Saved work was disputed when its remover could not vouch (W1, W2)

**Found by** the model tester "core".

**How it showed.** In a space without hosts, an owner handed it over, and every story that she had written last was disputed. So it was if a reader applied a change of owners,
if a device that the space is kept off retired another, and if a recovered device retired the lost one before it had the space.

**Cause.** Only the remover's device could order a write against the removal, and only a writer may vouch. An owner's seat did not count as leaving by choice. A retirement had no time in a space that came later.

**Fix.** Giving up a seat is leaving by choice, for that owner's own work. At first it covered a fellow owner whom the same change put out, whose late edit then counted. The model tester "tfix2" found that. A writer asks a remover that cannot vouch when it made the removal, and vouches itself for what it surely had by then (`history/bystander.go`).
A device stores when it made a notice of retirement, for spaces that have yet to arrive. A kept-off device calls the members while it has a retirement to bring.

It was proposed to count whatever a writer had before hearing of the removal. That was rejected: a thief could then edit through any colleague who had not heard, with no review.

**Tests.** `TestWithoutHostsTheWorkOfAnOwnerWhoLeavesByChoiceCounts`, `TestWithoutHostsSavedWorkCountsThoughItsRemoverOnlyReads`, `TestWithoutHostsSavedWorkCountsThoughTheSpaceIsKeptOffItsRemover`, `TestWithoutHostsARetirementFromBeforeTheSpaceArrivedHasItsTime`. The second and the last also have a late edit, which stays disputed.

**Cost.** Two small messages for each writer and such removal. They are skippable, since a peer that ignores them only leaves a dispute. One store entry for each retirement.

**What is left.** The writer's device has to meet the remover's. A reboot between a retirement and the space's arrival loses its time.
