# Above the peak rate, content that was only late was called lost

**Found by** [the quarter network](../quarter-network.md#past-the-peak-rate) at 1.5 times and twice the peak rate. We traced it on one machine, with 6 hosts on 20 Mbit/s, 160 devices and a partition.

## "It builds on a version that was erased or lost"

**Cause.** A device gives up a listed write if a current host is found to lack it twice, 20 s apart. A writer then signs an order that tells everyone so.
The finding came from any comparison. We logged 651 findings in one run, and in 626 the host had the item, often for a minute. In another run, two devices went on to give up writes of four documents.
We infer that a busy host's half of a comparison waits in its queue while its listings pass, and that such orders made the 93 reads fail. No read said so on one machine.

**Fix.** After the second finding the device asks the host for the blobs, and gives up only if it refuses. A read says "erased" only if an erasure names the item. Otherwise it answers `unavailable`, and says that the content may be late or lost.

**Tests.** `TestAHostsOldWordDoesNotMakeAWriteMissing` and `TestContentThatNobodyErasedIsNotCalledGone`.

**What is left.** A write that is on one host alone for 20 s can still be passed over by a device of the other two. It is taken again when it comes.

## Authors could not read their own write

**Cause.** The write kept chunks that its author had only listed. A read gave each source three tries of half a second of silence, and then said that no peer with the content was in reach. In the failures that we looked at, a host was in reach and had not refused.

**Fix.** Such a source gets 10 s, with growing pauses. The read then says that the content is still on its way. It still fails where hosts are further behind than that.

**Test.** `late.txt` among the transcripts of package `wants`.

**Cost.** A read that will fail may take 10 s in place of 3, and asks up to two more times.

## "This peer has no space"

In each case that we logged, the device had never been told of the space. The same runs refused grants as "still fetching", and the tool then plays the grantee's writes all the same. We infer that the answer was right, and changed nothing.

## A removal that took 123 s

It did not show on one machine, where a cascade took 114 ms. It is untraced.
