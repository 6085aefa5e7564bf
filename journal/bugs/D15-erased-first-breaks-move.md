# Erasing a moved document's first version cut its trail

**Found by** the model tester "saved".

**How it showed.** A later erasure of the whole document left its history at the old place.

**Cause.** A move counted only if its author wrote the oldest version that was left.

**Fix.** Where the first version is gone, any version by the mover will do.

**Test.** `TestAMoveIsFollowedAfterItsFirstVersionIsErased`.

**Cost.** If the mover has no version left there, the old history is only named. Where the eraser has no right at the old place, [its admins are asked](erasure-stops-at-a-move.md).
