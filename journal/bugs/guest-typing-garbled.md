# A guest and a colleague who typed at once lost characters

- **Found by** a model tester, in two browsers with no fault.
- **How it showed.** The guest's last words vanished from her editor and came back elsewhere, with conflict copies.
- **Cause.** The team's current version was written on top of the copy even when it was concurrent with the guest's words, and so lacked them.
- **Fix.** A version is passed on only if it builds on the twins of the copy's heads. Otherwise the team's heads are joined first.
- **Test.** `TestAColleaguesConcurrentSaveTakesNoWordsFromAGuest`.
- **Cost.** A round reads the history once more.
