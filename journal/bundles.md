# A space in a file

In a shutdown, two colleagues may have no network between them at all. `records export` carried only access, and `export` only plaintext, without its history or signatures.

| Question | Chosen | Why not the other |
|---|---|---|
| What is in the file | The protocol's own frames, written through a port of the gate | A format of its own would need a second set of rules about who may have what |
| Whom it is sealed to | Each device gets a section | One section for a person would be smaller, but the gate decides for a device. Two of one person's can differ in their spaces and their envelopes |
| How much it has | Everything | Sending only what is missing needs a file from the receiver first, and so a second journey |
| What the receiver heeds | Records, votes and items, which are signed, and the names of void records | A lease, a receipt or a claim to be current would be of any age |

A bundle brings no receipts, and no host may be reached for weeks. So a device disputes a removed writer's version that comes in one after the removal, under a colleague's edit and with no vouch. At first only the remover did, and elsewhere the late words were current.
A member's dispute sets no colleague's work aside on other devices, so this one does so only on its signer's. A vouch or a judge's verdict ends the difference. Leaving the version out was the other choice, but its vouch may come later in the same file.

Items are ciphertext already, but the file is sealed again. The records show who is in the space, and a removed member who found the file might still have old keys.
An export fails if any record arrives while it runs, so that no file is completed for someone who has just been removed. Nothing here was timed.
