# A guest kept a name in a breadcrumb and in a conflict copy

**Found by** a tester (a model), in the web app (R9).

**How it showed.** After a name was taken out of a shared story's title, the guest's open tab kept it in the breadcrumb and in search results. And a guest whose offline edit had clashed kept his conflict copy, with a name, after the team had deleted theirs.

**Cause.** A guest's group is named after its document, and those pages drew it before the list of groups had been fetched again. The team's devices erased a guest's conflict copy only if it showed a text of the team's.

**Fix.** Both pages are drawn again when the groups change. A conflict copy of the guest's own edit is erased once the team has that edit and nothing there waits for a decision on it. One that the guest has edited stays.

**Tests.** `TestAGuestsOpenTabLosesANameThatIsTakenOutOfTheTitle`, `TestAGuestsConflictCopyOfTheirOwnEditGoesWithTheTeams`.

**Cost.** A round looks for the twin of each guest's edit that still has a conflict copy.
