# The app left people guessing (V6, V7, V8, V10)

**Found by** a tester, who is a model, in Chromium. The tests are in `internal/ui/web/browser/whereabouts_test.go`.

| How it showed | Cause | Fix |
|---|---|---|
| A hit opened at the top for a reader of Markdown, and for a phrase across italics | Only the hidden source scrolled, and only blanks could part two words | The preview marks the words and scrolls to them. Markdown's marks count as a gap |
| "Comment on this" quoted an older selection | The source kept its selection out of sight | A selection in the preview becomes the source's, if both have those words equally often. Otherwise there is none |
| Contacts showed one letter to a line | The buttons never wrapped | They do |
| A retired or locked-out computer had no way to start again | Nobody had written the steps | Both pages give them, with the home's path. The first page also redraws on a retirement |
| Setting a passphrase showed "not running" | A restart looked like a stop | The page asks the app, which knows that it runs the peer |
| A reporter's comment never reached the source | A source's page shows no comments | The document's page and the comment's dialog say so, and where to answer |
| A retirement's review had an unnamed source, and hosts that all looked alike | It had no words for either | It says "The source", and gives each host's ID |

**Open.** A source whose link came from a retired computer still waits. The request is sealed to that computer, so no other can answer. The reporter is now told, before retiring it, to give out new links.
