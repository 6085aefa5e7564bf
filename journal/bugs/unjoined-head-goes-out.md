# New readers got another head than `get` showed

**Found by** a tester, a model. While two heads waited to be joined, `get` showed the cut text. `publish`, `share`, `cp` and a grant without history handed out the other.

**Cause.** Only `Get` chose among the heads.

**Fix.** [The door](../one-door.md) makes the join that is due, and asks if versions stay side by side.

**Tests.** `TestNoWayOutPassesADoubt`, with two heads.
