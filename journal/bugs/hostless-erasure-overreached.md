# Without hosts, a writer's erasure took a story that a colleague had edited

**Found by** a tester, which was a model (F4).

**How it showed.** A writer erased his story offline, after a colleague's edit had reached the owner. The erasure was confirmed, and the story had no current text. With hosts it is refused.

**Cause.** Only hosts judged a writer's reach. The owners' devices, which decide in their place, agreed to any order that was backed, and their refusals did not count.

**Fix.** An owner's device judges the reach until it has agreed, agrees only once it has read all the orders of a request, and its refusal counts like a host's. Its consent stays final, since another device may have acted on it. So an edit that reaches every owner's device only after the erasure still waits for review.

**Tests.** `sim/erase_hostless_writer_test.go`, which also shows that an erasure with no such edit is confirmed.

**Cost.** An owner's device reads the document's versions for each writer's order, as a host does. No format changes.
