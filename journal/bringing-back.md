# A file is judged by what it would bring back

## The problem

A model tester left a story open in a text editor, had a colleague cut a name, added a line and saved. The name was current again, and both folders said "in sync".
Folders held only a file with the very bytes of an earlier version. Around that had grown guesses at a file's origin: which files were rewritten within two seconds of each other, and what git's log and index said.
Imports had seven rules of their own, on dates and on 4-byte hashes. A copy with new dates brought an erased document back, and `git restore .` was overwritten as a backup.

## The choice

`disclosure/revival` compares a file's words with the document's history, and the user decides. Where the history is erased or out of reach, the user is asked without a comparison.
Git's log, the matching of rewritten files, `imported.json` and the note of erased files' stamps are gone.

## What counts as a word that came back

These were weighed on examples, which `TestWhichWordsCountAsBroughtBack` keeps. No rate of false questions was measured on real writing.

| Option | Why not |
|---|---|
| The bytes of an earlier version | One added line defeats it |
| Any word whose count fell and rises again | Holds every sentence with "the" in it, after any cut |
| Any phrase of three words that went and is back | Undoing an insertion restores phrases, so it holds a redaction |
| Both together | Misses a name in a reworded sentence |
| **Both together, or a capitalised word that had gone altogether** | Chosen. German nouns will cause more questions |

Holding the user's own cuts too would be simpler. But an editor that saves by itself would then stop at each cut and paste, and at each undo.
The first try excused only the cuts since the folder last replaced the file. That held a user's undoing of her own edit, which had added a name, once a colleague had appended a line. So a cut is excused if this device made it by saving a file.

## Erased files

A device that knows an erased file again can test guesses at it. With a redacted version in hand, a 4-byte hash confirms a guessed name.

| Option | Why not |
|---|---|
| Keep nothing, and send | An erased file that is copied back reaches everyone |
| Keep nothing, and ask about every new file for ever | Chosen for imports and for directories that are added or restored. In a live folder people would stop reading the question |
| **Keep the lengths** | Chosen for live folders. It holds each new file that the hash held, and gives away a name's length but no letter |

## What could not go

- **The marker.** A backup that lacks a colleague's added line has the same bytes as a redaction of that line, which must not wait. Only the marker tells them apart, and a backup with its marker is promised to undo nothing.
  So an older marker still brings files up to date, and takes back what a slow copy had sent. In a repository it proves nothing, and the user is asked.
- **An old date,** as a reason to ask and never as a reason to send or overwrite. Without it `cp -a backup/* folder`, which skips the marker, would drop colleagues' additions.

The first build asked about every imported file that dropped words from a colleague's text. That stopped a script which imports new texts over a colleague's, as `put` may. Such a file is now asked about only if it is also older than that text.

Asking before any vanished directory is deleted was not built, since `rm -r` is plain use. It is asked only at the first scan after an upgrade, when mount points may not have been noted.

## What is left

A stale editor still drops a colleague's addition, which stays in the history. A picture that is edited from a stale copy is sent. So is a changed copy of an erased document that is put into a live folder after a restart.
