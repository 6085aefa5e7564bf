# Thinning brought back a name that was cut offline

Found by testers, which are models. After 15 minutes offline, all of a reporter's typing went to a conflict copy, and the name that she had cut was current.

Her device was meant to keep the thinned base for 45 s, but only if her saves were in doubt, and they no longer were when the order came. A colleague's editor, which had no base, also joined the heads at once.

Her device now keeps the base whenever it has built on it unseen. Devices without the base wait 15 s longer. If they must join, they blank what the versions that are left show to have been cut.

That last join could not see the cut of a word that was typed in the thinned saves and taken out in the first save after them. It happened if her device sent its work and was gone within about 6 s. The first version after the gap now stands in for the base: whatever it has and her text lacks is blanked, and both texts get a conflict copy. That also blanks what the colleague typed later in the same spell.

Tests: `TestANameThatWasCutOfflineStaysOutThoughItsBaseWasThinned`, `TestKnownIssueAMergeOnlyAsksAboutACutWhoseThinnedBaseNobodyHas`.
