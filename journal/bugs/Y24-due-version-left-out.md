# A version whose key was due was left out of the history

- **Found by** a model, reading the code.
- **How it showed.** Someone who was given the history while no other reader was online saw a short `log`. `get --version` said that the version was from before they were let in.
- **Cause.** Any version under a closed epoch with no listing counted as withheld, though the device was asking for its key.
- **Fix.** The versions that the device asks for are marked `no key yet` in the log, and opening one fails with `no_key`.
- **Test.** `TestAnEarlierVersionWhoseKeyIsDueIsNotLeftOut`.
- **Long histories.** Only the last 256 versions were asked for, since old saves of typing are never listed. The first is now always listed and asked for too, and until those have come no version counts as withheld (`TestAVersionWhoseKeyIsDueIsNotLeftOutOfALongHistory`).
- **Cost.** A newcomer reads each history's index once. Old saves of typing show as `no key yet` until the list has come.
