# A removed host erased the only good copy

**Found by** a tester, a model, on the real programs.

**How it showed.** A sector of a file went bad on one of two hosts, unnoticed. The owner, whose laptop was light, removed the other host, and the file could never be read again.

**Cause.** A receipt rests on the index, and nothing had read the bytes. A member who left a space with one host did the same harm.

**Fix.** Before it answers such a hand-over, a holder reads and checks all of the scope, in pages and off the lock. It asks the peer that leaves for whatever is damaged, and gives no receipt for that document until it has come.

**Tests.** `TestAHostThatLeavesFirstMendsTheCopiesOfThoseThatStay` and `TestAMemberWhoLeavesFirstMendsTheOnlyHostsCopy`.

**Cost.** Each host that stays reads the whole space once when another leaves. With one host or none, a member's departure costs that too.
