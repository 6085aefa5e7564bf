# Two channels to one colleague kept a removal pending (A23)

**Found by** the model tester "core".

**How it showed.** Without hosts, while a dispute was open, a later removal stayed pending though everyone had it.

**Cause.** A witness opens a second channel to the remover. The remover wanted an answer on every channel, and remembered one for each peer.

**Fix.** It asks whether each peer has answered.

**Test.** Only the case `dispute_keeps_removals_pending`, which showed the fault in two runs of three.

**Cost.** None.
