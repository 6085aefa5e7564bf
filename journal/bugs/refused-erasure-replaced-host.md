# A refused erasure happened when a replaced host came back

**Found by** a model, in the project's journal, and then shown on the real program.

**How it showed.** Two hosts carried out an erasure while cut off, and the owner abandoned them. The third refused it, and `erasures` said "Refused: nothing was destroyed". The two returned, and the version was destroyed everywhere.

**Cause.** "Refused" took the word of the present hosts alone, while a former host's report still brings an order into force.

**Fix.** It also takes the refusal of every host that was dismissed after the order was made. Letting the refusals outweigh the report was rejected: hosts and devices may have obeyed that report, and cannot undo it.

**Test.** `TestAnErasureIsNotCalledRefusedWhileAReplacedHostMayHaveCarriedItOut`.

**Cost.** A disputed erasure stays "not decided" for good if a host went before it could refuse. The version is shown meanwhile.
