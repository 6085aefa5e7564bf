# Merging: the paragraph is the unit

## The problem

Prose merged word by word. "Was not cleared" and "was convicted" gave "was not convicted", and "40 million" and "4 billion" gave
"40 billion", with no conflict. A diff also shows a move as a cut and an insertion, so a passage that one person cut came back where
another had moved it.

## Options

Two people each change one or three random words of a text of 470 words in about 37 sentences, 2,000 times. These are the merges that
gave a conflict, from one run with a fixed seed against the last release's code and the new:

| Unit | One word each | Three words each | Can make a sentence that nobody wrote |
|---|---|---|---|
| Word | 4 | 29 | Yes: 63 and 536 merged edits that sentences refuse |
| Sentence | 67 | 565 | No |
| Line, which is a paragraph | 233 | 1,243 | Only in wrapped text |

Sentences cost about a third to a half of the conflicts that lines do. A last check cuts the result into sentences again, and refuses
it if one is in neither side.

Unicode's sentence rules were not used. They end a sentence at every line end and after "Dr.", and each false end lets two halves of a
claim merge. A false continuation costs only a conflict, so the rules here lean that way.

## What failed

- The first rule took every short word before a stop for an abbreviation. "The mayor said no. The council met late." became one sentence.
  It now goes by shape (one letter, two with a capital, no vowel, a number next) and a short list.
- Requiring a gap between two changes made neighbouring Chinese sentences conflict. Only lines with no stop between them need one.
- For encodings, requiring a shared line beyond ASCII refused a Latin-1 table in which only one side touched such a line.

## Paragraphs beside a clash

Two people reworded one sentence while apart, and each added a paragraph at the end. Two insertions at one point conflict, so the winner's was taken, and the
dialog then offered the two paragraphs as rivals. An added paragraph was also dropped if it shared two words in a row with the disputed sentence, as one on the same subject does.

Keeping both sides of every such insertion was not built: a diff joins an added paragraph to a rewording next to it, and a moved rewording can bring back a name that was cut.
Lifting the loser's new paragraphs out before the merge, and putting them back after it, was built and replaced: any other failed check still dropped all of the loser's edits.
Now each sentence of the base is followed into both texts, and decided alone. An addition that is in doubt stays in the copy, and the dialog offers it.
The dialog compares the kept text with the same blend in the loser's favour, so the two differ only where they clash. Blending the loser with the kept text failed the property test, since the two then paired their sentences differently.

## From sentences to paragraphs

The sections above chose the sentence. That was wrong in one way that no rule mended: nothing tells "the secret. General" from "the secret. Police came". Four patches and a list of 19,900 words each left another abbreviation that mixed two changes.

| Option | Mixes two changes | Undoes a removal |
|---|---|---|
| Sentences, with more rules | Rarely | No |
| Every stop is unsure, and neighbours clash | If a sentence has two abbreviations | In neighbouring sentences |
| Paragraphs, and the winner's stands | No | Whenever both took words out of one paragraph |
| Paragraphs, with the loser's cuts blanked in the winner's | No | No |

The last was built; the others were judged by reasoning. A correction of "3" to "4" and a redaction of a name look the same, so no count of words can say which side to prefer. A blank makes no claim, and shows that someone has to look.
The cost is in the first table: two to three times the conflicts. **Compare wordings** suggests the paragraph with both changes, which a person can take with one click.

What failed on the way:

- Refusing any merge that had a word which one side had dropped from the whole text. An ordinary word in a colleague's new paragraph would have clashed. It takes a pair of words from the old text now, so a name that someone types afresh in another sentence stays, unless something else clashes.
- Blanking every word of a cut paragraph in the one that had taken its place, which left "[...] was councillor [...] the". A paragraph is blanked only if it has some word more often than the cutter's text does.
- Blanking a Word file that was called `story.md`.

A sentence that both sides added used to be kept once, wherever each had put it. Two interviews then shared their "No.", and one person's answers stood under the other's questions.
Passages are now one only if they are at the same place, and one is all of the other or its beginning.

## A name that is typed afresh

