# Stubs: withholding one item of a scope

## The problem

A scope is held whole, and keys keep its past from a newcomer. Two things escaped that, and a test showed each.

- Public versions have no keys. An admin without history stored every replaced one, and any later reader stored a withdrawn text. Only their own program hid them.
- An epoch is sealed to its maker and the owners, and in earlier releases to every reader of a small scope. Whoever of those was removed and let in again got the epoch again, and it opened.

## Options

These were weighed by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Keep the public scope from such an admin | They could withdraw nothing |
| Erase the public past at the grant | It takes the history from those who may read it |
| Send old public versions without their blobs | The manifest has the old name, and each chunk's key and hash. Whoever has the corrected text can test guesses at the name that was cut |
| Leave the items out | Every comparison would need a set for each receiver, and no later version could be placed |
| Put the owners' keys in envelopes too | A write could be saved before any envelope was. It also leaves every existing epoch as it is |
| Send a stub with the item's ID, author and parents | Taken. Sets stay equal, nothing stored changes, and it covers what earlier releases wrote |

Earlier entries gave up on withholding an item because holders must compare equal sets. That was a wrong guess: they compare only IDs.

## What follows

- **Nothing signs a stub,** since the ID is a hash of the whole item. So a device takes one only from a host or an admin, and never passes it on. The stub of an epoch can hold no envelope, or a host could plant a key for the device to write under.
- **A current public version can keep blobs of a withheld one.** Sending that item whole would leak in just the usual case, where one line was corrected. Signing the text afresh could override a correction that the signer had not seen. So an admin's device copies the blobs in use into a salvage. That stores each such document once more at the grant, and once more at its next version. Until it has, the new admin is told that the content is not on the device.
- **A device gives no receipt for what builds on a stub,** since it could not hand all of it over. With the stub of an epoch that is the whole scope.
- **The gate goes by the sender's heads.** A sender that has yet to get a correction sends the version before it, which it would give any outsider too. A version that lost to a concurrent one is a head, and is sent until something builds on it or it is erased.
- **A relay stores nothing to judge by,** so it passes on no public item from before the reader's grant. The reader's host has to.

The first rule for "withdrawn" was that no head is a text. Three of 80 fault schedules showed that this also hid a document whose versions were all set aside.

## What no design removes

In a space without hosts, epochs still go whole to a former owner or maker who is let in again.

There every member's device is the space's store, and its receipt makes a write saved. Suppose that she gives a receipt, and the owner's laptop is then lost. The owner's recovered device must get the signed epochs from her, since the write builds on them and they hold what his recovery key opens.
The signature covers her own envelope, so she cannot hold the one without the other. Either she has the epochs or saved work is lost. A new form of epoch could part the two, but not for any epoch that has been signed already.

She had those keys before, and nobody can tell a device that deleted them from one that kept them.

## Who gets a stub

An envelope goes only to hosts and to its addressee, while a live grant opens keys that old. One that is addressed to the owners goes to those who own the space now.

| Who | Gets a stub of |
|---|---|
| An admin without history | A public version from before their grant that is no longer a head, or has lost to another |
| A reader with history | The versions of a public document that was withdrawn before their grant |
| Someone who is let in again, in a space with hosts | An epoch that is sealed to them, and that their new grant does not open |

Hosts and owners get none. Nothing signs a stub, so a device takes one only from a host or an admin, passes none on, and gives no receipt for what builds on one. It asks for the item once that is due.
If a current public version keeps blobs of a withheld one, an admin's device copies them into a salvage.
