# A code from a visit that reached no peer was refused

- **Found by** a tester, which is a model, while trying to break [an earlier fix](code-with-empty-list-uses-any-link.md).
- **How it showed.** The network was down on a source's first visit. She learned her code, came back with it, and was told to check its words.
- **Cause.** The code was shown at once, but only its list at a community peer tells it from a mistyped one.
- **Fix.** The command and the page show the code once that list is stored. The command also shows it on leaving, if any peer had answered, since the link may have been used.
- **Test.** `TestASourceIsShownACodeOnlyOnceItLeadsBack`.
