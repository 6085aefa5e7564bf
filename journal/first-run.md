# Starting without a terminal

A newcomer needed `init`, `serve` and `open` in two terminals, and syncing stopped at each reboot. The page that replaces them
handles a passphrase and a recovery secret before any peer exists. The options below were reasoned about; only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the first-run page is served | On the app's own server, with its operations in the same table. One function puts every operation behind the token, so none can be forgotten | A small server for set-up, with a second copy of the guards |
| How a second `harborline` finds the first | A Unix socket in the home, which hands out single-use tickets | A file with the address and the token. After a crash it would send the browser to a port that another user may have taken. A fixed port has the same fault |
| When the identity is made | After two groups of the recovery code have been typed back | Before the code is shown, as `init` does. A closed tab would then lose the only copy |
| How a source's page is kept from writing | A server of its own, with only the conversation's operations | A flag on the shared one, which each later operation would have had to heed |
| What a message to a source is | A short text document, so that `put` and `get` take part | The editor, which keeps drafts in the browser's storage |
| How the app avoids naming commands | It drops the clauses that name one, and adds the page that does the same | A second wording beside each of some hundred hints |
| What a folder's address holds | The ID of a document in it, and a depth | Its name or a hash of that, which the browser's history would keep |

A source's machine has no home, and so no socket: a second `harborline` there opens a second first-run page.

One mistake: the style for a source's code was given the class of the editor's word count, and moved the line being typed by 50 px on a phone.
The editor's test of a colleague's paste caught it.
