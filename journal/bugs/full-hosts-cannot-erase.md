# Hosts with full disks carried out no erasure

- **Found by** a tester, which is a model.
- **How it showed.** All three hosts' disks filled up. Erasing a file that took most of each freed nothing, and a colleague went on reading it.
- **Cause.** A host took items until a write failed. A store that has failed to write takes nothing more, not even the order that would make room.
- **Fix.** A community peer looks at its disk before it takes an item, and keeps some room for erasures, their reports and records.
- **Cost.** 8 MB of each host's disk, or a 32nd of a small one, and one system call for each item.
- **Test.** `TestAnErasureMakesRoomWhenEveryHostsDiskIsFull`.

## One version

That left the erasure of one version pending, since its salvage is no order, and nor is the edit that took the name out. A full host now takes both, up to 8 MB past its quota and three quarters of the room that it keeps.
The test is `TestOneVersionIsErasedThoughEveryHostIsFull`. An erasure that needs more than that still waits for room.
