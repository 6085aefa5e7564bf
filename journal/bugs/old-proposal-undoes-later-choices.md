# An old proposal of owners undid what had happened since

**Found by** the model tester "tops".

**How it showed.** Someone who was proposed as an owner was suspended or removed before `owner apply`. He came back as an owner, and read a closed group. A leaving owner's later `host remove` or `follow-list` was undone in the same way, with no word. A new owner who had retired a laptop meanwhile was told only on that laptop.

**Cause.** A succession cites what its proposal had seen, and `apply` compared only the roster with what would be in force afterwards.

**Fix.** `Graph.UndoneBy` compares all three things that lapse with a seat: the roster, the policy and the list. It also asks of each new owner what an old invitation asks, whether they have lost access since. `apply` refuses and says which. A suspended person is refused as `grant` refuses them, also if the space has never known them. A guest's or a confined device borrows the list for that, which the model tester "tacc" showed to be needed. The new owners' cards are looked up again, and their retirements passed on: without that, the retired laptop enrolled itself.

**Test.** `TestAChangeOfOwnersUndoesNothingThatItHasNotSeen` and `TestAGuestMakesNoSuspendedPersonAnOwner`. The fresh card has no Go test.

**Cost.** Such a change has to be proposed and approved again. `--offline` overrides all but a suspension, or an owner could hold up their own replacement for good.

**What is left.** A device's choices lapse in the same way if it is retired from a device that has not seen them.
