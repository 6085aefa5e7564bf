# A redacted title undoes a colleague's filing (open)

**Found by** a tester (a model), as D11.

**How it shows.** Bob, offline, moves "Zofia Nowak.md" into `done/`, and Ann redacts the name. The story ends as `[...].md`, outside that directory.

**Cause.** If an eraser has changed a path at all, their whole path stands.

**Tried and undone.** The two paths were merged by their parts, unless the result kept a word that the eraser had taken out. Another tester then showed newcomers `Nowaks tips/[...].md` and `[...]/Zosia on the port.md`. Nothing tells `done` from a nickname, and a leak is worse than a lost filing. `TestARedactedPathStandsWhole` has those cases.

**Untried.** Merge the parts and ask about the words that they add, which must cover conflict copies' names too. Or keep a filing only into a directory that other documents have.
