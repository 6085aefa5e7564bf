# `verify` did not check a space's records

**Found by** a model tester.

**How it showed.** A bit flipped in a space's first record on its only host. `verify` said "0 damaged", and after a restart the host lacked the space until an owner came online.

**Cause.** Records are read only at the start, and `verify` went through items alone.

**Fix.** It reads each record back, and stores a damaged one again from memory. The copy names the first entry, which stays: a cut's place in the store says which writes came before it, and a cut that moved to the end would make late edits count.

**Test.** `TestVerifyMendsADamagedRecord`.

**Cost.** About 40 bytes of memory for each record. Each is now [stored twice](../damage.md), so a start mends it too.
