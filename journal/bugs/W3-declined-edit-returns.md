# Erasing a decline made the declined edit current

**Found by** the model tester "history".

**How it showed.** An owner declined a removed writer's late edit, and later erased the version that the decline wrote. The late edit became everyone's text.

**Cause.** The eraser vouched for every parent of the erased head, and a decline has the edit as its second parent.

**Fix.** It vouches only along first parents. Erasing a decline that has no other parent is refused, unless the edit goes too.

**A home that it has hit** cannot be mended by the program. An acceptance and a decline have the same parents, and which it was stood only in the erased version. `restore` brings the right text back.

**Test.** `TestErasingADeclineLeavesTheLateEditSetAside`.

**Cost.** After a merge is erased, a departed writer's side of it counts again only if a host knows that it was in time. Otherwise it is set aside for review.
