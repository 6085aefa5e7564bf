# Sharing one document

A desk wanted a lawyer to read one story. Rights exist per scope, so the only way was to move the story into a group, and the team lost it.

| Option | For | Against |
|---|---|---|
| Rights per document | No copy, and no admin need be online | The gate, the keys, the digests and the lease all work by scope. Each would need a second form |
| Move it into a group that the team is granted | A few lines | It leaves the team's synced folders, and its history and comments stay behind |
| A group that holds a linked copy | Nothing below the jobs changes, and the team's document is untouched | Edits pass only while an admin's device is online, and carry that admin's name. The text is stored twice |

The last was built. The others were weighed by reasoning only.

## Whose word links the two

Any reader can write a note, and a forged link would let a reader write to the team's document through a group. Believing only admins' notes fails the
other way: once that admin is removed and their invitees are kept, the team would no longer be told of the guest. So the group's nonce is the hash of the
note. An admin signed the group, whoever repeats the note. Whether a share is live is read from the graph alone, so `offboard` and end dates need no code here.

## Which version is which

A note for each pair of versions would use up an admin's notes in about 12,000 edits. File times can be equal or forged. So versions are paired by
their bytes. Two facts cannot be had that way: that a version was only passed on, which its action says, and that a guest's version was taken in, which one
note for each share says. Without that note, a version that the team erased would look new, and be taken in again.

Two devices that pass on one edit write versions with the same bytes, which join without a conflict. But a late duplicate can clash with what was typed
after it. So the device that made the share acts at once, and others only after 2 to 4 s of quiet.

## Ending

Erasing the copy at the end could destroy an edit that the guest had saved and no admin had yet fetched. So the grant is cut, which takes the copy from the
guest, and the copy is only deleted. Its history goes when the original is erased. Every move out of the scope ends the share, and not only one to a narrower scope:
the new scope has other admins, who never agreed to it.
