# A removed admin could put out the staff who were kept

**Found by** a model tester.

**How it showed.** After `revoke --keep-invitees`, the removed admin ran `revoke me`, and every kept invitee lost access and deleted their copy, with nothing to review. A replaced owner did the same with `device retire --keep none`.

**Cause.** Giving up one's own grant and retiring one's own device name no `via`, so nothing could make them late, and both reach the signer's invitees.

**Fix.** A cut that keeps a grant and leaves its issuer without the right to make it *adopts* it (`authority/adoption.go`). A device that knows of that keeps the grant in what it signs. Any other such record is late, and the hosts find it void. A stolen device's own cuts, and a rival succession, adopt nothing against its retirement: seed 148 showed the first version letting them. Changing the cascade instead would have let a later record revive a grant. Votes now say that their voter knows of adoption, and only those oppose by it, so a cut that the last release confirmed stays in force. It is listed under `late`, where `reissue` mends it.

**Test.** `TestARemovedAdminWhoLeavesUnawareTakesNobodyWhoWasKept`, `TestARetireIsLateIfItTakesWhatWasAdopted`, `TestGivingUpAGrantIsLateOnlyIfItTakesWhatWasAdopted` and `TestOnlyAVoterThatKnewOfAdoptionOpposesByIt`.

**Cost.** A vote has a flag that the last release cannot read. A demoted admin who leaves before hearing of the demotion has to leave again.
