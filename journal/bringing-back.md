# A file is judged by what it would bring back

## The problem

A model tester left a story open in a text editor, had a colleague cut a name, added a line and saved. The name was current again, and both folders said "in sync".
Folders held only a file with the very bytes of an earlier version. Around that had grown guesses at a file's origin: which files were rewritten within two seconds of each other, and what git's log and index said.
Imports had seven rules of their own, on dates and on 4-byte hashes. A copy with new dates brought an erased document back, and `git restore .` was overwritten as a backup.

## The choice

`disclosure/revival` compares a file's words with the document's history, and the user decides. Where the history is erased or out of reach, the user is asked without a comparison.
Git's log, the matching of rewritten files, `imported.json` and the note of erased files' stamps are gone.

## What counts as a word that came back

These were weighed on examples, which `TestWhichWordsCountAsBroughtBack` keeps.

| Option | Why not |
|---|---|
| The bytes of an earlier version | One added line defeats it |
| Any word whose count fell and rises again | Holds every sentence with "the" in it, after any cut |
| Any phrase of three words that went and is back | Undoing an insertion restores phrases, so it holds a redaction |
| Both together | Misses a name in a reworded sentence |
| **Both together, or a capitalised word that had gone altogether** | Chosen. German nouns will cause more questions |

Holding the user's own cuts too would be simpler. But an editor that saves by itself would then stop at each cut and paste, and at each undo.
The first try excused only the cuts since the folder last replaced the file. That held a user's undoing of her own edit, which had added a name, once a colleague had appended a line. So a cut is excused if this device made it by saving a file.

## Stock phrases

A model tester's six innocent edits gave three questions: "one of the", "said in a statement" and "Monday". A list of common words would serve one language, and a longer phrase would miss "the night nurse".
So a short phrase is excused by its place: it is somewhere new, and where the cut was the file reads as the current text does, which a stale file cannot.

To measure it, one line was cut from a page of this repository's docs or journal, and another of its lines was added, 3,053 times. Questions fell from 61 to 25, of which 7 were about capitalised words.
The same edits made on the stale text were held 2,938 times, both before and after. "Monday" still asks, [and must](bugs/what-a-folder-cannot-know.md).

## Stale edits that were not held

That trial's program was not kept, so its other 115 cannot be listed. It was written again, as `TestTrialOfStaleEdits` with `-pages journal`. In each edit of that kind which was not held, the line that was cut had no word. In a first run, over docs and journal, all 81 of 3,706 were the rule under a table's heading.
That is what must happen: if a word's count fell, so did that of some phrase around it, and a stale file has that phrase unless its own edit touches it.

The argument also shows where to look, and harder edits did bring words back:

| What was cut, and the stale edit | Cuts with a word | Missed before | Missed now | Innocent edits held, before and now |
|---|---|---|---|---|
| A line, and a line is added at the end | 2,956 | 0 | 0 | 35, 39 |
| A line, and a line is added just before it | 2,956 | 0 | 0 | 157, 162 |
| A line, and an equal line is deleted, if there is one | 2,956 | 1 | 0 | 0, 0 |
| A word, and a word is added at the end | 2,980 | 0 | 0 | 0, 0 |
| A word, and a word is added just before it | 2,980 | 12 | 1 | 31, 31 |
| A word, and another mention is deleted, if there is one | 2,980 | 1,020 | 2 | 0, 0 |

Only words that a file had more often than the current text were looked at. So deleting a harmless mention of a name hid the return of the one that was cut. A diff of the words picks them now.
A text's first and last words had too few phrases, so a signature came back under an added line. And a telephone number came back in a reworded sentence, so a number of four digits or more counts as a name.
The first try held any file that began with the word that an older version began with, which failed two tests of plain use. [The three that are still missed](bugs/what-a-folder-cannot-know.md) are "1", "had" and "MB/s".

## Long histories

A sample of 64 versions missed a name that one version of 141 had. Asking whenever a history is longer would ask at every save of a long story, and reading it all at every save would parse every version of a Word file each time.
So all of it is read once, into a summary in memory: the most times that any version had each word and phrase. A save that the summary clears reads nothing more. Any other is compared with each version, as before.
Past 256 MiB the user is asked, and the next save goes on from there.

## Files without words

