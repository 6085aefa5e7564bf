# A retired laptop's first host kept a member for good

**Found by** a model, in a simulation of [another fix](offline-retirement-ends-first-hosts.md).

**How it showed.** In a space without hosts, a retired laptop gave the space a host of its own while it was cut off with one member. Minutes after the heal, that member still had not heard of the retirement, and synced with the laptop.

**Cause.** A device that has a host calls no colleague, and each of the others called only the first few members.

**Fix.** In a space without hosts, an owner's device that has signed a retirement calls every member until that one has it.

**Test.** `TestARetirementThatWasPutOffEndsHostsThatCameAfterIt`.

**Cost.** It calls each member once more after each start.
