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

## Sharing from a device that is behind

A tester, a model, cut an admin's device off, redacted a name elsewhere, and shared from that device. The guest got the name, and the redaction was held back as an earlier draft.

| Option | For | Against |
|---|---|---|
| Pass the redaction on | Sharing still works offline | The name is in the copy's history |
| Put off the copy until the device has caught up, as publishing does | Sharing still works offline | Needs a stored intent, and consent for a text that the admin has not seen |
| Wait until the device is up to date, or refuse | One check, and nothing new is stored or sent | No sharing offline, nor a change of terms |

The last was built. The others were weighed by reasoning only. It does nothing for a redaction that the hosts have yet to get, which is still
held back. That version may also add words that were never meant for a guest, so it cannot simply be passed on.

## Ending

Erasing the copy at the end could destroy an edit that the guest had saved and no admin had yet fetched. So the grant is cut, which takes the copy from the
guest, and the copy is only deleted. Its history goes when the original is erased. Every move out of the scope ends the share, and not only one to a narrower scope:
the new scope has other admins, who never agreed to it.

## What the team is shown

An admin reads every group below their scope, so the copy was in their Recent, under the original's title and often above it. A comment made there went to the guest.

| Option | For | Against |
|---|---|---|
| A banner on the copy | Small | Search, exports and events still have two of everything, and a banner can be missed |
| Treat the group as closed to admins | One place, `visible` | The guest would vanish from `who`, `offboard` and the access log |
| Leave it out of listings, and name it after its document wherever access is told | One document, and the guest stays in sight | The web app has to resolve an ID that is not among its scopes |

The last was built. The group is known by the terms that its record vouches for, or by its name, which is all that the guest can read. So no stored format changed.
A late edit of the guest's that was set aside still leads to the copy from To review, which is why the copy's page remains, with a warning.

A guest's comments were kept in the copy, where the team never looked. Passing them on needs a second author in each remark, a record of which were taken, and erasure
both ways, and the guest would still see no answer. So they stay in the copy, and an admin, who reads that group, is shown them on the original and answers in place. Other members do not see them:
to give the team that group would put the copy back in everyone's lists. Any other document in the group is refused. These were weighed by reasoning only.
