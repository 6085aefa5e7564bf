# `retire` passed over the spaces that were kept off the retiring device

**Found by** a model tester.

**How it showed.** It exited 0, and the stolen laptop went on reading such a space.

**Cause.** Only a member device brought a retirement to a space, and the command left out every space in which it was a former member.

**Fix.** The device now relays the notice into those spaces from outside. A host answers a device that the space is kept off, and no other former member, about a retirement whose notice names it as the agent, so the command waits for that confirmation as for any other, and names the space if it does not come. A home that had skipped one relays it at its next start.

**Test.** `TestARetirementReachesASpaceThatIsKeptOffTheRetiringDevice`.

**Cost.** The device calls the hosts of the kept-off space until they have the record. It cannot review the lost device's grants there.
