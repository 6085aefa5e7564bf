# A new host refuses an owner's records as malformed

**Found by** seed 700814 of `TestFaultSchedules`, with a removed signer.

**How it showed.** A retired laptop signed a rival succession, and the hosts found it void. A member who had not yet heard that offered the space to a newly appointed host.
That host then dropped the connections of the owner and the other hosts, saying that a grant of the owner's was malformed.

**Cause.** All who offer a space share one graph, so that its records are verified once. A record kept the standing that its first sender gave it.
With the rival in force, the owner had no seat in the past of her later records. The host could not take those while the first sender's channel stayed open.

**Fix.** If a record seems malformed and its sender calls a succession void that is in force in the offer, the offer is rebuilt by that sender's word and the record is tried again.
The old graph stays if it is still refused. As before, the hosts' votes decide once the space is adopted.

**Test.** `TestANewHostTakesASpaceThatWasFirstOfferedWithAVoidSuccessionInForce`.
