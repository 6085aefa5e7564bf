# `host replace` made a dead peer the only host

**Found by** a tester, a model, on the real programs.

**How it showed.** A peer had once been added and had never answered. After `host replace` the space stayed stopped, and the new hosts were never seated.

**Cause.** A recovered roster names all who are appointed, and the command called only the seated hosts.

**Fix.** `host replace` gives up newcomers that are silent or have declined. `host abandon` refuses while it would seat one.

**Test.** `TestGivingUpHostsSeatsNoSilentPeer`.
