# The next start did not find the copy of a move that was public, cleaned or renamed

- **Found by** a model tester for a renamed copy, and a model that read the code for the rest.
- **How it showed.** After a kill between the copy and the storing of its move, the document stayed in both places.
- **Cause.** The copy was looked for at its planned path, and known by having the original's time and bytes. A public version has no origin, and a cleaned one has other bytes.
- **Fix.** It is looked for by the path that it began with. The plan of a public or cleaned copy names the version that is copied, and has the SHA-256 of the cleaned bytes.
- **Tests.** `TestTheNextStartFinishesAMoveWhoseCopyWasRenamed` and `TestTheNextStartFinishesAMoveWhoseCopyIsPublicOrCleaned`.
- **Cost.** A folder's move writes to the disk once more for each such file.
- **Left.** A move to or from a source's space has no plan, since that would tie the reporter's two identities on her disk. The original's identity stores only that a move began, and `status` names the original until it is deleted or saved again (`TestAMoveFromASourcesSpaceThatWasBrokenOffIsNamedUntilItsOriginalGoes`).

## Why a move between identities cannot finish itself

The copy and the end are writes to two stores, so a kill can fall between them. The next start then sees a document under each identity. A reporter who sent a copy on purpose, and kept her own, leaves the same two documents.
Only a record of both ends tells those cases apart, and that record is what must not exist: each identity's files can be backed up or deleted by themselves, and neither may name the other's space.

| Option | Why not |
|---|---|
| Store both ends until the move is over | A laptop that is seized in mid-move has the record, and a deleted file can be recovered |
| End the original first | A kill then loses the document |
| At the start, end an original whose bytes are found under another identity | It destroys on a guess. The same bytes may have been there before, and the copy that the user meant may not exist |
| **Store only that a move began, and ask** | Chosen. Nobody reads either document who was not meant to, and the move never reported success |
