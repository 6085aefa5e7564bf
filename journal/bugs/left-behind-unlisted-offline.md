# An edit that waited for review was not listed after a start offline

- **Found by** a model, while it brought a script up to date in which an edit crosses a deletion.
- **How it showed.** `set-aside list SPACE` had the edit. `set-aside list` had nothing, `status` was silent, and `set-aside accept` found no such version.
- **Cause.** Those go by what the watcher has seen since the start, and it searched a scope only after a comparison with another peer.
- **Fix.** The first question about a space surveys its scopes. That costs one pass over their documents.
- **Test.** `TestAnEditThatCrossedADeletionIsStillListedAfterAStartOffline`.
- **Left.** A new edit reaches the list of all spaces a second or two after that of its own.
