# A removed device kept its copy once all its hosts had gone

**Found by** the project's journal.

**How it showed.** A laptop returned after its removal and a change of every host, and never erased the space.

**Cause.** It erases once a host has confirmed the removal and has all that it holds, and it knew none. It also stopped looking for hosts once it had heard of its removal.

**Fix.** The lineage of [H1](H1-outlived-host.md) shows it the new hosts, and it looks for them until it has handed over.

**Test.** `TestAMemberErasesThoughEveryHostWasReplacedAfterItsRemoval`.

**Cost.** As for H1. An owner's appointments are covered by [H9](H9-hosts-named-by-hand.md).
