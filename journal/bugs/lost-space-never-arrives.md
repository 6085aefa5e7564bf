# A recovery waits for a space that the person has lost

**Found by** a model tester. **Open.**

**How it shows.** Someone is removed while her laptop is off. On a new device, `recover` and `device retire` exit 3 every time for that space.

**Cause.** The space is still on her list, and the new device was never in it. Hosts give such a device the same silence whether its person was removed or they lack the space, so it cannot tell lost from late.

**Tried.** Advising `join --cancel`. The next `recover`, or `retire` with the recovery code, reads the list and the old notices and asks again. Making a cancellation outrank those would leave a lost device in a space that had only been slow.
Both commands now say that such a space never arrives. A fix needs hosts to show a removal to any device of the removed person.

**Test.** `e2e/known/lost_space_never_arrives.py`, which is expected to fail.
