# Thinning brought back a name that was cut offline

Found by testers, which are models. After 15 minutes offline, all of a reporter's typing went to a conflict copy, and the name that she had cut was current.

Her device was meant to keep the thinned base for 45 s, but only if her saves were in doubt, and they no longer were when the order came. A colleague's editor, which had no base, also joined the heads at once.

Her device now keeps the base whenever it has built on it unseen. Devices without the base wait 15 s longer. If they must join, they blank what the versions that are left show to have been cut.

That last join cannot see the cut of a word that was typed in the thinned saves and taken out in the first save after them. It happens if her device sends its work and is gone within about 6 s.

Test: `TestANameThatWasCutOfflineStaysOutThoughItsBaseWasThinned`.