One side cuts words from a text of 470, and the other adds the source's next words to another paragraph. These are the clashes in 2,000 merges, for Newton's *Opticks* and for the GPL, from `experiments/cutnames`:

| What may not come back | 1 cut, 3 added | 3 cut, 20 added | 20 cut, 47 added |
|---|---|---|---|
| A pair of words, as before | 0, 0 | 7, 15 | 135, 139 |
| Also a word that was written like a name | 1, 1 | 11, 17 | 187, 163 |
| Any word | 3, 1 | 26, 36 | 388, 361 |

The second was chosen at first, and let a handle in small letters back in. Now any word counts but for short ones in small letters. See [the last check](last-check.md).

## Who merges

Folders and the editor each had a merge of their own, and `get` had none, so a page could show a text that no other reader got.
Merging on every read would have given texts with no version ID. Merging every fork in the background would have made conflict copies of
applications' own data. So one package writes the merge as a version, and the peer runs it unasked only for typed versions.

## A put to a path that has not arrived

A resource ID derived from the path would make both writes one document. It needs a key that never changes, or hosts could guess paths,
and a removed reader would keep that key. Refusing such a put would end offline work. The stray document is instead folded into the first by
its author's device, as the version that the put would have made.

The folded document ends as a moved one does, and a horizon first withheld it like any deletion. A load run with a partition showed the result:
a newcomer could not read saved versions that nobody had deleted. It now counts as history of the document that it went into, so it goes with
a grant exactly when that one's earlier versions do. Leaving both documents listed would have shown a conflict name for every such put.

That hid saved work: one text replaced an unrelated one, and the folded document's history, comments, guests and public copy dropped from view.
Now both are listed, unless they have the same bytes and one of them has nothing else.

## The rules for files that are not prose, in full

1. A move to another scope, and then a deletion. The others [wait for review](../docs/reference/documents.md).
2. An edit that was written in touch with the other peers, on the version that was current.
3. An edit that was written **apart**: offline, or on a version that was no longer current.

An edit that has words which another took out gives way to one that has none, or that has no such name.
Among equals it is the one with the longest history, and then the lowest ID. A commit of an application's own chunks never counts as apart.
A version that was made from an erased one, unseen by the eraser, is never current. One that only renames a text which a concurrent one has edited or deleted is passed over, so a rename never brings words back.

- No line or paragraph was changed by both, nor two lines that may be one wrapped paragraph.
- No change is to a line that repeats, as a field of a record does, while the other side changed what says whose line it is.
- The result has nothing that either side has cut, in any version that the other had not seen. That is any word which the cutter no longer has anywhere, or no longer has between the same neighbours. A short number counts only between its neighbours. So does a word of up to four small letters, unless several words took its place, as when "kim" becomes "a clerk".
- The version that both were made from is still there. [A device that built on it](../docs/reference/documents.md) keeps it long enough to merge. If no device has it, the side that its eraser had seen or written keeps the name. Prose then asks the writers about each word that the other side lacks, and is kept from new readers until one answers.
- Both have the same encoding and line ends. JSON, XML, YAML, TOML or CSV stays well formed.

In a clash, the side with no word that the other cut keeps the name. If neither has any, the later save does. If both have, the side with no such word that has a capital does. Otherwise, or if the file has no words to compare, the one that was not written apart does.

Edits to different paragraphs can still contradict each other. The web editor, synced folders and `POST /v1/settle` merge.
A writer's device also merges whole files, as from `put`, within seconds. If they do not merge and neither has words that the other took out, they stay side by side, and `get` says so.
In a guest's copy, texts that two admins passed on at once are never merged. An admin's device replaces them with the team's text.
Commits of chunks always stay side by side, since an application has its own way to merge them. A version from an earlier release that does not say which it is counts as a whole file if it lies beside one.
Versions that lie side by side are joined all the same once the version that they share is erased or thinned. The exception is when whoever removed it had seen both, and did not write the one that is not current.

Deletions and erasures that release 0.5.0 or an earlier one made still give way to such work, which may have been in use ever since.
