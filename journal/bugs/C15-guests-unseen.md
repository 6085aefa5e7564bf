# C15: a guest was not shown the other guests who read her edits

- **Found by** a model, which noted it in the journal, and by a model tester in the web app.
- **How it showed.** A guest's `who` was the same with a second guest as without. An admin saw her edit as "Changed by you".
- **Cause.** Which groups hold copies of one document is in the team's notes, which a guest cannot read. An edit that is passed on is signed by the admin who passes it.
- **Fix.** An admin's device notes in each guest's group how many others there are, and `who` lists that. The page says of such an edit that it was passed on.
- **Tests.** `TestAGuestIsToldHowManyOtherGuestsReadTheirEdits`, and `TestAGuestsEditIsNotShownAsTheAdminsOwn` in Chromium.
- **Cost.** A guest learns that number, though not who they are.