An edit of the blurred photo and an edit of the old one both share no byte with either. The time of access is no evidence, since thumbnailers read files too, and neither is a common start, which may be only a header.
So the first save after a fetched version asks. Two people who take turns at a picture answer once a turn, and one who works alone never does.

A new file was held only if its name was like the old one's. After a restart even the old bytes went out under another name. But the history has the old pixels, so they can be compared, and nothing new is stored.

| Option | Why not |
|---|---|
| **Ask about every new picture after a colleague has changed one** | A picture desk is asked all day. Rejected at first, and [chosen in the end](#asking-by-sort) |
| A perceptual hash | It does not survive a crop, which is the commonest edit |
| Correlate the steps between 16 by 16 cells, over crops and the eight ways to turn and mirror | Built first, and now in `experiments/likeness` |

Fifteen pictures from Go libraries' test data were each turned, brightened, captioned, shrunk and cropped, and saved as JPEG. For fourteen, every edit scored 0.85 or more against its original. The other is of one shade, and scores 0 against anything.
No edit scored over 0.49 against another picture. The line is drawn at 0.7. Two shots of one scene may well pass it, which costs a question.

## Asking by sort

That comparison took "no match" for "unrelated". It sent tilted and repainted pictures, scans, recordings, HEIC and anything over 8 MiB: all twelve edits of `TestWhatCannotBeShownUnrelatedToARemovedFileIsHeld`. More decoders would only move the line.
Now the index notes which sorts of content went with a file, and any file that may carry one of them is held. That holds all twelve, and the comparisons of names, bytes, thumbnails and PDFs are gone. The options were weighed by reasoning.

| Option | Why not |
|---|---|
| A sort for each format | A raw file becomes a JPEG, and so does a scanned PDF |
| One sort for all that has no words | A deleted interview would hold every photo |
| Stop asking after a day, or after one answer | Yesterday's answer says nothing of the file that an editor still has open |
| Ask only about new names | An export over another picture goes out. It did before |
| Ask at every save | Two people who each retouch a picture would stop each other all day |
| **Pictures, sound and unread writing, once for each file and each document that has lost one** | Chosen |

The price is that where a colleague has ever removed a picture or a PDF, every later batch of them needs an answer.
Two more holes showed on the way. Deleting the blurred picture made the last change the user's own, which cleared the one before it. And a text could cross 8 MiB in either direction, so long texts and office files are a sort too.
Releases up to 0.5.0 noted no sorts. An upgrade takes them from the first version that is left of each document whose file had changed.

## Other formats

A model tester had LibreOffice export a stale Word file, and saved the exports under new names after a restart. Of 72 pairs of an old format and a new one, 55 were sent.
There were three causes. A PDF had no outline. An outline ended a sentence at each line break, and counted markup as words. And a picture inside a text was taken for words.

| Option | Outcome |
|---|---|
| Hold every PDF once any text has been cut | Not built: every export would ask. Chosen only for files whose words cannot be read |
| Compare each new file with every history | Not built: its cost grows with the whole space |
| End sentences only at marks | Not built: a list or a table would be one sentence, and stored outlines would stop matching |
| **Keep an outline for each way to divide a text: by lines, by marks alone, and its source** | Chosen. Unwrapped prose still has one. With embedded files counted by their sorts, all 72 are held, and 33 innocent files are sent |

The price is that a folder reads each PDF as it goes, and each new one once any file has gone. The parser took 5 s to start on three busy cores, so a batch shares one.
A comparison with a PDF's history starts it again for each file that is like it: holding eleven copies took 71 to 112 s.

## Words that could not be read

A model tester removed an old Word file and saved its text under a new name. That was sent: the old file had no outline, and its sorts held only other files that cannot be read. The options were weighed by reasoning.

| Option | Why not |
|---|---|
| Look for plain words among the bytes | Finding none shows nothing, in a compressed or encrypted file |
| Ask about every new text for ever, as for pictures | Texts are the daily work. One deleted `.doc` would cost every later note an answer, and people would stop reading the question |
| Stop after the first answer | An innocent note would clear the way for the editor that still has the old file open |
| Stop after a day | Whoever was away for that day is never asked |
| Count pictures and recordings too | They have no words to copy, and a picture desk would hold every story all day |
| **Ask once about each file that gains words, for a day and then until the next answer** | Chosen |

The parser named only a file's first gap, so a logo in a mail hid an unreadable attachment after it. It now says whether all gaps are pictures or recordings.
The first build also held an unreadable file that was saved just as its own document was replaced, which an older test caught. The rule for edits already judges that one.

## Erased files

A device that knows an erased file again can test guesses at it. With a redacted version in hand, a 4-byte hash confirms a guessed name.

| Option | Why not |
|---|---|
| Keep nothing, and send | An erased file that is copied back reaches everyone |
| Keep nothing, and ask about every new file for ever | Chosen for imports and for directories that are added or restored. In a live folder people would stop reading the question |
| **Keep the lengths** | Chosen for live folders. It holds each new file that the hash held, and gives away a name's length but no letter |

## Outlines

A folder compared a new file with its own last eight replaced files, and knew an erased text's words only in memory. Another folder, a ninth file or a restart got past that. Something had to be stored, which may outlast an erasure:

| Option | Why not |
|---|---|
| Hashes of phrases, or a short hash of the name | They test guesses at a name |
| Ask about any file of about the erased length | Most texts are of about one length |
| The lengths of words | Much of a text can be guessed from them |
| The lengths of clauses | All tables with like columns look the same |
| **The lengths of up to 32 runs of two or three sentences** | Chosen, and the only one built |

Among the 398 pages of docs and journal, 6 of 158,006 pairs matched by chance. With 10%, 20%, 30% and 50% of its sentences changed, a page matched its own outline 398, 383, 299 and 70 times.
An outline only picks the documents to compare with, so a chance match asks nothing unless something was erased. Taking one costs 37 ms for each MB of text, and matching one 0.5 µs.
The price is that whoever has the disk and the whole text can confirm that it was there. The file's length already made that likely.

At first each save went through all outlines, and a batch of 64 files or more skipped those of documents that were not erased. So a stale file went out if it came in a crowd. Outlines are now listed under their runs, and every batch looks them up.
Two thirds of an outline's runs are enough for that, since a match needs a third. Where there is too much to compare, the user is asked: past a text's share of 262,144 comparisons for its batch.

A wrong guess: when the user's own save made the cut, the text that was left was to stand for the erased one. In a short text the cut spoils too many runs. Every file that goes is outlined now.

A sample of runs cannot show that one sentence is back in its own document. So the runs that went with a cut are kept too, which also covers versions that were thinned away.

## What could not go

- **The marker.** A backup that lacks a colleague's added line has the same bytes as a redaction of that line, which must not wait. Only the marker tells them apart, and a backup with its marker is promised to undo nothing.
  So an older marker still brings files up to date, and takes back what a slow copy had sent. In a repository it proves nothing, and the user is asked.
- **An old date,** as a reason to ask and never as a reason to send or overwrite. Without it `cp -a backup/* folder`, which skips the marker, would drop colleagues' additions.

The first build asked about every imported file that dropped words from a colleague's text. That stopped a script which imports new texts over a colleague's, as `put` may. Such a file is now asked about only if it is also older than that text.

Asking before any vanished directory is deleted was not built, since `rm -r` is plain use. It is asked only at the first scan after an upgrade, when mount points may not have been noted.

## Files without words, on a long history

A check of the archive seemed to hang in its set-up, which imports 4,200 files of 8 random bytes over five paths, again and again. The first guess was a deadlock in the archive, but the dumps showed the peer at work here.
Once a path's current version has no words, every file for it is held, and each was first compared with all 1,600 or more versions on the disk.

The summary now keeps each such version's size, and its hash once a file of that size has come. A match is still confirmed from the disk, so no answer changes.
In `TestImportsOfFilesWithoutWordsReadAHistoryOnceAndKnowEachVersion`, each later file took 414 reads before the change.
Three of four runs of the check had not left their set-up after 200 s. Afterwards nine of nine passed, in 37 to 351 s on a busier machine.
A text that the summary does not clear is still compared with each version until its words are found. That probably explains the two runs of about five minutes, which were not traced.

## What is left

A stale editor still drops a colleague's addition, which stays in the history. [What a folder cannot know](bugs/what-a-folder-cannot-know.md) has the rest.
