# An erasure stopped at a move that it had not seen, or could not follow

- **Found by** model testers.
- **How it showed.** A copy that was moved twice while offline stayed listed. The deleted copy of a single move kept the text, and nothing named it. History stayed at an old place where the eraser had no right, and nobody there was told.
  A version that an offline admin had published stayed public, though the copy that a move had made of it was erased.
- **Cause.** A move makes a new document, and each of these looked at one end only.
- **Fix.** Each now follows the moves. `Vault.TextOf` says which version a move carried, so a publication is due once any copy of its version is erased, and a move that crossed an erasure deletes every unedited copy down the line.
  What cannot be destroyed from where the erasure was ordered gets a note in its own scope, from a device that sees both ends. `status` and `erasures` show that to the scope's admins until they erase it.
- **A move that had ended.** An offline erasure still left its copy listed, and looked just like the erasure of the history that a move leaves behind. An admin who is out of touch now notes that she knew of no move, and the mover's device then treats the copy as above (`TestAnOfflineErasureReachesTheCopyOfAMoveThatHasEnded`).
- **What was not done.** The mover's device could erase the rest by itself. But the eraser may have seen a document in both places and meant to keep one, and nothing stored says whether she had. Nor should a right in one space destroy history in another.
- **Tests.** `TestTheCopiesOfMovesThatCrossedAnErasureAreDeletedAndNamed`, `TestAnAdminIsAskedToEraseTheHistoryThatAnEraserCouldNotReach` and `TestErasingAMovedVersionTakesDownAPublicationOfItThatComesLater`.
- **Cost.** The text stays in a deleted document until an admin acts. A device that knows of an erased document goes through its deleted ones at each start and each such erasure. The old place's readers can learn that the document was erased where it went.
- **Left.** Nobody is asked if nobody reads both places any more, or if a whole group or space was deleted. An admin who wants to keep such a history cannot dismiss the request.

## Why nobody can be asked once nobody reads both places

Only the readers and hosts of the place where a text is erased learn of that. To ask the other place's admins, one of them must know which place that is, and be heard there.
A move names no scope at either end, because the existence of a source's space is itself a secret. And a stranger who asks about a space gets the same reply as for one that does not exist.

| Option | Why not |
|---|---|
| Each end names the other's space | Every reader of a story would learn of the source's space that it came from |
| The old place asks now and then whether the copy still exists | That is a reply which tells forbidden from absent, to people with no right there |
| A token for each move, which the eraser posts to the whole network | The old place's readers, a source among them, would learn when a space that they may not see erases a story. The peers that carry the token would see who posts it and who looks for it, which ties the two spaces together |
| The last person who reads both places erases the history as she leaves one | She may have no right to, and nobody has asked for an erasure |

So the promise that an erasure reaches every copy conflicts here with the promise that a space shows nothing to outsiders, and the second wins. `erase` tells its user that the other end stays.
