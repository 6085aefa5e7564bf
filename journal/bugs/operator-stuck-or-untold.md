# An operator was stuck, or was not told (H13, H18)

**Found by** testers, who are models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On a full disk, `drain`, `settings --refuse` and `network expel` failed | Each replaces a small file, which needs room | A community peer on Linux holds 256 KB spare, past the end of its lock file. It gives that up for such a write, and takes it back | `TestACommunityPeersSettingsChangeOnAFullDisk` |
| Damage dropped the list of members, and `status` said nothing | The file was read as a cache | `status` names it until the list is back | `TestADamagedListOfMembersIsToldOfUntilItIsBack` |
| A bridge without its intermediate certificate looked healthy | The certificate was checked only against itself | One that stands alone, says where its issuer's is, and is not trusted here is a problem | `TestABridgeWithoutItsIntermediateCertificateIsNotCalledWell` |
| After its note in shared memory was deleted, a host's next start waited | It went on writing to the deleted file | It notices, and writes the note again | `TestANoteThatHasBeenDeletedIsNotCalledAmended` |

A file of zeros was rejected as the spare room: backups would copy it, and a passphrase would have to seal it.

**Cost.** One `fstat` each time a host amends its note. Another program can take the spare room in the moment that it is free. A note that is deleted while the peer is stopped is still lost.
