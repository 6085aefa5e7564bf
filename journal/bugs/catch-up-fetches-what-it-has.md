# A device that catches up fetches what it already has

**Found by** the simulation: seeds 1966 and 2236 with previews. In both a device lacked one version's blobs 59 s after the heal. The causes differ.

## Blobs that were asked for before a scope was lost (1966)

**Cause.** The device had asked for two listed items' blobs when it was removed, and dropped the scope. The requests stayed in its table. After a new grant the two came whole, as new items,
and only the arrival of blobs for a listed item ended a request. So each host in turn seemed to owe them, filled its window with them, lapsed, and left them at the front of the queue for the next.

**Fix.** Storing an item with its blobs ends the request for them, whether or not it was listed.

**Test.** `TestBlobsThatWereAskedForBeforeAScopeWasLostHoldUpNoOthersOnceTheyHaveCome`.

## Requests that were given up (2236)

**Cause.** On a link of 1 Mbit/s the device asked one host for about twenty items, and forgot that after some seconds. Other hosts then listed them and sent their blobs.
A host is told to skip what has come another way, but only while the request is remembered. So the first host sent 2 MB again, which took 16 s of the minute.

**Fix.** The table remembers whom it gave up on, and tells them when the item has come.

**Test.** `TestAPeerThatWasAskedInVainHearsWhenTheItemHasComeAnotherWay`.
