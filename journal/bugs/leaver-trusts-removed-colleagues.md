# A leaver deleted the last copy of a saved write

A change in the timing of pings made `TestWorkThatOnlyARetiredLaptopsHostTookIsHandedOverAgain` fail. The fault was older.

Ada is cut off with two colleagues, whom the owner removes meanwhile. They save her write, she leaves the space, and their receipts complete her hand-over.
After the heal a host confirms that she has left, and she deletes her copy. No member has the write.

She was meant to hear of their removal and hand over again. But a former member is sent only her own removal and its past. So that worked only if she first met a peer that did not know she had left.

## The fix

In a space with hosts, a hand-over now needs a host's receipt for each item that may be on devices alone: one that came from a device, or her own that most hosts have not confirmed.
She waits for a host to confirm her removal anyway. The cost is that she keeps her copy for as long as every host is full.
Telling her of later removals would also do, and would show a former member what has happened in the space since.

`TestALeaverDoesNotRelyOnColleaguesWhoWereRemovedUnknownToHer` gets her departure to the hosts first, and failed before the fix.
